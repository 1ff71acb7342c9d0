package provisioning_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// expectKnownIssue marks a test whose state hasIssue.
func expectKnownIssue(t *testing.T, description string, hasIssue bool) {
	t.Helper()
	testutil.ExpectFailure(t, description, func() error {
		if hasIssue {
			return errors.New(description)
		}
		return nil
	})
}

func TestKnownIssueSuspensionMissesATokenSubjectThatOnlyReads(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.IssueGrant("new", time.Hour)
	_, err := f.NewReader().ListRequests(newTokenCaller("new", oktaID), &pb.ListRequestsRequest{})
	testutil.RequireNoError(t, err)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectKnownIssue(t, "the subject of the token keeps its grant", f.DecideCheck("new", "docs/a").Reason == pb.Reason_ALLOWED)
}

func TestKnownIssueInactiveUserLeavesTheLinksOfItsNameWorking(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "ann-key"}`)
	f.IssueGrant("ann-key", time.Hour)
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" external_id: %q name: "ann" target: "ann"}}`, oktaID)
	expectKnownIssue(t, "the linked certificate is allowed", f.DecideCheck("ann-key", "docs/a").Reason == pb.Reason_ALLOWED)
}

func TestKnownIssueFirstActivationLeavesASeparatedLinkSuspended(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "ann-key"}`)
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" external_id: "100001" name: "ann" target: "ann"}}`)
	putActiveUser(f, "v", "100001", "bob", 0)
	putActiveUser(f, "v", "100002", "bob", 1)
	putActiveUser(f, "u", "100001", "ann", 1)
	response, err := f.NewReader().ListSuspendedSubjects(statetest.NewCaller("admin"), &pb.ListSuspendedSubjectsRequest{})
	testutil.RequireNoError(t, err)
	expectKnownIssue(t, "the linked certificate is suspended", slices.Contains(response.GetSubjects(), "ann-key"))
}

func TestKnownIssueUserThatStaysJoinedKeepsALeaversLinkWorking(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, name := range []string{"ann", "bob", "cal"} {
		putActiveUser(f, name, "100001", name, 0)
	}
	f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "ann-key"}`)
	f.IssueGrant("ann-key", time.Hour)
	f.RunWrite("admin", `delete_directory_entry {kind: USER entry_id: "cal"}`)
	putActiveUser(f, "bob", "100002", "bob", 1)
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "ann" external_id: "100001" name: "ann" target: "ann" revision: 1}}`)
	expectKnownIssue(t, "the leaver's certificate is allowed", f.DecideCheck("ann-key", "docs/a").Reason == pb.Reason_ALLOWED)
}
