package queries_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

const grantFormat = `grant {%s resource: "docs/**" actions: "read" ttl {seconds: 3600}}`

// expectKnownMismatch marks a test in which the value called name is knownValue instead of expected.
func expectKnownMismatch[Value comparable](t *testing.T, name string, actual, expected, knownValue Value) {
	t.Helper()
	testutil.ExpectFailure(t, fmt.Sprintf("%s = %#v,", name, knownValue), func() error {
		if actual != expected {
			return fmt.Errorf("%s = %#v, expected %#v", name, actual, expected)
		}
		return nil
	})
}

func readSubjectPage(f *statetest.Fixture, request *pb.ListSubjectsRequest) *pb.ListSubjectsResponse {
	f.Helper()
	page, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
	testutil.RequireNoError(f, err)
	return page
}

func joinAccessSubjects(results []*pb.Access) string {
	var subjects []string
	for _, result := range results {
		subjects = append(subjects, result.Subject)
	}
	return strings.Join(subjects, " ")
}

// A later page omits subjects without an error if a condition was put again and the replica has restarted since the first page.
func TestKnownIssueLookupOmitsSubjectsAfterAConditionChangeAndARestart(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_condition {name: "mfa" expression: "context.mfa == true"}`)
	f.RunWrite("admin", grantFormat, `subject: "alice" condition: "mfa"`)
	f.RunWrite("admin", grantFormat, `subject: "bob" condition: "mfa"`)
	checkContext := &structpb.Struct{Fields: map[string]*structpb.Value{"mfa": structpb.NewBoolValue(true)}}
	request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", Context: checkContext, PageSize: 1}
	firstPage := readSubjectPage(f, request)
	testutil.RequireEqual(t, "subjects of the first page", joinAccessSubjects(firstPage.Subjects), "alice")
	f.RunWrite("admin", `put_condition {name: "mfa" expression: "context.mfa == true || has(context.hardware_key)"}`)
	f.ReopenMachine(state.Options{})
	request.PageToken = firstPage.NextPageToken
	page, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
	if err != nil {
		statetest.RequireReason(t, apierror.From(err), apierror.FailedPrecondition)
	}
	expectKnownMismatch(t, "the second page lists bob or is refused", err != nil || joinAccessSubjects(page.Subjects) == "bob", true, false)
}

// No page has context_missing if the grant to everyone that lacks a context key follows the first page.
func TestKnownIssueLaterLookupPageLacksContextMissing(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_condition {name: "published" expression: "context.status == 'published'"}`)
	f.RunWrite("admin", grantFormat, `subject: "alice"`)
	f.RunWrite("admin", grantFormat, `group: "*" condition: "published"`)
	request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a"}
	testutil.RequireEqual(t, "context_missing of a single page", readSubjectPage(f, request).ContextMissing, true)
	request.PageSize = 1
	isContextMissing := false
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		page := readSubjectPage(f, request)
		isContextMissing, request.PageToken = isContextMissing || page.ContextMissing, page.NextPageToken
	}
	expectKnownMismatch(t, "context_missing of any page", isContextMissing, true, false)
}

// A lookup names neither the group nor the members that keep a grant to everyone through the exception of a deny rule.
func TestKnownIssueLookupOmitsTheExceptedGroupOfADenyRule(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "responders"}`)
	f.RunWrite("admin", `add_member {group: "responders" subject: "bob" ttl {seconds: 3600}}`)
	f.RunWrite("admin", grantFormat, `group: "*"`)
	f.RunWrite("admin", `put_deny_rule {name: "freeze" resource: "docs/**" actions: "read" except_groups: "responders" ttl {seconds: 3600}}`)
	f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
	text := readSubjectPage(f, &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a"}).String()
	isNamed := strings.Contains(text, `"bob"`) || strings.Contains(text, `"responders"`)
	expectKnownMismatch(t, "the page names bob or responders", isNamed, true, false)
}

// A lookup without all_grants lists "*" once for each grant to everyone.
func TestKnownIssueLookupRepeatsEveryone(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `group: "*"`)
	f.RunWrite("admin", `grant {group: "*" resource: "docs/a" actions: "read" ttl {seconds: 3600}}`)
	page := readSubjectPage(f, &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a"})
	expectKnownMismatch(t, "subjects", joinAccessSubjects(page.Subjects), "*", "* *")
}

// A first page is refused because of its page token if a concurrent write grants through a new action set.
func TestKnownIssueFirstLookupPageIsRefusedAfterANewActionSet(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "staff"}`)
	f.RunWrite("admin", `add_member {group: "staff" subject: "alice" ttl {seconds: 3600}}`)
	f.RunWrite("admin", grantFormat, `group: "staff"`)
	reader := f.NewReader()
	f.RunWrite("admin", `put_action_set {name: "editor" actions: "write"}`)
	f.RunWrite("admin", `grant {subject: "alice" resource: "docs/**" action_sets: "editor" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `grant {group: "staff" resource: "docs/**" action_sets: "editor" ttl {seconds: 3600}}`)
	testutil.ExpectFailure(t, "an action set has changed since the first page", func() error {
		request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a"}
		_, err := reader.ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
		return err
	})
}

// A list omits an expired grant without waiting for the release of its floor if that floor has jumped by over a minute.
func TestKnownIssueListDoesNotWaitForAFloorThatHasJumped(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Second)
	f.AdvanceTime(20 * time.Minute)
	isWaiting := getListIndex(f, "auditor", "alice") == f.Machine.GetSummary().Index
	expectKnownMismatch(t, "the list depends on the entry that advanced the floor", isWaiting, true, false)
}
