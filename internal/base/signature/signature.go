// Package signature signs statements with the key of a certificate authority.
package signature

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
)

func selectAlgorithm(key crypto.PublicKey) (x509.SignatureAlgorithm, crypto.Hash) {
	switch key.(type) {
	case *ecdsa.PublicKey:
		return x509.ECDSAWithSHA256, crypto.SHA256
	case *rsa.PublicKey:
		return x509.SHA256WithRSA, crypto.SHA256
	case ed25519.PublicKey:
		return x509.PureEd25519, 0
	default:
		return x509.UnknownSignatureAlgorithm, 0
	}
}

// Sign signs statement, which must start with text that no DER structure starts with, so that it is no certificate.
func Sign(key crypto.Signer, statement []byte) ([]byte, error) {
	_, hash := selectAlgorithm(key.Public())
	return crypto.SignMessage(key, rand.Reader, statement, hash)
}

// Verify reports whether signature is the result of Sign with the private key of key.
func Verify(key crypto.PublicKey, statement, signature []byte) bool {
	algorithm, _ := selectAlgorithm(key)
	return (&x509.Certificate{PublicKey: key}).CheckSignature(algorithm, statement, signature) == nil
}
