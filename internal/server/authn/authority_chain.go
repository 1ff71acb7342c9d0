package authn

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"slices"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/wire"
)

// chainCaller is the caller of one verified chain, and the authority at which that ends.
type chainCaller struct {
	*wire.Caller
	root *x509.Certificate
}

// selectCaller uses the permitted chain that stays valid longest, as when the CA file holds an authority and its renewal.
// The validity includes that of the chains that precede it without a gap.
func (a *authorities) selectCaller(chains [][]*x509.Certificate) (_ *wire.Caller, root *x509.Certificate, failure *apierror.Error) {
	var permitted []chainCaller
	for _, chain := range chains {
		for index, authority := range a.trusted {
			if !authority.Certificate.Equal(chain[len(chain)-1]) {
				continue
			}
			caller, err := newCaller(chain, authority)
			if err == nil {
				err = a.applyIntermediateScopes(caller, chain)
			}
			if err != nil {
				failure = err
				continue
			}
			caller.IssuerKeyFingerprints = append(caller.IssuerKeyFingerprints, a.ancestorKeys[index]...)
			caller.AncestorCount = uint32(len(a.ancestorKeys[index]))
			permitted = append(permitted, chainCaller{caller, authority.Certificate})
		}
	}
	if len(permitted) == 0 {
		return nil, nil, failure
	}
	slices.SortStableFunc(permitted, func(a, b chainCaller) int { return cmp.Compare(b.NotAfterUnixNanos, a.NotAfterUnixNanos) })
	selected := permitted[0]
	for _, earlier := range permitted[1:] {
		// In X.509, the last second is part of the validity.
		if earlier.NotAfterUnixNanos >= max(selected.NotBeforeUnixNanos, 0)-int64(time.Second) {
			selected.NotBeforeUnixNanos = min(selected.NotBeforeUnixNanos, earlier.NotBeforeUnixNanos)
		}
	}
	return selected.Caller, selected.root, nil
}

// applyIntermediateScopes limits caller by the lines of each authority through which chain passes.
// It matches them by key, because the client chooses which certificate of an authority it sends.
func (a *authorities) applyIntermediateScopes(caller *wire.Caller, chain []*x509.Certificate) *apierror.Error {
	for _, certificate := range chain[:len(chain)-1] {
		scope, hasLines := a.declaredScopes[string(certificate.RawSubjectPublicKeyInfo)]
		if !hasLines {
			continue
		}
		if len(scope.Subjects) > 0 && !scope.Subjects.MatchesName(caller.Subject) {
			return newScopeError(certificate, caller)
		}
		caller.Groups = slices.DeleteFunc(caller.Groups, func(group string) bool { return !scope.Groups.MatchesName(group) })
	}
	return nil
}

// collectDeclaredScopes returns the lines of a CA file by public key. It must precede applyDefaultScopes.
func collectDeclaredScopes(trusted []pki.TrustedAuthority) map[string]pki.TrustedAuthority {
	scopes := map[string]pki.TrustedAuthority{}
	for _, authority := range trusted {
		if key := string(authority.Certificate.RawSubjectPublicKeyInfo); len(authority.Subjects)+len(authority.Groups) > 0 {
			scopes[key] = pki.TrustedAuthority{
				Subjects: slices.Concat(scopes[key].Subjects, authority.Subjects), Groups: slices.Concat(scopes[key].Groups, authority.Groups),
			}
		}
	}
	return scopes
}

// listAncestorKeys returns the key fingerprints of the candidates that are above certificate.
// A verified chain ends at the first trusted certificate, but the retirement of one above that applies too.
func listAncestorKeys(certificate *x509.Certificate, candidates []*x509.Certificate) (fingerprints [][]byte) {
	for lineage, position := []*x509.Certificate{certificate}, 0; position < len(lineage); position++ {
		if pki.HasRootKey(lineage[position], candidates) {
			continue
		}
		for _, candidate := range candidates {
			hasSameKey := func(known *x509.Certificate) bool {
				return bytes.Equal(known.RawSubjectPublicKeyInfo, candidate.RawSubjectPublicKeyInfo)
			}
			if child := lineage[position]; bytes.Equal(child.RawIssuer, candidate.RawSubject) &&
				!slices.ContainsFunc(lineage, hasSameKey) && child.CheckSignatureFrom(candidate) == nil {
				lineage, fingerprints = append(lineage, candidate), append(fingerprints, pki.GetKeyFingerprint(candidate))
			}
		}
	}
	return fingerprints
}
