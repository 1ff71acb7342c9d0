package trust

import (
	"cmp"
	"crypto/sha256"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// maxSignerCount admits the issuing and the previous authority during a rotation.
	maxSignerCount = 2
	// maxSignatureBytes admits the public key or the signature of RSA with 8,192 bits.
	maxSignatureBytes = 1100
)

func validateFingerprints(field string, fingerprints [][]byte, maxCount int) *apierror.Error {
	if len(fingerprints) > maxCount {
		return apierror.NewInvalid(field, "has %d fingerprints, expected at most %d", len(fingerprints), maxCount)
	}
	for _, fingerprint := range fingerprints {
		if len(fingerprint) != sha256.Size {
			return apierror.NewInvalid(field, "a fingerprint has %d bytes, expected %d", len(fingerprint), sha256.Size)
		}
	}
	return nil
}

// ValidateReport checks the keys of report.
func ValidateReport(report *pb.ReportNodeKeysRequest) *apierror.Error {
	if count := len(report.GetAuthorityExpiries()); count != 0 && count != len(report.AuthorityKeys) {
		return apierror.NewInvalid("authority_expiries", "has %d elements, expected 0 or %d", count, len(report.AuthorityKeys))
	}
	return cmp.Or(
		validateFingerprints("server_key", [][]byte{report.GetServerKey()}, 1),
		validateFingerprints("authority_keys", report.GetAuthorityKeys(), MaxReportedAuthorityCount),
	)
}

// ValidateServerKeyChange checks the sizes in change, which may be nil. Clients verify its signatures.
func ValidateServerKeyChange(change *pb.ServerKeyChange) (failure *apierror.Error) {
	const field = "server_keys.retirements"
	if key := change.GetAddedKey(); len(key) > 0 {
		failure = validateFingerprints("server_keys.added_key", [][]byte{key}, 1)
	}
	if count := len(change.GetRetirements()); count > maxSignerCount {
		return apierror.NewInvalid(field, "has %d elements, expected at most %d", count, maxSignerCount)
	}
	for _, retirement := range change.GetRetirements() {
		if size := max(len(retirement.GetSignature()), len(retirement.GetAuthorityPublicKey())); size > maxSignatureBytes {
			return apierror.NewInvalid(field, "a public key or a signature has %d bytes, expected at most %d", size, maxSignatureBytes)
		}
		failure = cmp.Or(failure, validateFingerprints(field, retirement.GetKeyFingerprints(), MaxRetiredKeyCount))
	}
	return failure
}
