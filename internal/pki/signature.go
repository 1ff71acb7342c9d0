package pki

import (
	"crypto/x509"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/signature"
	"polaris.example/grantd/internal/model/trust"
)

// SignStatement is signature.Sign with the authority's key.
func (a *Authority) SignStatement(statement []byte) ([]byte, error) {
	return signature.Sign(a.Key, statement)
}

// VerifyStatement reports whether signed is the result of SignStatement by one of authorities.
func VerifyStatement(authorities []*x509.Certificate, statement, signed []byte) bool {
	return slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool {
		return signature.Verify(authority.PublicKey, statement, signed)
	})
}

// SignRetirement makes clients refuse the authority's server certificates whose keys have keyFingerprints.
func (a *Authority) SignRetirement(keyFingerprints ...[]byte) (retirement *pb.ServerKeyRetirement, err error) {
	retirement = &pb.ServerKeyRetirement{KeyFingerprints: keyFingerprints, AuthorityPublicKey: a.Certificate.RawSubjectPublicKeyInfo}
	retirement.Signature, err = a.SignStatement(trust.FormatRetirementStatement(retirement))
	return retirement, err
}
