package login

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/base/signature"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/pki"
)

// RetirementStore keeps the retirements of server keys that the current user's commands have received, in one
// file for each authority. It ignores errors, because neither a damaged file nor a read-only home may prevent a revocation.
type RetirementStore struct{ authoritiesByPath map[string]*x509.Certificate }

// OpenRetirementStore returns the store of the authorities in caFile. It is empty if the user has no configuration directory.
func OpenRetirementStore(caFile string) RetirementStore {
	store := RetirementStore{authoritiesByPath: map[string]*x509.Certificate{}}
	if directory, err := os.UserConfigDir(); err == nil {
		authorities, _ := pki.LoadCertificates(caFile)
		for _, authority := range authorities {
			name := fmt.Sprintf("retirements-%.16x.json", pki.GetKeyFingerprint(authority))
			store.authoritiesByPath[filepath.Join(directory, "grantd", name)] = authority
		}
	}
	return store
}

func loadRetirementFile(path string) *pb.TrustRecord {
	record := &pb.TrustRecord{}
	_ = config.ReadJSON(path, &record.Retirements)
	return record
}

// LoadRetirements returns the stored retirements.
func (s RetirementStore) LoadRetirements() (retirements []*pb.ServerKeyRetirement) {
	for path := range s.authoritiesByPath {
		retirements = append(retirements, loadRetirementFile(path).Retirements...)
	}
	return retirements
}

// SaveRetirements adds those of received that an authority of the store has signed. A replaced machine can thus neither add nor remove one.
func (s RetirementStore) SaveRetirements(received []*pb.ServerKeyRetirement) {
	for path, authority := range s.authoritiesByPath {
		record, hasChanged := loadRetirementFile(path), false
		for _, retirement := range received {
			if !trust.HasRetirement(record, retirement) && isSignedBy(authority, retirement) {
				trust.RetireServerKeys(record, []*pb.ServerKeyRetirement{retirement}, true)
				hasChanged = true
			}
		}
		if hasChanged && durable.CreateMissingDirectories(filepath.Dir(path)) == nil {
			_ = config.WritePrivateJSON(path, record.Retirements)
		}
	}
}

func isSignedBy(authority *x509.Certificate, retirement *pb.ServerKeyRetirement) bool {
	return bytes.Equal(retirement.GetAuthorityPublicKey(), authority.RawSubjectPublicKeyInfo) &&
		signature.Verify(authority.PublicKey, trust.FormatRetirementStatement(retirement), retirement.GetSignature())
}
