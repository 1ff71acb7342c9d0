package authn

import (
	"bytes"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/pki"
)

// ListLimitedAuthorities returns a scope for each key that lines of the CA file limit.
// It includes every caller that this file accepts from a chain with that key, in any position.
func (t *TrustStore) ListLimitedAuthorities() []*pb.AuthorityScope {
	const anyName = "*"
	current := t.authorities.Load()
	var scopes []*pb.AuthorityScope
	for _, authority := range current.trusted {
		declared, hasLines := current.declaredScopes[string(authority.Certificate.RawSubjectPublicKeyInfo)]
		if !hasLines {
			continue
		}
		fingerprint := pki.GetKeyFingerprint(authority.Certificate)
		index := slices.IndexFunc(scopes, func(scope *pb.AuthorityScope) bool { return bytes.Equal(scope.KeyFingerprint, fingerprint) })
		if index < 0 {
			index, scopes = len(scopes), append(scopes, &pb.AuthorityScope{KeyFingerprint: fingerprint})
		}
		// Without a subject line, an intermediate authority limits no subject.
		if len(declared.Subjects) == 0 {
			authority.Subjects = pki.Patterns{anyName}
		}
		scopes[index].SubjectPatterns = append(scopes[index].SubjectPatterns, authority.Subjects...)
		scopes[index].GroupPatterns = append(scopes[index].GroupPatterns, authority.Groups...)
	}
	return slices.DeleteFunc(scopes, func(scope *pb.AuthorityScope) bool {
		return slices.Contains(scope.SubjectPatterns, anyName) && slices.Contains(scope.GroupPatterns, anyName)
	})
}
