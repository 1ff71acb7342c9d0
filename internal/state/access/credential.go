package access

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/wire"
)

// A call and a credential that the state has recorded pass the same tests.

// checkCertificate refuses a revoked certificate, and one whose authority is retired or removed.
func checkCertificate(p *Policy, caller *wire.Caller) *apierror.Error {
	if p.IsCertificateRevoked(caller.GetCertificateSerial(), caller.GetIssuerKeyFingerprints()...) {
		return apierror.New(apierror.Unauthenticated, "the certificate of %s with serial number %s is revoked",
			model.Quote(caller.GetSubject()), caller.GetCertificateSerial())
	}
	if p.IsAnyAuthorityRetired(caller.GetIssuerKeyFingerprints()) {
		return newRetiredAuthorityError(caller)
	}
	return checkAuthorityListed(p.removedAuthorities, caller)
}

// checkToken refuses a token that is revoked, or may be.
func checkToken(p *Policy, caller *wire.Caller) *apierror.Error {
	if p.Tokens.isRevoked(caller) {
		return newRevokedTokenError(caller)
	}
	if p.Tokens.precedesTokenCutoff(caller) {
		return newTokenCutoffError(caller)
	}
	return nil
}

// IsCertificateWithdrawn reports whether the cluster would refuse a call with the certificate, the subject
// and the groups of recorded because of that certificate or its authority. It is false for a token.
func IsCertificateWithdrawn(p *Policy, recorded *wire.Caller) bool {
	return checkCertificate(p, recorded) != nil || p.exceedsAuthorityScopes(recorded)
}

// IsCredentialWithdrawn is IsCertificateWithdrawn, and is also true for a token that is revoked and has not expired.
func IsCredentialWithdrawn(p *Policy, recorded *wire.Caller) bool {
	return IsCertificateWithdrawn(p, recorded) || checkToken(p, recorded) != nil
}

// IsAnyAuthorityRemoved reports whether the voters have removed one of keyFingerprints from their CA files.
func IsAnyAuthorityRemoved(p *Policy, keyFingerprints [][]byte) bool {
	return slices.ContainsFunc(keyFingerprints, func(key []byte) bool { return trust.ContainsKey(p.removedAuthorities, key) })
}
