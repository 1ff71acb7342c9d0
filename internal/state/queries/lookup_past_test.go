package queries_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

// advancePastLookupTime returns a time that is after all writes so far, and advances the floor beyond it.
func advancePastLookupTime(f *statetest.Fixture) *timestamppb.Timestamp {
	at := f.Now.Add(time.Second).ToProto()
	f.AdvanceTime(2 * time.Second)
	return at
}

func listPastReaders(f *statetest.Fixture, at *timestamppb.Timestamp) string {
	f.Helper()
	page := readSubjectPage(f, &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", At: at})
	testutil.RequireEqual(f, "next_page_token", page.NextPageToken, "")
	return joinAccessSubjects(page.Subjects)
}

// countPastResources counts the results of all pages of subject's lookup at a time after all writes so far.
func countPastResources(f *statetest.Fixture, subject string) (resultCount int, err error) {
	request := &pb.ListResourcesRequest{Subject: subject, Action: "read", Within: "docs/**", At: advancePastLookupTime(f)}
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		page, err := f.NewReader().ListResources(statetest.NewCaller("auditor"), request, f.GetInterval())
		if err != nil {
			return 0, err
		}
		resultCount, request.PageToken = resultCount+len(page.Resources), page.NextPageToken
	}
	return resultCount, nil
}

func applyAdminWrites(f *statetest.Fixture, writes ...*pb.Write) {
	f.Helper()
	for _, result := range f.ApplyWrites("admin", writes...) {
		testutil.RequireEqual(f, "error of a write", result.Error, nil)
	}
}

func TestPastLookupOmitsARevokedElevationAfterAGroupIsReused(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs/**" actions: "read"
		max_ttl {seconds: 3600} requesters {stored_groups: "sre"}}}`)
	const requestFormat = `request_access {entitlement: "docs" justification: "incident" resource: %q}`
	// A request has a fixed path if its group has over 1,024 unexpired requests.
	members := []string{"alice"}
	for index := range 19 {
		members = append(members, fmt.Sprint("member-", index))
	}
	for _, member := range members {
		f.RunWrite("admin", `add_member {group: "sre" subject: %q ttl {seconds: 7200}}`, member)
	}
	for _, member := range members[1:] {
		for index := range 56 {
			f.ExpectWrite(member, f.ParseWrite(requestFormat, fmt.Sprint("docs/other-", index)), statetest.Succeeded)
		}
	}
	f.RunWrite("alice", requestFormat, "docs/a")
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	at := advancePastLookupTime(f)
	f.RunWrite("admin", `revoke_entitlement {entitlement: "docs"}`)
	for _, member := range members {
		f.RunWrite("admin", `remove_member {group: "sre" subject: %q}`, member)
	}
	testutil.RequireEqual(t, "past subjects before the reuse", listPastReaders(f, at), "")
	f.RunWrite("admin", `create_group {group: "sre" reuse_name: true}`)
	testutil.RequireEqual(t, "past subjects", listPastReaders(f, at), "")
}

func TestPastLookupAppliesTheSecondRemovalOfAMemberInOneEntry(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	parent := f.RunWrite("admin", grantFormat, `group: "sre" delegation_depth: 1`).Grant
	f.RunWrite("admin", `add_member {group: "sre" subject: "alice" owner: "first" ttl {seconds: 600}}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "alice" owner: "second" ttl {seconds: 3600}}`)
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot" resource: "docs/**" actions: "read"}`, parent.GrantId)
	const removalFormat = `remove_member {group: "sre" subject: "alice" owner: %q}`
	applyAdminWrites(f, f.ParseWrite(removalFormat, "first"), f.ParseWrite(removalFormat, "second"))
	f.ExpectCheck("bot", "docs/a", pb.Reason_REVOKED)
	testutil.RequireEqual(t, "past subjects", listPastReaders(f, advancePastLookupTime(f)), "")
}

func TestPastLookupAppliesTheSecondRevocationOfASubjectInOneEntry(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", grantFormat, `group: "sre"`)
	applyAdminWrites(f,
		f.NewRevokeSubject("bob"), f.ParseWrite(`add_member {group: "sre" subject: "bob" ttl {seconds: 3600}}`), f.NewRevokeSubject("bob"))
	f.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
	testutil.RequireEqual(t, "past subjects", listPastReaders(f, advancePastLookupTime(f)), "")
}

func TestPastLookupOmitsAGrantToEveryoneForACaseVariantOfASuspendedSubject(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `group: "*"`)
	f.RunWrite("admin", statetest.PutUserFormat, "u", "ann", 0)
	f.RunWrite("admin", statetest.Deactivation)
	f.ExpectCheck("aNN", "docs/a", pb.Reason_REVOKED)
	resultCount, err := countPastResources(f, "ann")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "past resource count of ann", resultCount, 0)
	resultCount, err = countPastResources(f, "aNN")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "past resource count of aNN", resultCount, 0)
}

func TestPastLookupIsRefusedBeforeTheStoredChangesOfASuspension(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `group: "*"`)
	request := &pb.ListResourcesRequest{Subject: "alice", Action: "read", At: advancePastLookupTime(f)}
	for range 65 {
		applyAdminWrites(f, f.NewSuspension("alice"), f.NewReinstatement("alice"))
	}
	_, err := f.NewReader().ListResources(statetest.NewCaller("auditor"), request, f.GetInterval())
	statetest.RequireReason(t, apierror.From(err), apierror.FailedPrecondition)
	resultCount, err := countPastResources(f, "alice")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "past resource count after the last change", resultCount, 1)
}

func TestPastLookupAfterRestoresAnswersOnlyForTimesBeforeTheFirst(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `subject: "alice"`)
	beforeRestore := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", At: advancePastLookupTime(f)}
	// The lost writes can have the backup's last floor.
	atRestore := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", At: f.Machine.GetSummary().Floor.ToProto()}
	for range 2 {
		f.RestoreState(0)
		f.AcceptGrantsAsRecovery()
		f.AdvanceTime(time.Minute)
		response, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), beforeRestore, f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the result count", len(response.Subjects), 1)
		_, err = f.NewReader().ListSubjects(statetest.NewCaller("auditor"), atRestore, f.GetInterval())
		statetest.RequireReason(t, apierror.From(err), apierror.FailedPrecondition, "data loss")
	}
}
