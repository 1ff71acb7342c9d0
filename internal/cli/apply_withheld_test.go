package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

const fileHeader = "owner: x\ndefault_ttl: 1d\n"

// provision runs write as SCIM does.
func (f *applyFixture) provision(write *pb.Write) {
	f.Helper()
	f.runCommands("role add service:scim provisioner")
	response, err := f.server.NewWriter("service:scim", nil).BatchWrite(f.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, "error", response.Results[0].GetError().GetMessage(), "")
}

func (f *applyFixture) putDirectoryEntry(kind pb.DirectoryEntry_Kind, id, target string, revision uint64) {
	f.Helper()
	entry := &pb.DirectoryEntry{
		Kind: kind, EntryId: id, ExternalId: id, Name: target, Target: target, Active: kind == pb.DirectoryEntry_USER, Revision: revision,
	}
	f.provision(&pb.Write{Operation: &pb.Write_PutDirectoryEntry{PutDirectoryEntry: &pb.PutDirectoryEntryRequest{Entry: entry}}})
}

func (f *applyFixture) deprovisionUser(id string, keepsEntry bool) {
	f.Helper()
	request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: id, KeepEntry: keepsEntry}
	f.provision(&pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
}

// countRights returns how many of the five items of leaverFile are in force for user:alice.
func (f *applyFixture) countRights() (count int) {
	for _, commandLine := range []string{"role list", "group list", "entitlement list", "group members g", "list --resource a"} {
		output, _, _ := strings.Cut(f.expectCommand(0, "", commandLine+" --json"), "dormant")
		if strings.Contains(output, "user:alice") {
			count++
		}
	}
	return count
}

const leaverFile = fileHeader + `roles: [{role: admin, subject: "user:alice"}]
groups: [{name: g, admins: {subjects: "user:alice"}}]
entitlements: [{name: e, resource: a, required_approvals: 0, actions: read, requesters: {subjects: ["user:alice", "user:bob"]}}]
memberships: [{group: g, subject: "user:alice"}]
grants: [{subject: "user:alice", resource: a, actions: read}]
`

func TestApplyGivesNothingOfALeaverToTheNextUserOfItsSubject(t *testing.T) {
	for _, runsMeanwhile := range []bool{false, true} {
		t.Run(fmt.Sprint("a run between deletion and reuse: ", runsMeanwhile), func(t *testing.T) {
			f := newApplyFixture(t)
			f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 0)
			f.applyFile(leaverFile, "--prune")
			testutil.RequireEqual(t, "rights of the first user", f.countRights(), 5)
			f.deprovisionUser("first", false)
			if runsMeanwhile {
				f.applyFile(leaverFile, "--prune", "role admin subject=user:alice is omitted, because its subject is suspended")
			}
			f.putDirectoryEntry(pb.DirectoryEntry_USER, "second", "user:alice", 0)
			for _, flags := range []string{"", "--restore-revoked"} {
				f.expectCommand(2, leaverFile, "apply - --prune "+flags, "line 3: role admin subject=user:alice is omitted", "--accept-reused-names")
				testutil.RequireEqual(t, "rights of the second user", f.countRights(), 0)
			}
			f.expectCommand(0, leaverFile, "apply - --accept-reused-names")
			testutil.RequireEqual(t, "rights after the admin's decision", f.countRights(), 5)
			testutil.RequireNoError(t, f.server.AdvanceTime(48*time.Hour))
			f.applyFile(leaverFile, "--prune", "2 to create")

			f.deprovisionUser("second", false)
			f.putDirectoryEntry(pb.DirectoryEntry_USER, "third", "user:alice", 0)
			f.expectCommand(2, leaverFile, "apply - --prune", "--accept-reused-names")
			testutil.RequireEqual(t, "rights of the third user", f.countRights(), 0)
		})
	}
}

func TestApplyGivesNothingToAnUnconfirmedUser(t *testing.T) {
	f := newApplyFixture(t)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 0)
	f.applyFile(leaverFile, "")
	f.deprovisionUser("first", true)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 2)
	replaced := strings.Replace(leaverFile, "actions: read, requesters", "action_sets: s, requesters", 1) +
		"action_sets: [{name: s, actions: a}]"
	f.expectCommand(0, replaced, "apply - --restore-revoked", "-/+ entitlement e", "grantd person confirm")
	// The list of groups also shows a dormant administrator.
	testutil.RequireEqual(t, "listed rights", f.countRights(), 1)
	request := &pb.AddMemberRequest{Group: "g", Subject: "u0", Ttl: durationpb.New(time.Hour)}
	if _, err := f.connectAs("user:alice").AddMember(t.Context(), request); err == nil {
		t.Error("the unconfirmed user has added a member, expected a refusal")
	}
}

func TestApplyLeavesAGroupConnectedToSCIM(t *testing.T) {
	f := newApplyFixture(t)
	f.putDirectoryEntry(pb.DirectoryEntry_GROUP, "id", "g", 0)
	const content = fileHeader + "groups: [{name: g, admins: {subjects: lead}}]"
	f.expectNoWrite(func() { f.expectCommand(2, content, "apply -", "line 3: group g belongs to SCIM") })
	f.applyFile(content, "--take-ownership")
	f.applyFile(content, "")
	f.applyFile(fileHeader, "--prune", "stays, because SCIM manages it")
	f.expectCommand(0, "", "group list --json", "service:scim", "lead")
}

func TestApplyDoesNotUndoARevokeByHand(t *testing.T) {
	const content = fileHeader + "groups: [{name: g}]\nmemberships: [{group: g, subject: u0}]\n" +
		"grants:\n- {group: g, resource: a, actions: read}\n- {subject: u0, resource: b, actions: read}\n"
	for name, commandLines := range map[string][]string{
		"revocation": {"revoke-subject u0"}, "suspension": {"suspend-subject u0", "reinstate-subject u0"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newApplyFixture(t)
			f.applyFile(content, "")
			// What apply has revoked itself returns without a flag.
			f.applyFile(fileHeader+"groups: [{name: g}]", "--prune")
			f.applyFile(content, "", "3 to create")
			f.runCommands(commandLines...)
			for range 2 { // The second run finds no revoked record.
				f.expectCommand(2, content+"- {subject: u1, resource: b, actions: read}", "apply -",
					"line 4: membership group=g subject=u0 is omitted", "line 7: grant subject=u0 resource=b is omitted")
				f.runCommands("check u1 read b")
				f.expectDenied("u0 read a", "u0 read b")
				testutil.RequireNoError(t, f.server.AdvanceTime(72*time.Hour))
			}
			f.expectCommand(2, strings.Replace(content, "b, actions: read", "b, actions: read, reason: approved", 1), "apply -", "line 4:")
			f.runCommands("check u0 read b")
			f.expectCommand(0, content, "apply - --restore-revoked")
			f.runCommands("check u0 read a")
			f.applyFile(content, "", "No changes")
		})
	}
}

func TestOnlyAMovedEndDeletesADenyRule(t *testing.T) {
	f := newApplyFixture(t)
	formatFile := func(end time.Duration) string {
		return fileHeader + "grants: [{subject: u0, resource: a, actions: read}]\n" +
			"deny_rules: [{name: r, resource: a, actions: read, expires_at: " + time.Now().Add(end).UTC().Format(time.RFC3339) + "}]"
	}
	content := formatFile(time.Hour)
	f.applyFile(content, "")
	f.applyFile(formatFile(-time.Hour), "", "- deny_rule r")
	f.runCommands("check u0 read a")
	f.applyFile(content, "")
	testutil.RequireNoError(t, f.server.AdvanceTime(2*time.Hour))
	f.runCommands("deny-rule put r read a --ttl 1h")
	f.applyFile(content, "--prune", "No changes")
	f.expectDenied("u0 read a")
}

func TestRevokeByHandOutlastsEveryLaterRun(t *testing.T) {
	start := time.Now().Add(-time.Hour).UTC().Format(time.RFC3339)
	const grant = "{subject: u0, resource: a, actions: read"
	for name, files := range map[string][2]string{
		"grant to everyone": {`grants: [{group: "*", resource: a, actions: read}]`, `grants: [{group: "*", resource: a, actions: read}]`},
		"two reasons": {
			"grants: [" + grant + ", reason: a}, " + grant + ", reason: b}]", "grants: [" + grant + ", reason: a}, " + grant + ", reason: b}]",
		},
		"a second reason": {"grants: [" + grant + ", reason: a}]", "grants: [" + grant + ", reason: a}, " + grant + ", reason: b}]"},
		"other ttl beside not_before": {
			"grants: [" + grant + ", not_before: " + start + ", ttl: 30d}]", "grants: [" + grant + ", not_before: " + start + ", ttl: 14d}]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newApplyFixture(t)
			f.applyFile(fileHeader+files[0], "")
			for _, id := range regexp.MustCompile(`g_\w+`).FindAllString(f.expectCommand(0, "", "list --resource a --json"), -1) {
				f.runCommands("revoke " + id)
				f.expectCommand(2, fileHeader+files[1], "apply -", "revoked by hand")
			}
			for range 3 {
				f.expectCommand(2, fileHeader+files[1], "apply -", "revoked by hand")
				f.expectDenied("u0 read a")
				testutil.RequireNoError(t, f.server.AdvanceTime(48*time.Hour))
			}
			f.expectCommand(0, fileHeader+files[1], "apply - --restore-revoked")
			f.runCommands("check u0 read a")
		})
	}
}

func TestSmallRoleOfANewHireIsNotWidenedToTheLeavers(t *testing.T) {
	f := newApplyFixture(t)
	const content = fileHeader + "roles: [{role: auditor, subject: u0, scopes: prod}]"
	f.reuseSubject("u0")
	f.runCommands("role add u0 auditor --scope sandbox")
	f.expectCommand(2, content, "apply -", "--accept-reused-names")
	if roles := f.expectCommand(0, "", "role list", "sandbox"); strings.Contains(roles, "prod") {
		t.Errorf("the new user has the leaver's scope:\n%s", roles)
	}
	f.expectCommand(0, content, "apply - --accept-reused-names")
	f.expectCommand(0, "", "role list", "prod")
}

// After a time in the future, a restore lowers the floor, and the item's end is ahead again.
func TestRevokeByHandIsRememberedAfterTheEndOfItsItem(t *testing.T) {
	f := newApplyFixture(t)
	content := fileHeader + "grants: [{subject: u0, resource: a, actions: read, expires_at: " +
		time.Now().Add(time.Hour).UTC().Format(time.RFC3339) + "}]"
	f.applyFile(content, "")
	f.runCommands("revoke-subject u0")
	f.expectCommand(2, content, "apply -", "revoked by hand")
	testutil.RequireNoError(t, f.server.AdvanceTime(6*time.Hour))
	f.applyFile(content, "", "its end has passed")
	page, err := f.connectAs("").ListOwnedItems(t.Context(), &pb.ListOwnedItemsRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the marker exists", strings.Contains(page.String(), "marker x revoked "), true)
}

func TestAcceptanceOfReusedNamesCoversOnlyThoseThatARunReports(t *testing.T) {
	f := newApplyFixture(t)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 0)
	f.applyFile(leaverFile, "")
	f.deprovisionUser("first", true)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first", "user:alice", 2)
	f.expectCommand(0, leaverFile, "apply - --accept-reused-names", "grantd person confirm")
	f.runCommands("person confirm user:alice --new-hire")
	f.expectCommand(2, leaverFile, "apply -", "--accept-reused-names")
	testutil.RequireEqual(t, "rights of the new hire", f.countRights(), 0)
	f.expectCommand(0, leaverFile, "apply - --accept-reused-names")
	testutil.RequireEqual(t, "rights after the admin's decision", f.countRights(), 5)
}
