package scim

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
)

const (
	maxConnectionCount = 1024
	maxHeaderBytes     = 32 << 10
	// headerTimeout also bounds the TLS handshake and the idle time of a connection.
	headerTimeout           = 10 * time.Second
	certificateReloadPeriod = time.Second
)

// Listener serves only SCIM, with a certificate of its own. A hosted provider does not trust the cluster's
// authority, and reaches this port from the Internet, to which the rest of the API should stay closed.
type Listener struct {
	listener          net.Listener
	certFile, keyFile string
	certificate       atomic.Pointer[tls.Certificate]
}

// OpenListener loads the PEM files and binds address.
func OpenListener(address, certFile, keyFile string) (*Listener, error) {
	l := &Listener{certFile: certFile, keyFile: keyFile}
	if err := l.loadCertificate(); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("scim.listen: %w", err)
	}
	l.listener = netutil.LimitListener(listener, maxConnectionCount)
	return l, nil
}

// GetCertificateExpiry returns the end of the certificate in use.
func (l *Listener) GetCertificateExpiry() time.Time { return l.certificate.Load().Leaf.NotAfter }

// loadCertificate keeps the previous certificate after an error, such as a certificate that was replaced before its key.
func (l *Listener) loadCertificate() error {
	certificate, err := tls.LoadX509KeyPair(l.certFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("scim.cert_file %s with scim.key_file %s: %w", l.certFile, l.keyFile, err)
	}
	l.certificate.Store(&certificate)
	return nil
}

// Serve runs handler, and follows renewals of the certificate, until ctx ends.
func (l *Listener) Serve(ctx context.Context, handler http.Handler, logger *slog.Logger) {
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: headerTimeout, ReadTimeout: RequestTimeout, WriteTimeout: 2 * RequestTimeout,
		// Port scanners fail handshakes continually.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	configuration := &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return l.certificate.Load(), nil },
	}
	go func() { _ = server.Serve(tls.NewListener(l.listener, configuration)) }() // It ends with Close.
	ticker := time.NewTicker(certificateReloadPeriod)
	defer ticker.Stop()
	var previousErr error
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := l.loadCertificate()
		if err != nil && previousErr == nil {
			logger.Warn("keeping the previous SCIM certificate", "error", err)
		}
		previousErr = err
	}
}
