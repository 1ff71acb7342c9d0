package accesscontrol_test

import (
	"math/big"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestSerialNumberOfNoCertificateIsRefused(t *testing.T) {
	const revocation = `revoke_certificate {serial_number: %q}`
	f := statetest.NewFixture(t)
	longest := strings.Repeat("7f", 20)
	fingerprint := strings.Repeat("ab", 32)
	number, _ := new(big.Int).SetString(longest, 16)
	for text, advice := range map[string]string{number.String(): "give 0x" + longest, longest + "a": "openssl", fingerprint: "openssl"} {
		statetest.RequireReason(t, state.ValidateWrite(f.ParseWrite(revocation, text)), apierror.InvalidArgument, advice)
	}
	for text, expected := range map[string]string{
		"00" + strings.Repeat(":7F", 20): longest, strings.Repeat("9", 40): strings.Repeat("9", 40), "0x" + fingerprint: fingerprint,
	} {
		statetest.RequireReason(t, state.ValidateWrite(f.ParseWrite(revocation, text)), statetest.Succeeded)
		f.RunWrite("admin", revocation, text)
		testutil.RequireEqual(t, text+" is revoked", f.Machine.GetSummary().Access.IsCertificateRevoked(expected), true)
	}
}

func TestRevokedCertificateIsRefusedInAnySpelling(t *testing.T) {
	for _, spelling := range []string{"abc1", "00ABC1", "AB:C1", "0xabc1"} {
		f := statetest.NewFixture(t)
		f.ExpectWrite("admin", f.NewRevokeCertificate(spelling), statetest.Succeeded)
		f.ReopenMachine(state.Options{})
		caller := statetest.NewCaller("admin")
		caller.CertificateSerial = "abc1"
		result := f.ApplyEntry(f.NewEntry(caller, f.NewRevokeSubject("x"))).Results[0].Writes[0]
		statetest.RequireReason(t, apierror.FromProto(result.Error), apierror.Unauthenticated, "abc1")
	}
	f := statetest.NewFixture(t)
	for _, spelling := range []string{"", "xyz", "-1"} {
		f.ExpectWrite("admin", f.NewRevokeCertificate(spelling), apierror.InvalidArgument, "serial_number")
	}
}
