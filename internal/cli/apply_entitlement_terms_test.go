package cli_test

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

const delegateFile = fileHeader + `entitlements:
- {name: e, resource: a, actions: read, required_approvals: 0, requesters: {subjects: u0}, delegates: ["user:alice", "bot:*"]}
`

func (f *applyFixture) expectDelegate(subject string, expected bool) {
	f.Helper()
	testutil.RequireEqual(f, "delegate "+subject, strings.Contains(f.expectCommand(0, "", "entitlement list --json"), subject), expected)
}

func TestApplyDoesNotAppointTheNextUserOfADelegateSubject(t *testing.T) {
	f := newApplyFixture(t)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 0)
	f.applyFile(delegateFile, "")
	f.deprovisionUser("first", false)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "second", "user:alice", 0)
	f.expectCommand(2, delegateFile, "apply -", "the subject user:alice of entitlement e is omitted", "--accept-reused-names")
	f.expectDelegate("user:alice", false)
	f.expectDelegate("bot:*", true)
	f.expectCommand(0, delegateFile, "apply - --accept-reused-names")
	f.expectDelegate("user:alice", true)
}

func TestOnlyAReplacementOmitsADormantDelegate(t *testing.T) {
	f := newApplyFixture(t)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 0)
	f.applyFile(delegateFile, "")
	f.deprovisionUser("first", true)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 2)
	f.applyFile(delegateFile, "", "No changes")
	replaced := strings.Replace(delegateFile, "actions: read", "action_sets: s", 1) + "action_sets: [{name: s, actions: a}]"
	f.expectCommand(0, replaced, "apply -", "-/+ entitlement e", "grantd person confirm")
	f.expectDelegate("user:alice", false)
}

func TestPlanNamesTheEffectOfARemovedDelegate(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile(delegateFile, "")
	f.applyFile(strings.Replace(delegateFile, `"user:alice", `, "", 1), "", "ends the delegations")
}

func TestApplyAcceptsOmittedApprovalsOnlyIfTheEntitlementAlreadyNeedsNone(t *testing.T) {
	const content = fileHeader + "entitlements: [{name: e, resource: a, actions: read, requesters: {subjects: u0}}]\n"
	for terms, isAccepted := range map[string]bool{
		"": false, "required_approvals: 1, approvers: {subjects: u1}": false, "break_glass: true": false, "required_approvals: 0": true,
	} {
		t.Run(terms, func(t *testing.T) {
			f := newApplyFixture(t)
			if terms != "" {
				f.applyFile(strings.Replace(content, "name: e", "name: e, "+terms, 1), "")
			}
			if isAccepted {
				f.applyFile(content+"grants: [{subject: u0, resource: b, actions: read}]", "", "1 to create")
			} else {
				f.expectCommand(2, content, "apply -", "line 3: required_approvals is missing")
			}
		})
	}
}
