package manifest

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const expectAllow, expectDeny = "allow", "deny"

// Assertion is the expected answer of one check.
type Assertion struct {
	Line    int
	Request *pb.CheckRequest
	// Delay is the time between the apply and the check.
	Delay time.Duration
	// Expected is "allow", "deny" or the name of a pb.Reason.
	Expected string
}

// AcceptsReason reports whether a check with this reason fulfills the assertion.
func (a Assertion) AcceptsReason(reason pb.Reason) bool {
	if a.Expected == expectAllow || a.Expected == expectDeny {
		return (reason == pb.Reason_ALLOWED) == (a.Expected == expectAllow)
	}
	return reason.String() == a.Expected
}

func (p *parser) parseAssertion(node *yaml.Node) Assertion {
	members := p.parseMapping(node, []string{"subject", "action", "resource", "context", "after", "expect"})
	parseRequired := func(name string) string {
		if members[name] != nil {
			return p.parseText(name, members[name])
		}
		if members != nil {
			p.errors.addError(node.Line, "the test lacks the key %s", name)
		}
		return ""
	}
	assertion := Assertion{Line: node.Line, Expected: strings.ToLower(parseRequired("expect")), Request: &pb.CheckRequest{
		Subject: parseRequired("subject"), Action: parseRequired("action"), Resource: parseRequired("resource"),
	}}
	if expected := assertion.Expected; pb.Reason_value[strings.ToUpper(expected)] != 0 {
		assertion.Expected = strings.ToUpper(expected)
	} else if expected != expectAllow && expected != expectDeny && expected != "" {
		p.errors.addError(members["expect"].Line, "expect is %s, expected allow, deny or a reason such as DENIED_BY_RULE", model.Quote(expected))
	}
	if after := members["after"]; after != nil {
		assertion.Delay = p.parseDuration("after", after)
	}
	if context := members["context"]; context != nil {
		assertion.Request.Context = p.parseContext(context)
	}
	return assertion
}

// retagAsText keeps the dates and the numbers that JSON lacks, such as 01234, as they are written. It follows no alias.
func retagAsText(node *yaml.Node) {
	if tag := node.ShortTag(); node.Kind == yaml.ScalarNode && node.Style == 0 &&
		(tag == "!!timestamp" || (tag == "!!int" || tag == "!!float") && !json.Valid([]byte(node.Value))) {
		node.Tag = "!!str"
	}
	for _, child := range node.Content {
		retagAsText(child)
	}
}

func (p *parser) parseContext(node *yaml.Node) *structpb.Struct {
	var fields map[string]any
	if p.resolveNode(node) == nil {
		return nil
	}
	retagAsText(node)
	decodingError := node.Decode(&fields)
	text, encodingError := json.Marshal(fields)
	context := &structpb.Struct{}
	if p.countValues(node.Line, len(text)/8) && cmp.Or(decodingError, encodingError, context.UnmarshalJSON(text)) != nil {
		p.errors.addError(node.Line, "context: expected a mapping of JSON values, without a repeated key")
	}
	return context
}
