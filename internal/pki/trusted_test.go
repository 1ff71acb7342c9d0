package pki

import (
	"crypto/x509"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestCAFileKeepsItsLinesAndRefusesInvalidOnes(t *testing.T) {
	authority, err := NewAuthority("test")
	testutil.RequireNoError(t, err)
	certificate := string(EncodeCertificates(authority.Certificate))
	expected := certificate + "grantd-subject: partner:*\ngrantd-group: Site Reliability\n" + certificate
	saved := "\ufeff" + certificate + "# partner\n Grantd-Subject :partner:* \n\ngrantd-group: Site Reliability\n" + certificate
	parsed, err := ParseAuthorities([]byte(strings.ReplaceAll(saved, "\n", "\r\n")))
	if encoded := string(EncodeAuthorities(parsed...)); err != nil || encoded != expected {
		t.Errorf("got the error %v and\n%s\nexpected\n%s", err, encoded, expected)
	}
	if !x509.NewCertPool().AppendCertsFromPEM([]byte("grantd-subject: *\n" + certificate)) {
		t.Error("crypto/x509 does not read a certificate that has lines")
	}
	for name, content := range map[string]string{
		"misspelled name":     "grantd-subjects: a\n" + certificate,
		"empty pattern":       "grantd-subject:\n" + certificate,
		"inner wildcard":      "grantd-subject: a*b\n" + certificate,
		"no certificate":      certificate + "grantd-subject: a\n",
		"damaged certificate": "grantd-subject: *\n" + certificate[:100] + "\n" + certificate,
	} {
		if _, err := ParseAuthorities([]byte(content)); err == nil {
			t.Errorf("%s: the file is accepted", name)
		}
	}
}
