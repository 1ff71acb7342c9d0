package client

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"path/filepath"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func TestServerNeedsAChainWithoutAnExpiredIntermediate(t *testing.T) {
	deriveKey := func(name string) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(append([]byte(name), make([]byte, ed25519.SeedSize-len(name))...))
	}
	issueCertificate := func(issuer, subject string, lifetime time.Duration) *x509.Certificate {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: subject}, DNSNames: []string{serverName}, IsCA: true, BasicConstraintsValid: true,
			NotBefore: time.Unix(1, 0), NotAfter: time.Now().Add(lifetime),
		}
		parent := &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}
		encoded, err := x509.CreateCertificate(rand.Reader, template, parent, deriveKey(subject).Public(), deriveKey(issuer))
		testutil.RequireNoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		testutil.RequireNoError(t, err)
		return certificate
	}
	caFile := filepath.Join(t.TempDir(), "ca.crt")
	testutil.RequireNoError(t, pki.WriteCertificate(caFile, issueCertificate("root", "root", time.Hour)))
	config, err := NewTLSConfig(caFile, "", "")
	testutil.RequireNoError(t, err)
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{
		issueCertificate("intermediate", "leaf", time.Hour), issueCertificate("root", "intermediate", -time.Hour),
	}}
	testutil.RequireNoError(t, config.VerifyConnection(state))
	testutil.RequireEqual(t, "the server is refused", refuseExpiredServers(config).VerifyConnection(state) != nil, true)
	state.PeerCertificates = append(state.PeerCertificates, issueCertificate("root", "intermediate", time.Hour))
	testutil.RequireNoError(t, refuseExpiredServers(config).VerifyConnection(state))
}
