package webhook

import (
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func createPendingRequest(f *statetest.Fixture) (requestID string) {
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} approvers {subjects: "bob"}
		resource: "db" actions: "read" required_approvals: 1 max_ttl {seconds: 60} approval_timeout {seconds: 600}}}`)
	return f.RunWrite("ann", `request_access {entitlement: "db" justification: "x"}`).Request.RequestId
}

func listOutcomeMessages(f *statetest.Fixture) (messages []message) {
	requests, err := f.NewReader().ListUnnotifiedOutcomes(10, func(string) bool { return true })
	testutil.RequireNoError(f, err)
	for _, request := range requests {
		messages = append(messages, newMessage(request, "https://console.invalid/requests/"))
	}
	return messages
}

func TestEachOutcomeIsQueuedUntilItsDelivery(t *testing.T) {
	for _, test := range []struct{ caller, write, expectedType string }{
		{"bob", `approve_request {request_id: "ID"}`, "request.approved"},
		{"bob", `deny_request {request_id: "ID"}`, "request.denied"},
		{"ann", `cancel_request {request_id: "ID"}`, "request.canceled"},
		{"admin", `record_notification {request_id: "ID"}`, "request.timed_out"},
		{"admin", `revoke_entitlement {entitlement: "db"}`, "request.revoked"},
		{"admin", `suspend_subject {subject: "ann" reason: "confidential"}`, "request.revoked"},
	} {
		f := statetest.NewFixture(t)
		id := createPendingRequest(f)
		testutil.RequireEqual(t, "outcomes of a pending request", len(listOutcomeMessages(f)), 0)
		f.ExpectRefusal("admin", apierror.FailedPrecondition, `record_notification {request_id: %q outcome: true}`, id)
		f.RunWrite(test.caller, "%s", strings.ReplaceAll(test.write, "ID", id))
		f.AdvanceTime(11 * time.Minute)

		messages := listOutcomeMessages(f)
		testutil.RequireEqual(t, "outcomes after "+test.write, len(messages), 1)
		testutil.RequireEqual(t, "type", messages[0].Type, test.expectedType)
		testutil.RequireEqual(t, "url", messages[0].URL, "https://console.invalid/requests/"+id)
		testutil.RequireEqual(t, "data has the reason of a suspension", strings.Contains(string(messages[0].Data), "confidential"), false)
		f.RunWrite("admin", `record_notification {request_id: %q outcome: true}`, id)
		testutil.RequireEqual(t, "outcomes after the delivery", len(listOutcomeMessages(f)), 0)
	}
}

func TestOutcomesAreQueuedFromFormat5AndReclaimed(t *testing.T) {
	for format, expectedCount := range map[migration.Format]int{migration.Format4: 0, migration.Format5: 1} {
		f := statetest.NewFixtureOfFormat(t, format)
		f.RunWrite("ann", `cancel_request {request_id: %q}`, createPendingRequest(f))
		testutil.RequireEqual(t, "outcome count", len(listOutcomeMessages(f)), expectedCount)
		f.SkipDays(3)
		testutil.RequireEqual(t, "listing key count", f.CountKeys(keyspace.PrefixListing), 0)
	}
}
