package accesscontrol_test

import (
	"encoding/hex"
	"testing"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRevocationWithAnIssuerSparesTheSameSerialNumberOfAnother(t *testing.T) {
	f := statetest.NewFixture(t)
	east, west := statetest.NewIssuedCaller("admin", "east"), statetest.NewIssuedCaller("admin", "west")
	revocation := f.NewRevokeCertificate(east.CertificateSerial)
	revocation.GetRevokeCertificate().IssuerKeyFingerprint = "east"
	f.ExpectWriteBy(west, revocation, apierror.InvalidArgument, "issuer_key_fingerprint")
	revocation.GetRevokeCertificate().IssuerKeyFingerprint = hex.EncodeToString(east.IssuerKeyFingerprints[0])
	f.ExpectWriteBy(west, revocation, statetest.Succeeded)
	f.ReopenMachine(state.Options{})
	f.ExpectWriteBy(west, f.NewAddRole("alice", "auditor"), statetest.Succeeded)
	f.ExpectWriteBy(east, f.NewRevokeSubject("alice"), apierror.Unauthenticated, "is revoked")

	earlierSummary := statetest.NewFormat1Fixture(t).Machine.GetSummary()
	statetest.RequireReason(t, state.CheckFormat(earlierSummary, revocation), apierror.FailedPrecondition, "format 4")
}
