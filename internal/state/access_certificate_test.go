package state

import (
	"math/big"
	"strings"
	"testing"

	"polaris.example/grantd/internal/model/apierror"
)

func TestSerialNumberOfNoCertificateIsRefused(t *testing.T) {
	const revocation = `revoke_certificate {serial_number: %q}`
	f, longest, fingerprint := newFixture(t), strings.Repeat("7f", 20), strings.Repeat("ab", 32)
	number, _ := new(big.Int).SetString(longest, 16)
	for text, advice := range map[string]string{number.String(): "give 0x" + longest, longest + "a": "openssl", fingerprint: "openssl"} {
		requireReason(t, ValidateWrite(f.parseWrite(revocation, text)), apierror.InvalidArgument, advice)
	}
	for text, expected := range map[string]string{
		"00" + strings.Repeat(":7F", 20): longest, strings.Repeat("9", 40): strings.Repeat("9", 40), "0x" + fingerprint: fingerprint,
	} {
		requireReason(t, ValidateWrite(f.parseWrite(revocation, text)), succeeded)
		f.runWrite("admin", revocation, text)
		requireEqual(t, text+" is revoked", f.machine.GetSummary().Access.IsCertificateRevoked(expected), true)
	}
}
