package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
)

func newTestAuthority(t *testing.T) (*Authority, *x509.CertPool) {
	t.Helper()
	created, err := NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	certFile, keyFile := filepath.Join(t.TempDir(), "ca.crt"), filepath.Join(t.TempDir(), "ca.key")
	if err := created.Write(certFile, keyFile); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadAuthority(certFile, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(created.Certificate)
	return loaded, roots
}

func TestServerCertificateCoversItsHostsOnly(t *testing.T) {
	authority, roots := newTestAuthority(t)
	pair, err := authority.IssueServer("a1.polaris.example", "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	for host, isValid := range map[string]bool{
		ServerName: true, "a1.polaris.example": true, "127.0.0.1": true, "localhost": true, "a2.polaris.example": false,
	} {
		_, err := pair.Certificate.Verify(
			x509.VerifyOptions{Roots: roots, DNSName: host, CurrentTime: time.Now().Add(-model.CertificateBackdating / 2)},
		)
		if (err == nil) != isValid {
			t.Errorf("verify for %s: %v, expected valid = %t", host, err, isValid)
		}
	}
	if _, err := pair.Certificate.Verify(
		x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}},
	); err == nil {
		t.Error("a server certificate is valid as a client certificate")
	}
}

func TestClientCertificateCarriesItsSubject(t *testing.T) {
	authority, roots := newTestAuthority(t)
	for subject, expectedURICount := range map[string]int{
		"user:zoë@polaris.example":         0,
		"spiffe://polaris.example/billing": 1,
		"spiffe://polaris.example/a b":     0,
	} {
		pair, err := authority.IssueClient(subject, 2*authorityLifetime)
		if err != nil {
			t.Fatal(err)
		}
		certificate := pair.Certificate
		if certificate.Subject.CommonName != subject || len(certificate.URIs) != expectedURICount {
			t.Errorf("subject %q: Common Name %q and URIs %v", subject, certificate.Subject.CommonName, certificate.URIs)
		}
		if certificate.NotAfter.After(authority.Certificate.NotAfter) {
			t.Errorf("subject %q: expires at %s, after its authority", subject, certificate.NotAfter)
		}
		if _, err := certificate.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
			t.Errorf("subject %q: %v", subject, err)
		}
		if _, err := certificate.Verify(x509.VerifyOptions{Roots: roots}); err == nil {
			t.Errorf("subject %q: the client certificate is valid as a server certificate", subject)
		}
	}
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peer.key")
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	if err := WriteKey(path, key); err != nil {
		t.Fatal(err)
	}
	authority, _ := newTestAuthority(t)
	if err := WriteKey(path, authority.Key); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second write returned %v, expected fs.ErrExist", err)
	}
	if loaded, err := LoadEd25519Key(path); err != nil || !loaded.Equal(key) {
		t.Errorf("loaded another key, or failed: %v", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("stat returned %v, %v; expected mode 0600", info, err)
	}
}
