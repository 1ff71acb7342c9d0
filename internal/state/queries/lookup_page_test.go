package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

const grantFormat = `grant {%s resource: "docs/**" actions: "read" ttl {seconds: 3600}}`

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

func TestLookupOmitsNoSubjectAfterAConditionChangeAndARestart(t *testing.T) {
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
	testutil.RequireEqual(t, "the second page lists bob or is refused", err != nil || joinAccessSubjects(page.Subjects) == "bob", true)
}

func TestLaterLookupPageHasContextMissing(t *testing.T) {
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
	testutil.RequireEqual(t, "context_missing of any page", isContextMissing, true)
}

func TestLookupNamesTheExceptedGroupOfADenyRule(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "responders"}`)
	f.RunWrite("admin", `add_member {group: "responders" subject: "bob" ttl {seconds: 3600}}`)
	f.RunWrite("admin", grantFormat, `group: "*"`)
	f.RunWrite("admin", `put_deny_rule {name: "freeze" resource: "docs/**" actions: "read" except_groups: "responders" ttl {seconds: 3600}}`)
	f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
	text := readSubjectPage(f, &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a"}).String()
	isNamed := strings.Contains(text, `"bob"`) || strings.Contains(text, `"responders"`)
	testutil.RequireEqual(t, "the page names bob or responders", isNamed, true)
}

func TestFirstLookupPageSucceedsAfterANewActionSet(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "staff"}`)
	f.RunWrite("admin", `add_member {group: "staff" subject: "alice" ttl {seconds: 3600}}`)
	f.RunWrite("admin", grantFormat, `group: "staff"`)
	reader := f.NewReader()
	f.RunWrite("admin", `put_action_set {name: "editor" actions: "write"}`)
	f.RunWrite("admin", `grant {subject: "alice" resource: "docs/**" action_sets: "editor" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `grant {group: "staff" resource: "docs/**" action_sets: "editor" ttl {seconds: 3600}}`)
	request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a"}
	page, err := reader.ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "subjects", joinAccessSubjects(page.Subjects), "alice")
}

func TestLookupListsEveryoneOnceForEachSetOfRequiredGroups(t *testing.T) {
	for conditions, expected := range map[string]string{
		",": "*[]", "always,": "*[always]", "staff,,staff": "*[]", "never,staff,staff,sre,staff": "*[staff]*[sre]", "never,never": "",
	} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `put_condition {name: "always" expression: "true"}`)
		f.RunWrite("admin", `put_condition {name: "never" expression: "false"}`)
		for _, group := range []string{"staff", "sre"} {
			f.RunWrite("admin", `create_group {group: %q}`, group)
			f.RunWrite("admin", `put_condition {name: %q required_groups: %[1]q}`, group)
		}
		for index, condition := range strings.Split(conditions, ",") {
			f.RunWrite("admin", `grant {group: "*" resource: %q actions: "read" condition: %q ttl {seconds: 3600}}`,
				[]string{"docs/a", "docs/**"}[index%2], condition)
		}
		for _, pageSize := range []uint32{1, 100} {
			request, actual := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", PageSize: pageSize}, ""
			for hasMore := true; hasMore; hasMore = request.PageToken != "" {
				page := readSubjectPage(f, request)
				for _, result := range page.Subjects {
					actual += fmt.Sprintf("%s%v", result.Subject, result.Conditions)
				}
				request.PageToken = page.NextPageToken
			}
			testutil.RequireEqual(t, fmt.Sprintf("results for %q in pages of %d", conditions, pageSize), actual, expected)
		}
	}
}

func TestLaterLookupPageIsCompleteOrRefusedAfterAnActionSetChangeAndARestart(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	for _, subject := range []string{"alice", "bob"} {
		f.RunWrite("admin", `grant {subject: %q resource: "docs/a" action_sets: "viewer" ttl {seconds: 3600}}`, subject)
	}
	request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", PageSize: 1}
	request.PageToken = readSubjectPage(f, request).NextPageToken
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["list", "read"]}`)
	f.ReopenMachine(state.Options{})
	_, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
	statetest.RequireReason(t, apierror.From(err), apierror.FailedPrecondition)
}

func TestLaterLookupPageListsEveryoneAfterItsGrantIsReplaced(t *testing.T) {
	for _, grantee := range []string{`group: "*"`, `group: "*" condition: "staff"`} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `create_group {group: "staff"}`)
		f.RunWrite("admin", `put_condition {name: "staff" required_groups: "staff"}`)
		f.RunWrite("admin", grantFormat, `subject: "alice"`)
		replaced := f.RunWrite("admin", grantFormat, grantee).Grant
		request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", PageSize: 1}
		request.PageToken = readSubjectPage(f, request).NextPageToken
		applyAdminWrites(f, f.NewRevoke(replaced), f.ParseWrite(grantFormat, grantee))
		testutil.RequireEqual(t, "second page for "+grantee, joinAccessSubjects(readSubjectPage(f, request).Subjects), "*")
	}
}
