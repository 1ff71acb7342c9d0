package replay

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestReplaySendsNoFieldOfFormat4ToAnEarlierFormat(t *testing.T) {
	lost, own := newForkedHistories(t, tables.Format3, func(f *statetest.Fixture) { f.ProvisionUser(1) })
	lost.RaiseFormat(tables.Format4)
	lost.RunWrite("admin", `revoke_certificate {serial_number: "abcd" issuer_key_fingerprint: "%064x"}`, 1)
	lost.RunWrite("scim", `remove_directory_member {group_id: "g0" member_kind: USER member_id: "u" read_index: 1}`)
	recoverHistory(lost, own)
	testutil.RequireEqual(t, "the certificate is revoked", own.Machine.GetSummary().Access.IsCertificateRevoked("abcd"), true)
	testutil.RequireEqual(t, "assignment count", len(own.OpenTables().GetAssignments("u").Groups), 0)
}

// newDowngradedImport returns a recovered cluster of format 3 that has lost an import, and the revocations of bob's row and of carol.
func newDowngradedImport(t *testing.T) (lost, own *statetest.Fixture) {
	lost, own = newForkedHistories(t, tables.Format3, grantToAlice)
	imported := lost.ExpectWrite("admin", lost.NewImport("bob", time.Hour), statetest.Succeeded).Grant
	lost.ApplyWrites("admin", lost.NewRevoke(imported), lost.NewRevokeSubject("carol"))
	lost.ApplyWrites("admin", lost.NewImport("expired", time.Minute), lost.NewRevokeSubject("expired"))
	acceptDataLoss(own)
	return lost, own
}

func TestReplayInFormat3KeepsAnImportFromRevivingRows(t *testing.T) {
	lost, own := newDowngradedImport(t)
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.AcceptGrantsAsRecovery()
	own.ExpectWrite("admin", own.NewAddRole(statetest.RecoveryCaller.Subject, "admin"), statetest.Succeeded)
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.ExpectWrite("admin", own.NewImport("bob", time.Hour), apierror.AlreadyImported)
	own.ExpectWrite("admin", own.NewImport("carol", time.Hour), apierror.SubjectRevoked)
	own.ExpectWrite("admin", own.NewImport("dana", time.Hour), statetest.Succeeded)
	own.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
}

func TestReplayInFormat3CreatesNoRowAfterTheQuarantine(t *testing.T) {
	lost, own := newDowngradedImport(t)
	own.AcceptGrantsAsRecovery()
	own.ExpectWrite("admin", own.NewAddRole(statetest.RecoveryCaller.Subject, "admin"), statetest.Succeeded)
	requireErrorText(t, replayHistory(lost, own), "a repeated import")
	own.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
}
