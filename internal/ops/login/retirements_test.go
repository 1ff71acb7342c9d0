package login

import (
	"path/filepath"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func TestRetirementStoreKeepsWhatItsAuthorityHasSigned(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	signRetirement := func(authority *pki.Authority) *pb.ServerKeyRetirement {
		retired, err := authority.IssueClient("user:alice", time.Hour)
		testutil.RequireNoError(t, err)
		retirement, err := authority.SignRetirement(pki.GetKeyFingerprint(retired.Certificate))
		testutil.RequireNoError(t, err)
		return retirement
	}
	trusted, err := pki.NewAuthority("trusted")
	testutil.RequireNoError(t, err)
	other, err := pki.NewAuthority("other")
	testutil.RequireNoError(t, err)
	caFile := filepath.Join(t.TempDir(), "ca.crt")
	testutil.RequireNoError(t, pki.WriteCertificate(caFile, trusted.Certificate))
	first, altered := signRetirement(trusted), signRetirement(trusted)
	altered.KeyFingerprints[0][0]++
	OpenRetirementStore(caFile).SaveRetirements([]*pb.ServerKeyRetirement{first, first, altered, signRetirement(other)})
	OpenRetirementStore(caFile).SaveRetirements([]*pb.ServerKeyRetirement{signRetirement(trusted)})
	stored := OpenRetirementStore(caFile).LoadRetirements()
	testutil.RequireEqual(t, "retirement count", len(stored), 2)
	testutil.RequireEqual(t, "the first retirement is intact", stored[0].String(), first.String())
}
