package main

import (
	"crypto/x509"
	"os"
	"testing"
)

func TestPublicAuthoritiesAreTrustedWithoutASystemBundle(t *testing.T) {
	t.Setenv("SSL_CERT_FILE", os.DevNull)
	t.Setenv("SSL_CERT_DIR", t.TempDir())
	if pool, err := x509.SystemCertPool(); err != nil || pool.Equal(x509.NewCertPool()) {
		t.Fatalf("SystemCertPool returned no authority, with error %v", err)
	}
}
