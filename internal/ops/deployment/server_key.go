package deployment

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/pki"
)

// LoadServerKey returns the key fingerprint of the server certificate in directory, or nil if it has none.
func LoadServerKey(directory string) ([]byte, error) {
	chain, err := pki.LoadCertificates(filepath.Join(directory, serverCertFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return pki.GetKeyFingerprint(chain[0]), nil
}

// SignRetirements returns a retirement of keyFingerprints by each authority of the
// directory that can have issued their certificates. It returns none without ca.key.
func (d Deployment) SignRetirements(keyFingerprints [][]byte) (retirements []*pb.ServerKeyRetirement, err error) {
	issuing, issuingError := d.findAuthority(caKeyFileName)
	previous, previousError := d.findAuthority(previousKeyFileName)
	if err := cmp.Or(issuingError, previousError); err != nil {
		return nil, err
	}
	for _, authority := range []*pki.Authority{issuing, previous} {
		if authority == nil {
			continue
		}
		retirement, err := authority.SignRetirement(keyFingerprints...)
		if err != nil {
			return nil, err
		}
		retirements = append(retirements, retirement)
	}
	return retirements, nil
}

// SignPreviousAuthorityRetirement returns the retirement of all server certificates of the previous authority, or nil without one.
func (d Deployment) SignPreviousAuthorityRetirement() (*pb.ServerKeyRetirement, error) {
	previous, err := d.findAuthority(previousKeyFileName)
	if previous == nil {
		return nil, err
	}
	return previous.SignRetirement(pki.GetKeyFingerprint(previous.Certificate))
}
