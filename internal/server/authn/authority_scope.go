package authn

import (
	"crypto/x509"
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/wire"
)

// applyDefaultScopes completes the authorities for which the CA file names no subjects. The issuer
// of serverChain can already impersonate the replica, so it is the cluster's own. Any other names nobody.
func applyDefaultScopes(trusted []pki.TrustedAuthority, serverChain []*x509.Certificate) {
	for index := range trusted {
		switch authority := &trusted[index]; {
		case len(authority.Subjects) > 0:
		case getTrustDomain(authority.Certificate) != nil:
			authority.Subjects = getTrustDomain(authority.Certificate)
		case len(trusted) == 1 || isIssuerOf(authority.Certificate, serverChain):
			authority.ApplyOwnDefaults()
		}
	}
}

func isIssuerOf(authority *x509.Certificate, chain []*x509.Certificate) bool {
	return slices.ContainsFunc(chain, func(certificate *x509.Certificate) bool { return certificate.CheckSignatureFrom(authority) == nil })
}

// getTrustDomain returns the SPIFFE IDs that issuer may name, or nil if it has no SPIFFE ID itself.
func getTrustDomain(issuer *x509.Certificate) (subjects pki.Patterns) {
	for _, uri := range issuer.URIs {
		if uri.Scheme == "spiffe" {
			subjects = append(subjects, "spiffe://"+uri.Host+"/*")
		}
	}
	return subjects
}

// newCaller returns the caller of a verified chain that ends at authority.
func newCaller(chain []*x509.Certificate, authority pki.TrustedAuthority) (*wire.Caller, *apierror.Error) {
	leaf := chain[0]
	caller := &wire.Caller{Subject: leaf.Subject.CommonName, CertificateSerial: leaf.SerialNumber.Text(16)}
	if len(leaf.URIs) == 1 && leaf.URIs[0].Scheme == "spiffe" {
		caller.Subject = leaf.URIs[0].String()
	}
	if err := model.ValidateSubject("client certificate subject", caller.Subject); err != nil {
		return nil, apierror.New(apierror.Unauthenticated, "%s", err.Message)
	}
	notBefore, notAfter := model.NewTime(leaf.NotBefore), model.NewTime(leaf.NotAfter)
	// A leaf that is in the CA file is its own issuer.
	for _, issuer := range chain[min(1, len(chain)-1):] {
		notBefore, notAfter = max(notBefore, model.NewTime(issuer.NotBefore)), min(notAfter, model.NewTime(issuer.NotAfter))
		caller.IssuerKeyFingerprints = append(caller.IssuerKeyFingerprints, pki.GetKeyFingerprint(issuer))
		if trustDomain := getTrustDomain(issuer); trustDomain != nil {
			if !trustDomain.MatchesName(caller.Subject) {
				return nil, apierror.New(apierror.Unauthenticated, "%s is outside the trust domain of its issuer",
					model.Quote(caller.Subject))
			}
			// An SVID asserts only its SPIFFE ID. SPIRE gives every workload the Organization "SPIRE".
			authority.Groups = nil
		}
	}
	caller.NotBeforeUnixNanos, caller.NotAfterUnixNanos = int64(notBefore), int64(notAfter)
	if leafNotBefore := model.NewTime(leaf.NotBefore); leafNotBefore < notBefore {
		caller.LeafNotBeforeUnixNanos = new(int64(leafNotBefore))
	}
	if !strings.HasPrefix(leaf.Issuer.CommonName, pki.AuthorityNamePrefix) {
		caller.IssuedUnixNanos = int64(model.NewTime(leaf.NotBefore))
	}
	if !authority.Subjects.MatchesName(caller.Subject) {
		return nil, newScopeError(authority.Certificate, caller)
	}
	// As in Kubernetes, an Organization of the certificate's subject is a group.
	for _, group := range leaf.Subject.Organization {
		if !authority.Groups.MatchesName(group) {
			continue
		}
		if err := model.ValidateSubject("client certificate organization", group); err != nil {
			return nil, apierror.New(apierror.Unauthenticated, "%s", err.Message)
		}
		caller.Groups = append(caller.Groups, group)
	}
	return caller, nil
}

func newScopeError(authority *x509.Certificate, caller *wire.Caller) *apierror.Error {
	return apierror.New(apierror.Unauthenticated, "the authority %q may not name %s: no grantd-subject line in ca_file permits it",
		authority.Subject, model.Quote(caller.Subject))
}
