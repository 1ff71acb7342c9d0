package elevation_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// In each history, "+" adds the first approver to a team, "-" removes it, "x" deletes the team,
// ">" moves it in one write, "o" adds and removes an owner's membership, and "wait" outlasts the purge.
func TestApprovalCountsWhileItsApproverStaysInTheGroup(t *testing.T) {
	for history, isCounted := range map[string]bool{
		">sre": true, "+sre -dba +dba -sre": true, "+sre -dba +dba xsre": true,
		"+sre -dba wait": true, "+sre -dba +dba -sre +sre -dba wait": true,
		"-dba +sre +dba -sre": false, "+sre -dba -sre +dba": false, "+sre -dba -sre +dba +sre -dba": false, "+sre -dba -sre +sre wait": false,
		"odba +sre -dba +dba -sre": true, "odba +sre -dba wait": true, "odba -dba +sre +dba -sre": false,
	} {
		f, request := newApprovalByTeamMember(t, migration.LatestFormat)
		for step := range strings.FieldsSeq(history) {
			f.AdvanceTime(time.Second)
			switch team := step[1:]; step[0] {
			case '+':
				f.RunWrite("admin", membershipFormat, team, "bob", 7200)
			case '-':
				f.RunWrite("admin", `remove_member {group: %q subject: "bob"}`, team)
			case 'o':
				addAndRemoveOwnedMembership(f, team, "bob")
			case 'x':
				f.RunWrite("admin", `delete_group {group: %q}`, team)
			case '>':
				f.RunWrite("admin", `atomic_write {writes {remove_member {group: "dba" subject: "bob"}}
					writes {add_member {group: %q subject: "bob" ttl {seconds: 7200}}}}`, team)
			default:
				for range 80 {
					f.AdvanceTime(time.Minute)
				}
			}
		}
		f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
		testutil.RequireEqual(t, "access after "+history, f.DecideCheck("dave", "orders").Reason == pb.Reason_ALLOWED, isCounted)
	}
}

func addAndRemoveOwnedMembership(f *statetest.Fixture, group, subject string) {
	f.Helper()
	f.RunWrite("admin", `add_member {group: %q subject: %q owner: "file" ttl {seconds: 600}}`, group, subject)
	f.RunWrite("admin", `remove_member {group: %q subject: %q owner: "file"}`, group, subject)
}

func TestPendingRequestFollowsItsRequesterAfterTheRemovalOfAnotherMembership(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 1)
	request := requestFor(f, "alice", time.Hour).Request
	addAndRemoveOwnedMembership(f, "sre", "alice")
	f.RunWrite("admin", leaveFormat, "sre")
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.ExpectCheck("alice", "db", pb.Reason_ALLOWED)
	f.RunWrite("admin", leaveFormat, "dba")
	f.ExpectCheck("alice", "db", pb.Reason_REVOKED)
}

// In each batch, the first approver changes teams, and a later removal finds the request.
func TestBatchMovesAnApprovalOnlyWithoutAGap(t *testing.T) {
	const (
		leave, revoke = `remove_member {group: "dba" subject: "bob"}`, `revoke_subject {subject: "bob"}`
		join          = `add_member {group: "sre" subject: "bob" ttl {seconds: 7200}}`
		deletion      = `delete_group {group: "dba"}`
		unnesting     = `remove_member {group: "engineers" member_group: "dba"}`
	)
	for _, c := range []struct {
		writes    []string
		isCounted bool
	}{
		{[]string{join, leave, deletion}, true}, {[]string{join, deletion}, true}, {[]string{join, unnesting, leave}, true},
		{[]string{leave, join, deletion}, false}, {[]string{leave, join, unnesting}, false},
		{[]string{revoke, join, deletion}, false}, {[]string{unnesting, join, leave}, false}, {[]string{unnesting, join, deletion}, false},
	} {
		f, request := newApprovalByTeamMember(t, migration.LatestFormat)
		f.AdvanceTime(time.Second)
		var writes []*pb.Write
		for _, text := range c.writes {
			writes = append(writes, f.ParseWrite("%s", text))
		}
		for _, result := range f.ApplyWrites("admin", writes...) {
			testutil.RequireEqual(t, "error", result.GetError().GetMessage(), "")
		}
		f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
		testutil.RequireEqual(t, "access after "+strings.Join(c.writes, ", "),
			f.DecideCheck("dave", "orders").Reason == pb.Reason_ALLOWED, c.isCounted)
	}
}

func TestRemovalOfAnApproverRevivesNoRequestThatItsBatchHasEnded(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	f.RunWrite("admin", membershipFormat, "dba", "dave", 7200)
	f.RunWrite("admin", membershipFormat, "dba", "bob", 7200)
	f.RunWrite("admin", membershipFormat, "sre", "bob", 3600)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "orders" resource: "orders" actions: "read" max_ttl {seconds: 900}
		requesters {stored_groups: "engineers"} approvers {stored_groups: "engineers"} required_approvals: 2}}`)
	request := f.ExpectWrite("dave", f.NewRequest("orders"), statetest.Succeeded).Request
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.AdvanceTime(time.Second)
	f.ApplyWrites("admin", f.ParseWrite(`remove_member {group: "dba" subject: "dave"}`),
		f.ParseWrite(membershipFormat, "sre", "dave", 7200), f.ParseWrite(`remove_member {group: "dba" subject: "bob"}`))
	f.ApplyWrites("alice", f.NewApproval(request))
	f.ExpectCheck("dave", "orders", pb.Reason_NO_GRANT)
}
