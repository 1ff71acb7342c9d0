package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"slices"
)

// SignStatement signs statement, which must start with text that no DER structure starts with.
func (a *Authority) SignStatement(statement []byte) ([]byte, error) {
	hash := crypto.SHA256
	if _, isEd25519 := a.Key.Public().(ed25519.PublicKey); isEd25519 {
		hash = 0
	}
	return crypto.SignMessage(a.Key, rand.Reader, statement, hash)
}

// VerifyStatement reports whether signature is the result of SignStatement by one of authorities.
func VerifyStatement(authorities []*x509.Certificate, statement, signature []byte) bool {
	algorithms := map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
		x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519,
	}
	return slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool {
		return authority.CheckSignature(algorithms[authority.PublicKeyAlgorithm], statement, signature) == nil
	})
}
