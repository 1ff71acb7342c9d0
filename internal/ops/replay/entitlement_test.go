package replay

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// In the lost history, "second" becomes the entitlement's author by widening it, and then loses the authority to issue it.
func TestReplayIsIncompleteWhileAnEntitlementMayOutliveItsLostAuthor(t *testing.T) {
	const issuerFormat = `add_role {%s role: "issuer" scopes: "docs/**" max_ttl {seconds: 3600}}`
	second := statetest.NewIssuedCaller("second", "partner")
	second.Groups, second.CertificateSerial = []string{"leads"}, "a2"
	for name, endAuthority := range map[string]func(*statetest.Fixture) *pb.Write{
		"nothing":    nil,
		"suspension": func(f *statetest.Fixture) *pb.Write { return f.NewSuspension("second") },
		"removed role": func(f *statetest.Fixture) *pb.Write {
			return f.ParseWrite(`remove_role {group: "leads" role: "issuer"}`)
		},
		"revoked certificate": func(f *statetest.Fixture) *pb.Write { return f.NewRevokeCertificate("00:A2") },
		"retired authority":   func(f *statetest.Fixture) *pb.Write { return f.NewRetireAuthority("partner") },
	} {
		t.Run(name, func(t *testing.T) {
			var entitlement *pb.Entitlement
			lost, own := newForkedHistories(t, migration.Format4, func(f *statetest.Fixture) {
				f.RunWrite("admin", issuerFormat, `subject: "first"`)
				f.RunWrite("admin", issuerFormat, `group: "leads"`)
				entitlement = f.RunWrite("first",
					`create_entitlement {entitlement {name: "docs" requesters {subjects: "bob"} resource: "docs/**" actions: "read"}}`).Entitlement
			})
			widening := lost.NewUpdate(entitlement, func(e *pb.Entitlement) { e.Requesters.Subjects = []string{"bob", "carol"} })
			lost.ExpectWriteBy(second, widening, statetest.Succeeded)
			lost.ApplyWrites("admin", lost.NewSuspension("other"), lost.NewRevokeCertificate("a3"))
			acceptDataLoss(own)
			if endAuthority != nil {
				lost.ExpectWrite("admin", endAuthority(lost), statetest.Succeeded)
				lost.ExpectWrite("bob", lost.NewRequest("docs"), apierror.FailedPrecondition)
				requireErrorText(t, replayHistory(lost, own), `entitlement "docs" may have stopped granting`)
				own.ExpectWriteBy(statetest.RecoveryCaller, own.NewRevokeEntitlement("docs"), statetest.Succeeded)
			}
			testutil.RequireNoError(t, replayHistory(lost, own))
		})
	}
}
