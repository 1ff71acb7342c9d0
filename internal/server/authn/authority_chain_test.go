package authn

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func getYearStart(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }

func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// issueCertificate derives each key from its name. The subject is in the groups "ops" and "partners".
func issueCertificate(issuer, subject string, firstYear, lastYear int) *x509.Certificate {
	newTemplate := func(name string) *x509.Certificate {
		return &x509.Certificate{
			Subject: pkix.Name{CommonName: name, Organization: []string{"ops", "partners"}}, SerialNumber: big.NewInt(1),
			IsCA: true, BasicConstraintsValid: true, NotBefore: getYearStart(firstYear), NotAfter: getYearStart(lastYear),
		}
	}
	encoded, err := x509.CreateCertificate(
		rand.Reader,
		newTemplate(subject),
		newTemplate(issuer),
		deriveKey(subject).Public(),
		deriveKey(issuer),
	)
	return requireValue(x509.ParseCertificate(requireValue(encoded, err)))
}

func TestSubordinateAuthorityKeepsItsScopeInAnyChain(t *testing.T) {
	root, subordinate := issueCertificate("root", "root", 2000, 2100), issueCertificate("root", "subordinate", 2000, 2050)
	trusted := newAuthorities([]pki.TrustedAuthority{
		{Certificate: root, Subjects: pki.Patterns{"user:*", "partner:a"}, Groups: pki.Patterns{"*"}},
		{Certificate: subordinate, Subjects: pki.Patterns{"partner:*"}, Groups: pki.Patterns{"partners"}},
	}, nil, nil)
	for name, issuers := range map[string][]*x509.Certificate{
		"no chain": nil, "the full chain": {subordinate, root}, "a renewal": {issueCertificate("root", "subordinate", 2000, 2090)},
	} {
		admin := issueCertificate("subordinate", "user:admin", 2000, 2100)
		if caller, _, failure := trusted.verifyChain(slices.Insert(issuers, 0, admin)); failure == nil {
			t.Errorf("with %s, the subordinate names %v", name, caller)
		}
		for _, subject := range []string{"partner:a", "partner:b"} {
			caller, _, _ := trusted.verifyChain(slices.Insert(issuers, 0, issueCertificate("subordinate", subject, 2000, 2100)))
			testutil.RequireEqual(t, "the groups of "+subject+" with "+name, fmt.Sprint(caller.GetGroups()), "[partners]")
		}
	}
}

func TestCallerNamesTheRootAboveATrustedIntermediate(t *testing.T) {
	var file []pki.TrustedAuthority
	var expected [][]byte
	for _, names := range [][2]string{{"policy", "issuing"}, {"root", "policy"}, {"root", "root"}, {"other", "other"}} {
		certificate := issueCertificate(names[0], names[1], 2000, 2100)
		file = append(file, pki.TrustedAuthority{Certificate: certificate, Subjects: pki.Patterns{"*"}})
		expected = append(expected, pki.GetKeyFingerprint(certificate))
	}
	caller, _, _ := newAuthorities(file, nil, nil).verifyChain([]*x509.Certificate{issueCertificate("issuing", "partner:a", 2000, 2100)})
	testutil.RequireEqual(t, "the issuers", fmt.Sprintf("%x", caller.GetIssuerKeyFingerprints()), fmt.Sprintf("%x", expected[:3]))
}

func TestValidityCoversEachCertificateOfARenewedAuthority(t *testing.T) {
	for renewalYear, firstYear := range map[int]int{2025: 2010, 2030: 2010, 2035: 2035} {
		trusted := newAuthorities([]pki.TrustedAuthority{
			{Certificate: issueCertificate("root", "root", 2000, 2030), Subjects: pki.Patterns{"*"}},
			{Certificate: issueCertificate("root", "root", renewalYear, 2060), Subjects: pki.Patterns{"*"}},
		}, nil, nil)
		caller, _, _ := trusted.verifyChain([]*x509.Certificate{issueCertificate("root", "user:a", 2010, 2040)})
		testutil.RequireEqual(t, fmt.Sprint("the validity with a renewal in ", renewalYear),
			[2]int64{caller.GetNotBeforeUnixNanos(), caller.GetNotAfterUnixNanos()},
			[2]int64{getYearStart(firstYear).UnixNano(), getYearStart(2040).UnixNano()})
	}
}

func TestTrustedRootDoesNotDependOnItsCrossSigner(t *testing.T) {
	issuing, newRoot := issueCertificate("new", "issuing", 2000, 2100), issueCertificate("new", "new", 2000, 2100)
	file := []*x509.Certificate{issuing, issueCertificate("old", "new", 2000, 2100), issueCertificate("old", "old", 2000, 2100), newRoot}
	testutil.RequireEqual(
		t,
		"the ancestors",
		fmt.Sprintf("%x", listAncestorKeys(issuing, file)),
		fmt.Sprintf("[%x]", pki.GetKeyFingerprint(newRoot)),
	)
}
