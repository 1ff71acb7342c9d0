package storage_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

// The log entries and audit records that the histories of formats 2 to 4 add together.
const (
	format4EntryCount  = format3EntryCount + 50
	format4RecordCount = format3RecordCount + 57
)

const frozenNamedUserFormat = `put_directory_entry {entry {kind: USER entry_id: %q name: %[1]q target: %[1]q
	external_id: %q active: %t revision: %d}}`

var (
	frozenIssuer  = []byte(strings.Repeat("i", 32))
	frozenTokenID = model.NewTokenID(frozenTime.Add(time.Hour), []byte("payload"))
	// frozenImportEnd is the text of the expiry of every imported row.
	frozenImportEnd = fmt.Sprintf("{seconds: %d}", frozenTime.Add(2*time.Hour).ToTime().Unix())
)

// writeFormat4History raises the cluster format to 4, and runs the writes that need it.
func writeFormat4History(t *testing.T, disk *storage.Disk) {
	raiseFrozenFormat(t, disk, migration.Format4)
	writeFrozenCredentials(t, disk)
	writeFrozenImports(t, disk)
	writeFrozenDelegations(t, disk)
	writeFrozenOffboardings(t, disk)
	writeFrozenApprovals(t, disk)
	writeFrozenBatchWithoutAClock(t, disk)
}

func verifyFormat4State(t *testing.T, disk *storage.Disk) {
	verifyFormat3State(t, disk)
	verifyFrozenCredentials(t, disk)
	verifyFrozenImports(t, disk)
	verifyFrozenDelegations(t, disk)
	verifyFrozenOffboardings(t, disk)
	verifyFrozenApprovals(t, disk)
	expectFrozenChecks(t, disk, map[string]pb.Reason{"batched": pb.Reason_REVOKED})
}

func TestFrozenFixtureHasEachKeyThatFormat4Adds(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS("testdata/format-4")))
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	store, err := volume.Open("state-00000002", kv.ProfileState)
	testutil.RequireNoError(t, err)
	defer store.Close()
	missingPrefixes := []string{"C", "De", "Dh", "Dsreused\x00", "K", "T", "Ureused", "Uinactive\x00", "V", "cabc@", "i", "j", "md", "mi"}
	testutil.RequireNoError(t, store.Scan(nil, nil, func(key, _ []byte) bool {
		missingPrefixes = slices.DeleteFunc(missingPrefixes, func(prefix string) bool { return strings.HasPrefix(string(key), prefix) })
		return true
	}))
	testutil.RequireEqual(t, "missing key prefixes", fmt.Sprintf("%q", missingPrefixes), "[]")
}

func parseFrozenWrite(t *testing.T, format string, arguments ...any) *pb.Write {
	write := &pb.Write{}
	testutil.RequireNoError(t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), write))
	return write
}

// expectFrozenRefusal runs a write of the admin whose operation ID fills the first verb of format.
func expectFrozenRefusal(t *testing.T, disk *storage.Disk, expectedReason, format string, arguments ...any) {
	t.Helper()
	index := disk.GetMetadata().Commit + 1
	write := parseFrozenWrite(t, format, append([]any{newFrozenOperationID(5000 + int(index))}, arguments...)...)
	result := applyFrozenEntry(t, disk, newFrozenEntry(index, "admin", write))[0]
	testutil.RequireEqual(t, fmt.Sprint("reason of ", write), result.GetError().GetReason(), expectedReason)
}

func writeFrozenCredentials(t *testing.T, disk *storage.Disk) {
	runWrite := newFrozenWriter(t, disk, 4000)
	runWrite("admin", `record_authority_scopes {node: "a1" scopes {key_fingerprint: %q subject_patterns: "a*" group_patterns: "b*"}}`,
		frozenIssuer)
	runWrite("admin", `revoke_token {token_id: %q}`, frozenTokenID)
	runWrite("admin", `revoke_certificate {serial_number: "abc" issuer_key_fingerprint: %q}`, hex.EncodeToString(frozenIssuer))
	runWrite("admin", `put_node {expected_node {} node {name: "r1" site: "a" peer_address: "r1:7402" grpc_address: "r1:7400"
		peer_keys: %q witness_keys: %q}}`, strings.Repeat("p", 32), strings.Repeat("w", 32))
}

func verifyFrozenCredentials(t *testing.T, disk *storage.Disk) {
	summary := disk.GetMachine().GetSummary()
	scope := summary.Access.GetAuthorityScopes("a1")[0]
	testutil.RequireEqual(t, "scope", fmt.Sprint(scope.SubjectPatterns, scope.GroupPatterns), "[a*] [b*]")
	testutil.RequireEqual(t, "token is revoked", summary.Access.Tokens.IsTokenRevoked(frozenTokenID), true)
	testutil.RequireEqual(t, "certificate of the issuer is revoked", summary.Access.IsCertificateRevoked("abc", frozenIssuer), true)
	testutil.RequireEqual(t, "certificate of another issuer is revoked", summary.Access.IsCertificateRevoked("abc", frozenAuthority), false)
	testutil.RequireEqual(t, "added node", summary.Nodes[1].Name, "r1")
}

// writeFrozenImports uses every field of RecordImport.
func writeFrozenImports(t *testing.T, disk *storage.Disk) {
	runWrite := newFrozenWriter(t, disk, 4100)
	runWrite("admin", `create_group {group: "imports"}`)
	runWrite("admin", `record_import {last_expires_at %s revoked_subject: "blocked" deleted_group: "lost"
		removed_member {group: "imports" subject: "removed"}
		grant_id: %q revoked_grant {subject: "row" resource: "db/orders" actions: "read" expires_at %[1]s}}`, frozenImportEnd, frozenAliceGrantID)
	runWrite("admin", `record_import {last_expires_at %s grant_id: %q revoked_membership {group: "imports" subject: "row" expires_at %[1]s}}`,
		frozenImportEnd, "m"+frozenAliceGrantID[1:])
}

func verifyFrozenImports(t *testing.T, disk *storage.Disk) {
	const (
		grantFormat  = `grant {operation_id: %q %s resource: "db/orders" actions: "read" expires_at %s import_options {}}`
		memberFormat = `add_member {operation_id: %q group: "imports" subject: %q expires_at %s import_options {}}`
	)
	expectFrozenRefusal(t, disk, apierror.AlreadyImported, grantFormat, `subject: "row"`, frozenImportEnd)
	expectFrozenRefusal(t, disk, apierror.SubjectRevoked, grantFormat, `subject: "blocked"`, frozenImportEnd)
	expectFrozenRefusal(t, disk, apierror.AlreadyImported, memberFormat, "row", frozenImportEnd)
	expectFrozenRefusal(t, disk, apierror.SubjectRevoked, memberFormat, "removed", frozenImportEnd)
}

// writeFrozenDelegations leaves a delegation that names an action set, and one that has lost an action which returned to its set.
func writeFrozenDelegations(t *testing.T, disk *storage.Disk) {
	runWrite := newFrozenWriter(t, disk, 4200)
	rootID := runWrite("admin", `grant {subject: "owner" resource: "*/orders" actions: ["read", "write", "list"]
		ttl {seconds: 3600} delegation_depth: 1}`).Grant.GrantId
	for _, name := range []string{"kept", "regained"} {
		runWrite("admin", `put_action_set {name: %q actions: ["read", "write"]}`, name)
		runWrite("owner", `delegate {parent_grant_id: %q subject: "%s-delegate" resource: "db/orders" actions: "list" action_sets: %[2]q}`,
			rootID, name)
	}
	runWrite("admin", `remove_actions {name: "regained" actions: "read"}`)
	runWrite("admin", `put_action_set {name: "regained" actions: ["read", "write"]}`)
}

func verifyFrozenDelegations(t *testing.T, disk *storage.Disk) {
	expectFrozenChecks(t, disk, map[string]pb.Reason{"kept-delegate": pb.Reason_ALLOWED, "regained-delegate": pb.Reason_NO_GRANT})
	newFrozenWriter(t, disk, 4250)("admin", `remove_actions {name: "kept" actions: "read"}`)
	expectFrozenChecks(t, disk, map[string]pb.Reason{"kept-delegate": pb.Reason_NO_GRANT})
}

// writeFrozenOffboardings stores each kind of key that format 4 adds to the directory.
func writeFrozenOffboardings(t *testing.T, disk *storage.Disk) {
	const (
		groupFormat  = `put_directory_entry {replaces_members: true entry {kind: GROUP entry_id: %q name: %[1]q target: %[1]q revision: %d}}`
		memberFormat = `add_directory_member {group_id: %q member_kind: USER member_id: %q}`
	)
	runWrite := newFrozenWriter(t, disk, 4300)
	runFrozenWrite(t, disk, "admin", newFrozenGrant(4300, "Erin"))
	runWrite("scim", frozenNamedUserFormat, "erin", "shared", true, 0)
	runWrite("scim", frozenNamedUserFormat, "inactive", "shared", true, 0)
	runWrite("scim", `deprovision {kind: USER entry_id: "inactive" keep_entry: true}`)
	runWrite("scim", frozenNamedUserFormat, "reused", "leaver-id", false, 0)
	runWrite("scim", frozenNamedUserFormat, "reused", "hire-id", true, 1)
	runWrite("scim", `put_directory_entry {entry {kind: USER entry_id: "reused" name: "hire" target: "hire" active: true revision: 2}}`)
	runWrite("scim", frozenNamedUserFormat, "cleared", "cleared-id", true, 0)
	runWrite("scim", frozenNamedUserFormat, "cleared", "", true, 1)
	runWrite("scim", frozenNamedUserFormat, "deleted", "deleted-id", true, 0)
	runWrite("scim", `deprovision {kind: USER entry_id: "deleted"}`)
	for _, group := range []string{"replaced", "purged"} {
		runWrite("scim", groupFormat, group, 0)
		runWrite("scim", memberFormat, group, "inactive")
	}
	runWrite("scim", groupFormat, "replaced", 1)
	runWrite("scim", `deprovision {kind: GROUP entry_id: "purged"}`)
}

func verifyFrozenOffboardings(t *testing.T, disk *storage.Disk) {
	policy := disk.GetMachine().GetSummary().Access
	testutil.RequireEqual(t, "another spelling is suspended", policy.IsSuspendedInAnyCase("INACTIVE"), true)
	reuse := policy.GetReuse("REUSED")
	testutil.RequireEqual(t, "reuse refuses by issue time", reuse.RefusesByIssueTime, true)
	testutil.RequireEqual(t, "digest of the new user", reuse.UserIDDigest, string(model.HashUserID("hire-id")))
	for _, format := range []string{
		`put_directory_entry {operation_id: %q read_index: 1 entry {kind: USER entry_id: "new" name: "deleted" target: "deleted"}}`,
		`put_directory_entry {operation_id: %q read_index: 1
			entry {kind: USER entry_id: "inactive" name: "inactive" target: "inactive" active: true revision: 2}}`,
		`add_directory_member {operation_id: %q read_index: 1 group_id: "replaced" member_kind: USER member_id: "erin"}`,
	} {
		expectFrozenRefusal(t, disk, apierror.FailedPrecondition, format)
	}

	runWrite := newFrozenWriter(t, disk, 4350)
	runWrite("scim", frozenNamedUserFormat, "inactive", "shared", true, 2)
	if disk.GetMachine().GetSummary().HasRule(migration.ReactivationsAwaitConfirmation) {
		runWrite("admin", `confirm_person {subject: "inactive" identity: RETURNING}`)
	}
	removal := runWrite("scim", `remove_directory_member {group_id: "replaced" member_kind: USER member_id: "inactive"}`).Removal
	testutil.RequireEqual(t, "restored membership count", removal.MembershipCount, 1)
	expectFrozenChecks(t, disk, map[string]pb.Reason{"Erin": pb.Reason_ALLOWED})
	runWrite("scim", `deprovision {kind: USER entry_id: "erin"}`)
	expectFrozenChecks(t, disk, map[string]pb.Reason{"Erin": pb.Reason_REVOKED})
}

// writeFrozenApprovals leaves an elevation that an update has kept through another group, and a request with one of two approvals.
func writeFrozenApprovals(t *testing.T, disk *storage.Disk) {
	const access = `resource: "db/orders" actions: "read" max_ttl {seconds: 600}`
	runWrite := newFrozenWriter(t, disk, 4400)
	requestAccess := func(caller, fields string) string {
		id := runWrite(caller, `request_access {justification: "outage" %s}`, fields).Request.RequestId
		runWrite("admin", `record_notification {request_id: %q}`, id)
		return id
	}
	runWrite("admin", `suspend_subject {subject: "moved"}`)
	runWrite("admin", `reinstate_subject {subject: "moved"}`)
	for _, group := range []string{"first", "second"} {
		runWrite("admin", `create_group {group: %q}`, group)
		runWrite("admin", `add_member {group: %q subject: "moved" not_before {seconds: %d} ttl {seconds: 3600}}`,
			group, frozenTime.ToTime().Unix())
	}
	const movedFormat = `name: "moved" break_glass: true requesters {stored_groups: %q} ` + access
	id := runWrite("admin", `create_entitlement {entitlement {`+movedFormat+`}}`, "first").Entitlement.EntitlementId
	requestAccess("moved", fmt.Sprintf(`earlier_request_id: %q extend: true ttl {seconds: 600}`,
		requestAccess("moved", `entitlement: "moved" ttl {seconds: 60}`)))
	runWrite("admin", `update_entitlement {entitlement {entitlement_id: %q `+movedFormat+`}}`, id, "second")

	runWrite("admin", `create_entitlement {entitlement {name: "reviewed" requesters {groups: "team-leads"} required_approvals: 2
		approvers {subjects: "approver" stored_groups: "first"} %s}}`, access)
	runWrite("moved", `approve_request {request_id: %q}`, requestAccess("team-lead", `entitlement: "reviewed"`))
}

func verifyFrozenApprovals(t *testing.T, disk *storage.Disk) {
	reader, err := disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	response, err := reader.ListRequests(newFrozenCaller("team-lead"), &pb.ListRequestsRequest{})
	testutil.RequireNoError(t, err)
	runWrite := newFrozenWriter(t, disk, 4450)
	runWrite("approver", `approve_request {request_id: %q}`, response.Requests[0].RequestId)
	expectFrozenChecks(t, disk, map[string]pb.Reason{"team-lead": pb.Reason_ALLOWED, "moved": pb.Reason_ALLOWED})
	runWrite("admin", `remove_member {group: "second" subject: "moved"}`)
	expectFrozenChecks(t, disk, map[string]pb.Reason{"moved": pb.Reason_REVOKED})
}

// writeFrozenBatchWithoutAClock defers a purge. Its entry, which stays in the log, has the fields that format 4 adds to a proposal.
func writeFrozenBatchWithoutAClock(t *testing.T, disk *storage.Disk) {
	runFrozenWrite(t, disk, "admin", newFrozenGrant(4500, "batched"))
	caller := newFrozenCaller("admin")
	caller.IssuedUnixNanos, caller.AncestorCount, caller.UserIdDigests = int64(frozenTime), 1, [][]byte{model.HashUserID("admin")}
	caller.TokenId = model.NewTokenID(frozenTime.Add(time.Hour), []byte("admin"))
	revocationID := newFrozenOperationID(4502)
	revocation := parseFrozenWrite(t, `revoke_subject {operation_id: %q subject: "batched"}`, revocationID)
	results := applyFrozenEntry(t, disk, newEntry(disk.GetMetadata().Commit+1, 1, encodeLogEntry(&wire.LogEntry{Proposals: []*wire.Proposal{{
		Caller: caller, Format: uint32(migration.Format4), Writes: []*pb.Write{newFrozenGrant(4501, "batched"), revocation},
		OrderConstraints: []*wire.OrderConstraint{{LaterOperationId: revocationID}},
	}}})))
	testutil.RequireEqual(t, "reason of the revocation", results[1].GetError().GetReason(), "")
}
