package backup

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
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
