package trust

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/signature"
)

// CheckServerKey returns an error if one of retirements, which need not be verified, retires the key of the server certificate leaf.
func CheckServerKey(leaf *x509.Certificate, retirements []*pb.ServerKeyRetirement) error {
	fingerprint := sha256.Sum256(leaf.RawSubjectPublicKeyInfo)
	for _, retirement := range retirements {
		if isRetiredBy(leaf, fingerprint[:], retirement) {
			return fmt.Errorf("the server key %.8x is retired: its machine, its certificate or its authority was replaced", fingerprint)
		}
	}
	return nil
}

// isRetiredBy reports whether the issuer of leaf has signed retirement, and has listed keyFingerprint or its own key.
func isRetiredBy(leaf *x509.Certificate, keyFingerprint []byte, retirement *pb.ServerKeyRetirement) bool {
	keys, authorityFingerprint := retirement.GetKeyFingerprints(), sha256.Sum256(retirement.GetAuthorityPublicKey())
	if !ContainsKey(keys, keyFingerprint) && !ContainsKey(keys, authorityFingerprint[:]) {
		return false
	}
	publicKey, err := x509.ParsePKIXPublicKey(retirement.GetAuthorityPublicKey())
	authority := x509.Certificate{PublicKey: publicKey}
	return err == nil && authority.CheckSignature(leaf.SignatureAlgorithm, leaf.RawTBSCertificate, leaf.Signature) == nil &&
		signature.Verify(publicKey, FormatRetirementStatement(retirement), retirement.GetSignature())
}
