package authn

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestInvalidTLSFileKeepsLoadedVersion(t *testing.T) {
	directory, authority := t.TempDir(), requireValue(pki.NewAuthority("test"))
	caFile, certFile, keyFile := filepath.Join(directory, "ca"), filepath.Join(directory, "certificate"), filepath.Join(directory, "key")
	testutil.RequireNoError(t, pki.WriteCertificate(caFile, authority.Certificate))
	testutil.RequireNoError(t, requireValue(authority.IssueServer()).Write(certFile, keyFile))
	for _, path := range []string{keyFile, caFile} {
		store := requireValue(LoadTrustStore(caFile, certFile, keyFile))
		certificate, authorities := requireValue(store.newTLSConfig(nil).GetCertificate(&tls.ClientHelloInfo{})), store.authorities.Load()
		original := requireValue(os.ReadFile(path))
		if err := os.WriteFile(path, original[:len(original)/2], 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := store.reloadFiles(); err == nil || !strings.Contains(err.Error(), path) || store.certificate.Load() != certificate ||
			store.authorities.Load() != authorities {
			t.Errorf("truncated %s: error %v, expected one that names the file and no change", path, err)
		}
		if err := os.WriteFile(path, original, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
