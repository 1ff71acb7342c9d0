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

const pendingType = "request.pending"

// slackEscaper replaces the three characters that start a mention, a link or an entity.
var slackEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// message is both a message for Slack's incoming webhooks and an event for programs.
type message struct {
	Type string `json:"type"`
	// Text is parsed as markup, in another dialect by each service, so it has nothing that a requester wrote.
	Text   string  `json:"text"`
	Blocks []block `json:"blocks"`
	// URL is the console's page of the request.
	URL string `json:"url,omitempty"`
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

// isOutcome reports whether the message about request, which is from one of the queues, reports how its wait for approval has ended.
func isOutcome(request *pb.AccessRequest) bool {
	return request.ApprovalDeadline != nil && request.State != pb.AccessRequest_PENDING
}

// getMessageID differs between the two messages about a request, because receivers drop a repeated ID.
func getMessageID(request *pb.AccessRequest) string {
	if isOutcome(request) {
		return request.RequestId + "_outcome"
	}
	return request.RequestId
}

// describeEvent returns the type of the message about request, and the format of its text, which takes the entitlement's name.
func describeEvent(request *pb.AccessRequest) (messageType, format string) {
	switch state := request.State; {
	case !isOutcome(request) && request.BreakGlass:
		return "request.break_glass", "Break-glass access under `%s` was granted"
	case !isOutcome(request):
		return pendingType, "A request under `%s` waits for approval"
	case request.GrantId != "":
		return "request.approved", "A request under `%s` was approved"
	case state == pb.AccessRequest_TIMED_OUT:
		return "request.timed_out", "A request under `%s` timed out"
	default:
		return "request." + strings.ToLower(state.String()), "A request under `%s` was " + strings.ToLower(state.String())
	}
}

func newMessage(request *pb.AccessRequest, requestsURL string) message {
	messageType, format := describeEvent(request)
	command := "requests get"
	if messageType == pendingType {
		command = "approve"
	}
	// An entitlement's name has only letters, digits, ".", "_" and "-".
	m := message{Type: messageType, Text: fmt.Sprintf(format+": `grantd %s %s`", request.EntitlementName, command, request.RequestId)}
	if requestsURL != "" {
		m.URL = requestsURL + request.RequestId
		m.Text += " or " + slackEscaper.Replace(m.URL)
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
	if len(request.Approvals) > 0 {
		var approvers []string
		for _, approval := range request.Approvals {
			approvers = append(approvers, approval.Subject)
		}
		m.addPlainText("Approved by: %q", approvers)
	}
	if closure := request.Closure; closure != nil {
		m.addPlainText("Closed by: %q\nReason: %q", closure.Subject, closure.Reason)
	}
	return m
}

func (m *message) addPlainText(format string, arguments ...any) {
	text := slackEscaper.Replace(fmt.Sprintf(format, arguments...))
	if len(text) > maxBlockBytes {
		text = strings.ToValidUTF8(text[:maxBlockBytes], "") + " (truncated)"
	}
	m.Blocks = append(m.Blocks, block{"section", textObject{Type: "plain_text", Text: text, Emoji: new(false)}})
}
