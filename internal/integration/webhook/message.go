package webhook

import (
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
)

// maxBlockBytes is within Slack's limit of 3,000 characters for the text of a section.
const maxBlockBytes = 2900

// slackEscaper replaces the three characters that start a mention, a link or an entity.
var slackEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// message is both a message for Slack's incoming webhooks and an event for programs.
type message struct {
	Type string `json:"type"`
	// Text is parsed as markup, in another dialect by each service, so it has nothing that a requester wrote.
	Text   string  `json:"text"`
	Blocks []block `json:"blocks"`
	// Data is the request as the JSON API returns it.
	Data json.RawMessage `json:"data"`
}

type block struct {
	Type string     `json:"type"`
	Text textObject `json:"text"`
}

type textObject struct {
	Type  string `json:"type"`
	Text  string `json:"text"`
	Emoji *bool  `json:"emoji,omitempty"`
}

func newMessage(request *pb.AccessRequest, approvalsURL string) message {
	m := message{Type: "request.pending"}
	// An entitlement's name has only letters, digits, ".", "_" and "-".
	m.Text = fmt.Sprintf("A request under `%s` waits for approval: `grantd approve %s`", request.EntitlementName, request.RequestId)
	if request.BreakGlass {
		m.Type = "request.break_glass"
		m.Text = fmt.Sprintf("Break-glass access under `%s` was granted: `grantd requests get %s`", request.EntitlementName, request.RequestId)
	} else if approvalsURL != "" {
		m.Text += " or " + slackEscaper.Replace(approvalsURL)
	}
	m.Data, _ = protojson.MarshalOptions{UseProtoNames: true}.Marshal(request) // Every string was validated as UTF-8.
	m.Blocks = []block{{"section", textObject{Type: "mrkdwn", Text: m.Text}}}

	// The verb %q keeps a line break or an invisible character from imitating another field.
	m.addPlainText("Requester: %q\nDuration: %s", request.Requester, request.Ttl.AsDuration())
	if request.ExtendedRequestId != "" {
		m.addPlainText("Extends: %s", request.ExtendedRequestId)
	}
	for _, part := range append([]*pb.ResourceAccess{{Resource: request.Resource, Actions: request.Actions}}, request.AdditionalResources...) {
		m.addPlainText("Resource: %q\nActions: %q", part.Resource, part.Actions)
	}
	m.addPlainText("Justification: %q", request.Justification)
	return m
}

func (m *message) addPlainText(format string, arguments ...any) {
	text := slackEscaper.Replace(fmt.Sprintf(format, arguments...))
	if len(text) > maxBlockBytes {
		text = strings.ToValidUTF8(text[:maxBlockBytes], "") + " (truncated)"
	}
	m.Blocks = append(m.Blocks, block{"section", textObject{Type: "plain_text", Text: text, Emoji: new(false)}})
}
