package authn

import (
	"crypto/tls"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func TestListedKeysHaveTheLatestExpiryOfEachAuthority(t *testing.T) {
	var trusted []pki.TrustedAuthority
	for _, year := range []int{2030, 2060, 2040} {
		trusted = append(trusted, pki.TrustedAuthority{Certificate: issueCertificate("root", "root", 2000, year), Subjects: pki.Patterns{"*"}})
	}
	var store TrustStore
	store.authorities.Store(newAuthorities(trusted, nil, nil))
	store.certificate.Store(&tls.Certificate{Leaf: issueCertificate("root", "server", 2000, 2030)})
	keys := store.ListKeys()
	testutil.RequireEqual(t, "the expiry count", len(keys.AuthorityExpiries), 1)
	testutil.RequireEqual(t, "the expiry", keys.AuthorityExpiries[0].Seconds, getYearStart(2060).Unix())
}
