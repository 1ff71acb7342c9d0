package replay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// reasonsByUnreplayedKind says why the loss of each such write returns no access.
var reasonsByUnreplayedKind = map[string]string{
	"delegate":                "only adds",
	"add_role":                "only adds, and cannot lower a max_ttl",
	"reinstate_subject":       "only adds",
	"link_subject":            "ends no access",
	"unlink_subject":          "ends no access",
	"confirm_person":          "the rights stay dormant without it",
	"create_entitlement":      "only adds",
	"request_access":          "only adds",
	"approve_request":         "only adds, and the recovery cancels its pending request",
	"renew":                   "cannot shorten",
	"create_group":            "only adds",
	"add_group_admin":         "only adds",
	"add_directory_member":    "only adds",
	"accept_grants":           "only adds",
	"delete_deny_rule":        "only adds",
	"atomic_write":            "each of its writes has an event of its own",
	"accept_time":             "a replica refuses the step again",
	"record_authority_scopes": "each voter records its present file again",
	"report_node_keys":        "each node reports its present files again",
	"migrate_delegations":     "the leader runs the migration again",
	"record_notification":     "the webhook is sent again",
	"set_owner":               "an owner confers no access",
	"update_group":            "changes only a description",
	"set_quota":               "a lower quota ends no access",
}

// samplesByReplayedKind has a write with a removal for each replayed kind that is not of the class REVOCATION.
var samplesByReplayedKind = map[string]string{
	"grant":                  `{subject: "bob" resource: "a" actions: "b" expires_at {seconds: 1900000000} import_options {}}`,
	"add_member":             `{subject: "bob" group: "g0" expires_at {seconds: 1900000000} import_options {}}`,
	"record_import":          `{last_expires_at {seconds: 1900000000}}`,
	"put_action_set":         `{name: "viewer" actions: "get"}`,
	"put_deny_rule":          `{name: "freeze" resource: "**" actions: "*" ttl {seconds: 900000}}`,
	"put_condition":          `{name: "mfa" expression: "context.mfa"}`,
	"put_directory_entry":    `{entry {kind: USER entry_id: "u" name: "dana" target: "dana" revision: 1}}`,
	"delete_directory_entry": `{kind: USER entry_id: "u"}`,
	"set_audit_retention":    `{retention {max_age {seconds: 31536000}}}`,
	"remove_node":            `{name: "c9"}`,
	"put_node":               fmt.Sprintf("{node {%v}}", statetest.NewNode("c9", false, 9)),
	"update_entitlement": `{entitlement {
		entitlement_id: "ENTITLEMENT" name: "docs" resource: "docs/a" actions: "read" requesters {subjects: "alice"}}}`,
}

func TestEveryKindOfWriteIsReplayedOrHasAReason(t *testing.T) {
	for _, kind := range writekind.ListKinds() {
		if write, _ := kind.NewWrite(); writekind.IsRevocation(write) {
			testutil.RequireEqual(t, "repetitions of "+kind.Name, len(collectRevocations(&pb.AuditEvent{Write: write})), 1)
			continue
		}
		sample := samplesByReplayedKind[kind.Name]
		if sample == "" {
			if reasonsByUnreplayedKind[kind.Name] == "" {
				t.Errorf("%s needs a sample that the replay repeats, or a reason why it cannot remove access", kind.Name)
			}
			continue
		}
		var entitlementID string
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			f.ProvisionUser(1).RunWrite("admin", `put_action_set {name: "viewer" actions: ["get", "list"]}`)
			f.RunWrite("admin", `put_condition {name: "mfa" expression: "true"}`)
			entitlementID = f.ApplyWrites("admin", f.NewEntitlement("docs", 0))[0].Entitlement.EntitlementId
		})
		lost.RunWrite("admin", "%s %s", kind.Name, strings.Replace(sample, "ENTITLEMENT", entitlementID, 1))
		acceptDataLoss(own)
		sequence := own.Machine.GetSummary().GetLastAuditSequence()
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, kind.Name+" is replayed", own.Machine.GetSummary().GetLastAuditSequence() > sequence, true)
	}
}

func TestRepeatedImportRevivesNothingAfterAReplay(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) { f.IssueGrant("other", time.Hour) })
	own.ApplyWrites("admin", own.NewImport("dave", time.Hour), own.NewImport("erin", time.Hour))
	lost.AdvanceTime(time.Second)
	for _, subject := range []string{"alice", "dave"} {
		lost.ApplyWrites("admin", lost.NewRevoke(lost.ApplyWrites("admin", lost.NewImport(subject, time.Hour))[0].Grant))
	}
	lost.ApplyWrites("admin", lost.NewImport("carol", time.Hour), lost.NewImport("erin", time.Hour), lost.NewRevokeSubject("bob"))
	recoverHistory(lost, own)
	for subject, isAllowed := range map[string]bool{"alice": false, "bob": false, "carol": true, "dave": false, "erin": true} {
		own.ApplyWrites("admin", own.NewImport(subject, time.Hour))
		testutil.RequireEqual(t, subject+" is allowed", own.DecideCheck(subject, "docs/a").Reason == pb.Reason_ALLOWED, isAllowed)
	}
}

func TestReplayRemovesANodeAndReportsAVoterWithRetiredKeys(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ApplyWrites("admin", lost.NewRemoveNode("c9"), lost.NewPutNode(statetest.NewNode("b1", true, 8)))
	acceptDataLoss(own)
	requireErrorText(t, replayHistory(lost, own), `voter "b1"`)
	testutil.RequireEqual(t, "node count", len(own.Machine.GetSummary().Nodes), 2)
	own.ExpectWriteBy(statetest.RecoveryCaller, own.NewPutNode(statetest.NewNode("b1", true, 9)), statetest.Succeeded)
	own.ExpectWriteBy(statetest.RecoveryCaller, own.NewPutNode(statetest.NewNode("c9", false, 10)), statetest.Succeeded)
	testutil.RequireNoError(t, replayHistory(lost, own))
	testutil.RequireEqual(t, "node count", len(own.Machine.GetSummary().Nodes), 3)
}

func TestReplayRepeatsTheRenamesOfGroups(t *testing.T) {
	const renameFormat = `put_directory_entry {entry {kind: GROUP entry_id: "g%d" target: "g%[1]d" name: %q revision: %d}}`
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) { f.ProvisionUser(3) })
	lost.RunWrite("scim", renameFormat, 0, "temporary", 1)
	lost.RunWrite("scim", renameFormat, 1, "g0", 1)
	lost.RunWrite("scim", renameFormat, 0, "g1", 2)
	lost.RunWrite("scim", renameFormat, 2, "deleted", 1)
	lost.RunWrite("scim", `deprovision {kind: GROUP entry_id: "g2"}`)
	recoverHistory(lost, own)
	request := &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_GROUP}
	page, err := own.NewReader().ListDirectoryEntries(statetest.NewCaller("admin"), request)
	testutil.RequireNoError(t, err)
	if len(page.Entries) != 2 || page.Entries[0].Name != "g1" || page.Entries[1].Name != "g0" {
		t.Errorf("entries = %v, expected the names g1 and g0", page.Entries)
	}
}

func TestRepeatedImportRevivesNothingOfALostGroup(t *testing.T) {
	const rowFormat = `%s expires_at {seconds: 1900000000} import_options {}}`
	for row, removal := range map[string]string{
		`add_member {group: "sre" subject: "alice"`:      `remove_member {group: "sre" subject: "alice"}`,
		`grant {group: "sre" resource: "a" actions: "b"`: `delete_group {group: "sre"}`,
	} {
		lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		lost.RunWrite("admin", `create_group {group: "sre"}`)
		lost.RunWrite("admin", rowFormat, row)
		lost.RunWrite("admin", "%s", removal)
		recoverHistory(lost, own)
		own.RunWrite("admin", `create_group {group: "sre"}`)
		own.ExpectRefusal("admin", apierror.AlreadyImported, rowFormat, row)
		own.ExpectRefusal("admin", apierror.SubjectRevoked, rowFormat, row+" not_before {seconds: 1850000000}")
	}
}

func TestReplayOfALongerExportContinuesTheRenames(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) { f.ProvisionUser(1) })
	acceptDataLoss(own)
	for index, name := range []string{"first", "second", "second"} {
		lost.RunWrite("scim", `put_directory_entry {entry {kind: GROUP entry_id: "g0" target: "g0" name: %q revision: %d}}`, name, index+1)
		testutil.RequireNoError(t, replayHistory(lost, own))
		page, err := stateCluster{own}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_GROUP})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "name", page.Entries[0].Name, name)
	}
}
