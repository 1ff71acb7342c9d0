package oidc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func TestRefreshesLeaveASilentHTTP2Connection(t *testing.T) {
	// This server only provides a certificate that is valid at the start of a bubble.
	server, caFile := httptest.NewTLSServer(nil), filepath.Join(t.TempDir(), "ca.crt")
	server.Close()
	testutil.RequireNoError(t, pki.WriteCertificate(caFile, server.Certificate()))
	testutil.RunInBubble(t, func(t *testing.T) {
		httpClient, err := NewHTTPClient(caFile)
		testutil.RequireNoError(t, err)
		var dialCount atomic.Int32
		transport := httpClient.Transport.(*http.Transport)
		transport.Proxy = nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			local, remote := net.Pipe()
			t.Cleanup(func() { _ = remote.Close() })
			silent := tls.Server(remote, &tls.Config{Certificates: server.TLS.Certificates, NextProtos: []string{"h2"}})
			go func() { _, _ = io.Copy(io.Discard, silent) }()
			return local, nil
		}
		for range 3 {
			if _, err := fetchKeyDocument(t.Context(), httpClient, server.URL, ""); err == nil {
				t.Fatal("the silent provider has answered")
			}
			time.Sleep(retryInterval)
		}
		if count := dialCount.Load(); count < 2 {
			t.Errorf("three refreshes used %d connection", count)
		}
	})
}
