package elevation_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// newThreeVoterFixture has the voters that applyAsEachVoter names.
func newThreeVoterFixture(t *testing.T, format migration.Format) *statetest.Fixture {
	f, firstEntry := statetest.NewFixture(t), statetest.NewFirstEntry()
	firstEntry.ColdStart.Nodes = []*pb.Node{
		statetest.NewNode("a1", true, 1), statetest.NewNode("b1", true, 2), statetest.NewNode("c1", true, 3),
	}
	firstEntry.ClusterFormat = uint32(format)
	f.Store = statetest.OpenStore(t, memorykv.NewVolume())
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(firstEntry)
	return f
}

func applyAsEachVoter(f *statetest.Fixture, newWrite func(node string) *pb.Write) {
	f.Helper()
	for _, node := range []string{"a1", "b1", "c1"} {
		caller := &wire.Caller{Subject: "node:" + node, IsNode: true, NotAfterUnixNanos: math.MaxInt64}
		f.ExpectWriteBy(caller, newWrite(node), statetest.Succeeded)
	}
}

// removeAuthorityOfLeads has every voter report a CA file with the authority of newLead, and then one without it.
func removeAuthorityOfLeads(f *statetest.Fixture) {
	f.Helper()
	lead, otherKey := newLead(f, "author", "a1"), bytes.Repeat([]byte{1}, 32)
	for _, keys := range [][][]byte{{otherKey, lead.IssuerKeyFingerprints[0]}, {otherKey}} {
		applyAsEachVoter(f, func(node string) *pb.Write {
			write := f.ParseWrite(`report_node_keys {node: %q server_key: "%032[1]s" expected_generation: %d}`,
				node, f.Machine.GetSummary().Trust.GetGeneration())
			write.GetReportNodeKeys().AuthorityKeys = keys
			return write
		})
	}
	testutil.RequireEqual(f, "the certificate is refused", f.Machine.GetSummary().Access.AuthenticateByFloor(lead, f.Now) != nil, true)
}

// narrowAuthorityOfLeads has every voter record that the authority of newLead may name subjects, and no group.
func narrowAuthorityOfLeads(f *statetest.Fixture, subjects ...string) {
	f.Helper()
	applyAsEachVoter(f, func(node string) *pb.Write {
		write := f.ParseWrite(`record_authority_scopes {node: %q}`, node)
		write.GetRecordAuthorityScopes().Scopes = []*pb.AuthorityScope{
			{KeyFingerprint: newLead(f, "author", "a1").IssuerKeyFingerprints[0], SubjectPatterns: subjects},
		}
		return write
	})
}

func runInFormats5And6(t *testing.T, name string, test func(*testing.T, migration.Format)) {
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		t.Run(fmt.Sprint(name, "/format-", format), func(t *testing.T) { test(t, format) })
	}
}

// authoredAccess is a state with the entitlements "own" and "reviewed" of an author that is an issuer through its credential's group.
type authoredAccess struct {
	*statetest.Fixture
	author           *wire.Caller
	source           *pb.Entitlement
	running, pending *pb.AccessRequest
	delegation       *pb.Grant
}

func newAuthoredAccess(t *testing.T, format migration.Format, hasToken bool) authoredAccess {
	f := newThreeVoterFixture(t, format)
	a := authoredAccess{Fixture: f, author: newLead(f, "author", "a1")}
	f.RunWrite("admin", statetest.PutUserFormat, "u", "author", 0)
	f.RunWrite("admin", issuerBinding, `group: "leads"`)
	f.RunWrite("admin", issuerBinding, `subject: "other"`)
	a.source = f.ExpectWriteBy(a.author, f.ParseWrite(authoredCreation, `delegates: "bot:*"`), statetest.Succeeded).Entitlement
	if hasToken {
		expiresAt := model.Time(a.author.NotAfterUnixNanos)
		a.author = &wire.Caller{
			Subject: "author", Groups: []string{"leads"}, NotAfterUnixNanos: int64(expiresAt), IssuedUnixNanos: int64(f.Now),
			TokenId: model.NewTokenID(expiresAt, []byte("author")),
		}
	}
	f.ExpectWriteBy(a.author, f.ParseWrite(`create_entitlement {entitlement {name: "reviewed" requesters {subjects: "carol"}
		resource: "db/b" actions: "read" %s}}`, approvalByLeads), statetest.Succeeded)
	a.running = f.RunWrite("bob", `request_access {entitlement: "own" justification: "x" ttl {seconds: 600}}`).Request
	a.pending = f.RunWrite("carol", `request_access {entitlement: "reviewed" justification: "x"}`).Request
	a.delegation = f.RunWrite("bob", `delegate {parent_grant_id: %q subject: "bot:1" resource: "db/a" actions: "read" ttl {seconds: 400}}`,
		a.running.GrantId).Grant
	f.AdvanceTime(time.Minute)
	return a
}

// authorityUses has, by kind, writes that create or prolong access on the authority of the author.
// They return the caller. usesRunningAccess is true for those that need only the access that is already granted.
var authorityUses = map[string][]struct {
	usesRunningAccess bool
	newWrite          func(authoredAccess) (string, *pb.Write)
}{
	"request_access": {
		{false, func(a authoredAccess) (string, *pb.Write) { return "carol", a.ParseWrite(authoredRequest) }},
		{false, func(a authoredAccess) (string, *pb.Write) {
			return "bob", a.ParseWrite(`request_access {earlier_request_id: %q ttl {seconds: 900} extend: true}`, a.running.RequestId)
		}},
		{false, func(a authoredAccess) (string, *pb.Write) {
			return "bob", a.ParseWrite(`request_access {earlier_request_id: %q}`, a.running.RequestId)
		}},
	},
	"approve_request": {{false, func(a authoredAccess) (string, *pb.Write) { return "dave", a.NewApproval(a.pending) }}},
	"update_entitlement": {{false, func(a authoredAccess) (string, *pb.Write) {
		return "other", a.NewUpdate(a.source, func(e *pb.Entitlement) { e.Requesters.Subjects = append(e.Requesters.Subjects, "erin") })
	}}},
	"delegate": {{true, func(a authoredAccess) (string, *pb.Write) {
		return "bob", a.ParseWrite(`delegate {parent_grant_id: %q subject: "bot:2" resource: "db/a" actions: "read"}`, a.running.GrantId)
	}}},
	"renew": {{true, func(a authoredAccess) (string, *pb.Write) {
		return "bob", a.ParseWrite(`renew {grant_id: %q ttl {seconds: 400}}`, a.delegation.GrantId)
	}}},
	"atomic_write": {{true, func(a authoredAccess) (string, *pb.Write) {
		return "admin", a.ParseWrite(`atomic_write {preconditions {grant_id: %q} writes {create_group {group: "new"}}}`, a.running.GrantId)
	}}},
}

// kindsWithoutRecordedAuthority give no access, or give it only on the present authority of their caller or of an admin's confirmation.
const kindsWithoutRecordedAuthority = `grant revoke revoke_subject record_import add_role remove_role revoke_certificate revoke_token
	retire_authority set_quota set_owner accept_grants accept_time set_audit_retention record_authority_scopes report_node_keys put_node
	remove_node suspend_subject reinstate_subject link_subject unlink_subject confirm_person create_entitlement revoke_entitlement
	deny_request cancel_request record_notification create_group update_group delete_group add_group_admin remove_group_admin add_member
	remove_member put_action_set remove_actions delete_action_set migrate_delegations put_deny_rule delete_deny_rule put_condition
	delete_condition put_directory_entry delete_directory_entry deprovision add_directory_member remove_directory_member`

func TestEveryKindOfWriteIsClassifiedByItsAuthority(t *testing.T) {
	for _, kind := range writekind.ListKinds() {
		if _, isTested := authorityUses[kind.Name]; isTested == slices.Contains(strings.Fields(kindsWithoutRecordedAuthority), kind.Name) {
			t.Errorf("the kind %s must be in exactly one of authorityUses and kindsWithoutRecordedAuthority", kind.Name)
		}
	}
}

func TestNoWriteUsesAnAuthorityThatHasEnded(t *testing.T) {
	const neverEnds = migration.LatestFormat + 1
	useEnding := func(name string) func(authoredAccess) {
		return func(a authoredAccess) { authorityEndings[name](a.Fixture) }
	}
	deactivateAuthor := func(a authoredAccess) { a.RunWrite("admin", statetest.Deactivation) }
	reactivateAuthor := func(a authoredAccess) {
		deactivateAuthor(a)
		a.RunWrite("admin", statetest.PutUserFormat, "u", "author", 2)
	}
	for name, ending := range map[string]struct {
		endAuthority func(authoredAccess)
		// These are the first formats in which it ends new access and running access.
		newAccessFormat, runningAccessFormat migration.Format
	}{
		"nothing":             {func(authoredAccess) {}, neverEnds, neverEnds},
		"revoked certificate": {useEnding("revoked certificate"), migration.Format5, neverEnds},
		"retired authority":   {useEnding("retired authority"), migration.Format5, neverEnds},
		"removed role":        {useEnding("removed role"), migration.Format5, neverEnds},
		"suspension":          {useEnding("suspension"), migration.Format5, migration.Format6},
		"offboarding":         {deactivateAuthor, migration.Format5, migration.Format6},
		"removed authority":   {func(a authoredAccess) { removeAuthorityOfLeads(a.Fixture) }, migration.Format6, neverEnds},
		"excluded group":      {func(a authoredAccess) { narrowAuthorityOfLeads(a.Fixture, "author") }, migration.Format6, neverEnds},
		"dormancy":            {reactivateAuthor, migration.Format6, migration.Format6},
	} {
		runInFormats5And6(t, name, func(t *testing.T, format migration.Format) {
			for kind, uses := range authorityUses {
				for index, use := range uses {
					a := newAuthoredAccess(t, format, false)
					ending.endAuthority(a)
					a.ReopenMachine(state.Options{})
					isRunning := format < ending.runningAccessFormat
					testutil.RequireEqual(t, "access of the requester", a.DecideCheck("bob", "db/a").Reason == pb.Reason_ALLOWED, isRunning)
					testutil.RequireEqual(t, "access of the delegate", a.DecideCheck("bot:1", "db/a").Reason == pb.Reason_ALLOWED, isRunning)
					expected := use.usesRunningAccess && isRunning || !use.usesRunningAccess && format < ending.newAccessFormat
					caller, write := use.newWrite(a)
					testutil.RequireEqual(t, "kind", writekind.GetKind(write).Name, kind)
					if failure := a.ApplyWrites(caller, write)[0].Error; (failure == nil) != expected {
						t.Errorf("%s %d returned the error %v, and its expected success is %t", kind, index, failure, expected)
					}
				}
			}
		})
	}
}

func TestEntitlementOfAReturningAuthorGrantsAfterTheConfirmation(t *testing.T) {
	a := newAuthoredAccess(t, migration.LatestFormat, false)
	a.RunWrite("admin", statetest.Deactivation)
	a.RunWrite("admin", statetest.PutUserFormat, "u", "author", 2)
	a.ExpectRefusal("bob", apierror.FailedPrecondition, authoredRequest)
	a.RunWrite("admin", `confirm_person {subject: "author" identity: RETURNING}`)
	a.RunWrite("bob", authoredRequest)
	a.ExpectWrite("dave", a.NewApproval(a.pending), statetest.Succeeded)
}

func TestEntitlementEndsWithTheRevokedTokenOfItsAuthor(t *testing.T) {
	runInFormats5And6(t, "sign-out", func(t *testing.T, format migration.Format) {
		a := newAuthoredAccess(t, format, true)
		a.ExpectWriteBy(a.author, a.ParseWrite(`revoke_token {token_id: %q}`, a.author.TokenId), statetest.Succeeded)
		a.ApplyWrites("dave", a.NewApproval(a.pending))
		testutil.RequireEqual(t, "access", a.DecideCheck("carol", "db/b").Reason == pb.Reason_ALLOWED, format < migration.Format6)
	})
}

func TestPendingRequestCountsNoWithdrawnCertificate(t *testing.T) {
	for name, c := range map[string]struct {
		withdraw   func(*statetest.Fixture)
		principals string
		// Only format 6 records what a scope can exclude.
		isScope, isWithdrawn bool
	}{
		"removed authority":             {removeAuthorityOfLeads, `subjects: "lead"`, false, true},
		"excluded subject":              {func(f *statetest.Fixture) { narrowAuthorityOfLeads(f, "other") }, `subjects: "lead"`, true, true},
		"excluded group":                {func(f *statetest.Fixture) { narrowAuthorityOfLeads(f, "lead") }, `groups: "leads"`, true, true},
		"excluded group of a named one": {func(f *statetest.Fixture) { narrowAuthorityOfLeads(f, "lead") }, `subjects: "lead"`, true, false},
	} {
		for _, role := range []string{"requester", "approver"} {
			for _, formats := range [][2]migration.Format{{5, 5}, {5, 6}, {6, 6}} {
				t.Run(fmt.Sprint(name, "/", role, "/", formats), func(t *testing.T) {
					f := newThreeVoterFixture(t, formats[0])
					f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs/a" actions: "read" required_approvals: 2
						requesters {subjects: "alice" %s} approvers {subjects: ["bob", "carol"] %[1]s}}}`, c.principals)
					requester, approver := newLead(f, "lead", "a1"), newLead(f, "carol", "c1")
					approver.IssuerKeyFingerprints = nil
					if role == "approver" {
						requester, approver = approver, requester
						requester.Subject, requester.Groups = "alice", nil
					}
					request := f.ExpectWriteBy(requester, f.NewRequest("docs"), statetest.Succeeded).Request
					f.ExpectWriteBy(approver, f.NewApproval(request), statetest.Succeeded)
					f.RaiseFormat(formats[1])
					c.withdraw(f)
					lastApprover := statetest.NewCaller("bob")
					lastApprover.CertificateSerial = "b1"
					f.ApplyEntry(f.NewEntry(lastApprover, f.NewApproval(request)))
					isRefused := c.isWithdrawn && formats[1] == migration.Format6 && (!c.isScope || formats[0] == migration.Format6)
					testutil.RequireEqual(t, "access", f.DecideCheck(requester.Subject, "docs/a").Reason == pb.Reason_ALLOWED, !isRefused)
				})
			}
		}
	}
}

func TestSuspensionRevokesAnEntitlementWithTooManyRunningRequests(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", issuerBinding, `subject: "author"`)
	f.RunWrite("author", `create_entitlement {entitlement {name: "docs" resource: "db/a" actions: "read" requesters {groups: "east"}}}`)
	const requestCount = 2000
	for index := range requestCount {
		request := f.NewRequest("docs")
		request.GetRequestAccess().Justification = strings.Repeat("x", 1000)
		f.ExpectWriteBy(newCallerInGroups(fmt.Sprint("user-", index), "east"), request, statetest.Succeeded)
	}
	f.RunWrite("admin", `suspend_subject {subject: "author"}`)
	f.ExpectCheck("user-0", "db/a", pb.Reason_REVOKED)
	f.ExpectCheck(fmt.Sprint("user-", requestCount-1), "db/a", pb.Reason_REVOKED)
	testutil.RequireEqual(t, "entitlement count", f.Machine.GetSummary().GetEntitlementCount(), 0)
}
