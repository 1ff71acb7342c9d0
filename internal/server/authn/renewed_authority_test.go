package authn

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/state/access"
)

func TestRenewedAuthorityRevivesNoCertificateOfAFormerHolder(t *testing.T) {
	const day = 24 * time.Hour
	reusedAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	newCertificate := func(name string, notBefore time.Time) *x509.Certificate {
		return &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, SerialNumber: big.NewInt(1), NotBefore: notBefore, NotAfter: reusedAt.Add(100 * day),
		}
	}
	var policy access.Policy
	policy.RecordReuse("dana", access.Reuse{Index: 1, Time: model.NewTime(reusedAt)})
	renewed := pki.TrustedAuthority{Certificate: newCertificate("root", reusedAt.Add(2*day)), Subjects: pki.Patterns{"dana"}}
	now := model.NewTime(reusedAt.Add(3 * day))

	for issuedAt, isAccepted := range map[time.Time]bool{time.Unix(0, 0): false, reusedAt.Add(-day): false, reusedAt.Add(day): true} {
		caller, failure := newCaller([]*x509.Certificate{newCertificate("dana", issuedAt), renewed.Certificate}, renewed)
		if failure != nil {
			t.Fatal(failure)
		}
		if failure := policy.Authenticate(caller, model.Interval{Earliest: now, Latest: now}); (failure == nil) != isAccepted {
			t.Errorf("the certificate of %v has the error %v, expected accepted = %t", issuedAt, failure, isAccepted)
		}
	}
}
