package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"os"
	"sync"
)

// serverName is a DNS name in every replica's certificate, whatever its host.
const serverName = "grantd"

// NewTLSConfig returns a configuration that trusts the CA in caFile and presents
// the certificate in certFile and keyFile, which are both empty for a caller that
// authenticates by bearer token.
//
// The configuration follows the files when another program replaces them, and keeps the
// last valid version of each. Its Certificates field holds only the first version:
// handshakes use GetClientCertificate.
//
// A replica's certificate is verified by chain, key usage and name, but not by the
// host's wall clock: a caller with a wrong clock must still be able to revoke.
// A [Client] also takes no decision from a replica whose certificate has expired.
func NewTLSConfig(caFile, certFile, keyFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, newInvalidError("CAFile", "a CA certificate is required")
	}
	roots, err := newReloader(newRootLoader(caFile))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: serverName,
		// VerifyConnection replaces the built-in verification, which reads the wall clock.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return roots.getValue().verifyServer(state.PeerCertificates) },
	}
	if certFile == "" && keyFile == "" {
		return config, nil
	}
	certificate, err := newReloader(func() (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(certFile, keyFile)
		return &pair, err
	})
	if err != nil {
		return nil, newInvalidError("CertFile", "cannot load certificate %q with key %q: %v", certFile, keyFile, err)
	}
	config.Certificates = []tls.Certificate{*certificate.getValue()}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate.getValue(), nil }
	return config, nil
}

// trustedRoots is one version of a CA file.
type trustedRoots struct {
	content []byte
	pool    *x509.CertPool
	// verifiedLeaves makes a repeated verification cheap. Its keys are encoded chains.
	verifiedLeaves sync.Map
}

// newRootLoader returns a function that returns the same value until the content of caFile changes.
func newRootLoader(caFile string) func() (*trustedRoots, error) {
	var latest *trustedRoots
	return func() (*trustedRoots, error) {
		caPEM, err := os.ReadFile(caFile)
		if err != nil {
			return nil, newInvalidError("CAFile", "%v", err)
		}
		if latest == nil || !bytes.Equal(caPEM, latest.content) {
			pool := x509.NewCertPool()
			if !pool.AppendCertsFromPEM(caPEM) {
				return nil, newInvalidError("CAFile", "%s contains no PEM certificate", caFile)
			}
			latest = &trustedRoots{content: caPEM, pool: pool}
		}
		return latest, nil
	}
}

// verifiedServers has the state of one handshake for each server certificate, so that open connections can be verified again.
type verifiedServers struct {
	verifyConnection  func(tls.ConnectionState) error
	statesBySignature sync.Map
}

// trackHandshakes returns a configuration that adds to s.
func (s *verifiedServers) trackHandshakes(config *tls.Config) *tls.Config {
	if s.verifyConnection = config.VerifyConnection; s.verifyConnection == nil {
		return config
	}
	config = config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := s.verifyConnection(state)
		if err == nil {
			s.statesBySignature.Store(string(state.PeerCertificates[0].Signature), state)
		}
		return err
	}
	return config
}

// removeDistrusted reports whether it has removed any server.
func (s *verifiedServers) removeDistrusted() (hasRemoved bool) {
	for signature, state := range s.statesBySignature.Range {
		if s.verifyConnection(state.(tls.ConnectionState)) != nil {
			s.statesBySignature.Delete(signature)
			hasRemoved = true
		}
	}
	return hasRemoved
}

// verifyServer verifies chain, which crypto/tls guarantees to be non-empty, as of
// the time at which its leaf became valid.
func (r *trustedRoots) verifyServer(chain []*x509.Certificate) error {
	var encoded []byte
	for _, certificate := range chain {
		encoded = append(encoded, certificate.Raw...)
	}
	if _, isVerified := r.verifiedLeaves.Load(string(encoded)); isVerified {
		return nil
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		DNSName:       serverName,
		Roots:         r.pool,
		Intermediates: intermediates,
		CurrentTime:   chain[0].NotBefore,
	})
	if err == nil {
		r.verifiedLeaves.Store(string(encoded), nil)
	}
	return err
}

// tokenCredentials adapts Config.GetToken to gRPC.
type tokenCredentials func(ctx context.Context) (string, error)

func (getToken tokenCredentials) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	authorization, err := getToken.getAuthorization(ctx)
	return map[string]string{"authorization": authorization}, err
}

// getAuthorization returns the value of the Authorization header, which is empty if getToken is nil.
func (getToken tokenCredentials) getAuthorization(ctx context.Context) (string, error) {
	if getToken == nil {
		return "", nil
	}
	token, err := getToken(ctx)
	if err != nil {
		return "", newError(ReasonUnauthenticated, "GetToken: %v", err)
	}
	return "Bearer " + token, nil
}

// RequireTransportSecurity is false for Config.Plaintext. Every other connection has TLS.
func (tokenCredentials) RequireTransportSecurity() bool { return false }
