package replay

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// In these tests, the backup and the export have an earlier format, and acceptDataLoss raises it as a cold start does.

func TestReplayOfFormat2RepeatsTheRenameOfAUser(t *testing.T) {
	lost, own := newForkedHistories(t, migration.Format2, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "former", "id", true, 0))
	})
	runAdminWrites(lost, formatNamedUserWrite("u", "present", "id", true, 1))
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	testutil.RequireEqual(t, "user names", describeEntryNames(t, own, pb.DirectoryEntry_USER), "present")
}

func TestOffboardingAfterAReplayOfFormat3FindsNewAndRenamedUsers(t *testing.T) {
	lost, own := newForkedHistories(t, migration.Format3, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "dana", "dana", true, 0))
	})
	runAdminWrites(lost, formatNamedUserWrite("u", "erin", "erin", true, 1), formatNamedUserWrite("v", "fay", "fay", true, 0))
	recoverHistory(lost, own)
	for entryID, subject := range map[string]string{"u": "erin", "v": "fay"} {
		own.RunWrite("admin", `deprovision {kind: USER entry_id: %q}`, entryID)
		testutil.RequireEqual(t, subject+" is suspended", own.Machine.GetSummary().Access.IsSuspended(subject), true)
	}
}

func TestReplayRepeatsWritesThatFollowedALostUpgrade(t *testing.T) {
	lost, own := newForkedHistories(t, migration.Format3, func(f *statetest.Fixture) { f.ProvisionUser(1) })
	lost.RaiseFormat(migration.Format4)
	caller := statetest.NewIssuedCaller("bob", "partner")
	lost.RunWrite("admin", `revoke_certificate {serial_number: "abcd" issuer_key_fingerprint: "%x"}`, caller.IssuerKeyFingerprints[0])
	lost.RunWrite("scim", `remove_directory_member {group_id: "g0" member_kind: USER member_id: "u" read_index: 1}`)
	recoverHistory(lost, own)
	isRevoked := own.Machine.GetSummary().Access.IsCertificateRevoked("abcd", caller.IssuerKeyFingerprints...)
	testutil.RequireEqual(t, "the certificate is revoked", isRevoked, true)
	testutil.RequireEqual(t, "assignment count", len(own.OpenTables().GetAssignments("u").Groups), 0)
}

func TestReplayOfFormat3KeepsAnImportFromRevivingRows(t *testing.T) {
	lost, own := newForkedHistories(t, migration.Format3, grantToAlice)
	imported := lost.ExpectWrite("admin", lost.NewImport("bob", time.Hour), statetest.Succeeded).Grant
	lost.ApplyWrites("admin", lost.NewRevoke(imported), lost.NewRevokeSubject("carol"))
	lost.ApplyWrites("admin", lost.NewImport("expired", time.Minute), lost.NewRevokeSubject("expired"))
	recoverHistory(lost, own)
	own.ExpectWrite("admin", own.NewAddRole(statetest.RecoveryCaller.Subject, "admin"), statetest.Succeeded)
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.ExpectWrite("admin", own.NewImport("bob", time.Hour), apierror.AlreadyImported)
	own.ExpectWrite("admin", own.NewImport("carol", time.Hour), apierror.SubjectRevoked)
	own.ExpectWrite("admin", own.NewImport("dana", time.Hour), statetest.Succeeded)
	own.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
}
