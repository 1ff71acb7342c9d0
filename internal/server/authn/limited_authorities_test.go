package authn

import (
	"crypto/x509"
	"testing"

	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/state/access"
)

func TestRecordsOfAFileRefuseNoCallerThatItAccepts(t *testing.T) {
	root, intermediate := issueCertificate("root", "root", 2000, 2100), issueCertificate("root", "intermediate", 2000, 2050)
	leaf := issueCertificate("intermediate", "user:a", 2000, 2040)
	var scopes []pki.TrustedAuthority
	for _, subjects := range []pki.Patterns{nil, {"*"}, {"user:*"}, {"partner:*"}} {
		for _, groups := range []pki.Patterns{nil, {"*"}, {"ops"}} {
			scopes = append(scopes, pki.TrustedAuthority{Subjects: subjects, Groups: groups})
		}
	}
	limitedCount := 0
	for _, rootScope := range scopes {
		for _, intermediateScope := range scopes {
			rootScope.Certificate, intermediateScope.Certificate = root, intermediate
			trust, policy := &TrustStore{}, access.NewPolicy()
			trust.authorities.Store(newAuthorities([]pki.TrustedAuthority{rootScope, intermediateScope}, []*x509.Certificate{root}, nil))
			for _, voter := range []string{"a1", "a2", "b1"} {
				policy.SetAuthorityScopes(voter, trust.ListLimitedAuthorities())
			}
			for _, chain := range [][]*x509.Certificate{{leaf}, {leaf, intermediate}} {
				if caller, _, failure := trust.authorities.Load().verifyChain(chain); failure == nil && len(policy.ListScopedVoters()) > 0 {
					limitedCount++
					if failure := policy.AuthenticateByFloor(caller, 0); failure != nil {
						t.Errorf("a chain of %d with the scopes %v: %v", len(chain), trust.ListLimitedAuthorities(), failure)
					}
				}
			}
		}
	}
	if limitedCount == 0 {
		t.Error("no accepted caller had a limited authority")
	}
}
