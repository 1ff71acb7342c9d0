package authn

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/wire"
)

// maxChainLength limits the certificates that a client may present.
const maxChainLength = 5

// cipherSuites are the suites of TLS 1.2 that HTTP/2 permits.
var cipherSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}

// TrustStore holds the server's certificate and the client authorities, and follows their files.
type TrustStore struct {
	caFile, certFile, keyFile string
	// contents is what reloadFiles last read, whether or not it was valid.
	contents [][]byte
	// serverChain is that of certificate. It belongs to reloadFiles.
	serverChain []*x509.Certificate

	certificate atomic.Pointer[tls.Certificate]
	// authorities keeps its identity while the files are unchanged.
	authorities atomic.Pointer[authorities]
}

// authorities is one version of the CA file.
type authorities struct {
	content      []byte
	pool         *x509.CertPool
	certificates []*x509.Certificate
	serverChain  []*x509.Certificate
	// declaredScopes is the result of collectDeclaredScopes.
	declaredScopes map[string]pki.TrustedAuthority
	// The remaining fields are parallel to certificates.
	ancestorKeys [][][]byte
	trusted      []pki.TrustedAuthority
	usages       []*authorityUsage
}

// LoadTrustStore loads the PEM files.
func LoadTrustStore(caFile, certFile, keyFile string) (*TrustStore, error) {
	store := &TrustStore{caFile: caFile, certFile: certFile, keyFile: keyFile}
	_, err := store.reloadFiles()
	return store, err
}

// Reload starts a new sample of the authorities' usage, and loads the files if they changed.
func (t *TrustStore) Reload() (isChanged bool, err error) {
	t.authorities.Load().endSample()
	return t.reloadFiles()
}

// GetExpiries returns when the server's certificate and the last authority expire. During a rotation, the old authority may expire.
func (t *TrustStore) GetExpiries() (server, authority time.Time) {
	last := slices.MaxFunc(t.authorities.Load().certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return t.certificate.Load().Leaf.NotAfter, last.NotAfter
}

// reloadFiles loads the files if their contents changed. After an error, such as a
// certificate that was replaced before its key, the loaded versions remain.
func (t *TrustStore) reloadFiles() (isChanged bool, err error) {
	contents := make([][]byte, 3)
	for index, path := range []string{t.caFile, t.certFile, t.keyFile} {
		if contents[index], err = os.ReadFile(path); err != nil {
			return false, fmt.Errorf("read TLS file: %w", err)
		}
	}
	if slices.EqualFunc(contents, t.contents, bytes.Equal) {
		return false, nil
	}
	t.contents = contents
	trusted, err := pki.ParseAuthorities(contents[0])
	if err != nil {
		return false, fmt.Errorf("CA file %s: %w", t.caFile, err)
	}
	certificate, err := tls.X509KeyPair(contents[1], contents[2])
	if err == nil {
		t.serverChain, err = x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	}
	// The default scopes depend on the server's certificate.
	if loaded := t.authorities.Load(); loaded == nil || err == nil || !bytes.Equal(loaded.content, contents[0]) {
		next := newAuthorities(trusted, t.serverChain, loaded)
		next.content = contents[0]
		t.authorities.Store(next)
	}
	if err != nil {
		return false, fmt.Errorf("certificate %s with key %s: %w", t.certFile, t.keyFile, err)
	}
	t.certificate.Store(&certificate)
	return true, nil
}

// newAuthorities continues the usage of each certificate that previous, which may be nil, has too.
func newAuthorities(trusted []pki.TrustedAuthority, serverChain []*x509.Certificate, previous *authorities) *authorities {
	result := &authorities{
		pool:           x509.NewCertPool(),
		trusted:        trusted,
		serverChain:    serverChain,
		declaredScopes: collectDeclaredScopes(trusted),
	}
	applyDefaultScopes(trusted, serverChain)
	for _, authority := range trusted {
		result.pool.AddCert(authority.Certificate)
		result.certificates = append(result.certificates, authority.Certificate)
		result.usages = append(result.usages, cmp.Or(previous.findUsage(authority.Certificate), newAuthorityUsage()))
	}
	for _, certificate := range result.certificates {
		result.ancestorKeys = append(result.ancestorKeys, listAncestorKeys(certificate, result.certificates))
	}
	return result
}

// newTLSConfig returns a configuration in which the wall clock decides nothing.
func (t *TrustStore) newTLSConfig(protocols []string) *tls.Config {
	config := &tls.Config{
		MinVersion:     tls.VersionTLS12,
		NextProtos:     protocols,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return t.certificate.Load(), nil },
		// The handshake proves that the client has the certificate's key. The chain
		// is verified afterwards, so that a refusal is an API error with a cause.
		ClientAuth: tls.RequestClientCert,
		// crypto/tls judges the age of a session ticket by the wall clock.
		SessionTicketsDisabled: true,
	}
	if !slices.Contains(protocols, "http/1.1") {
		config.CipherSuites = cipherSuites
	}
	return config
}

// verifyChain returns the caller that chain identifies, and its authority. The caller's validity
// is the period in which the whole chain is valid; the backend compares it with cluster time.
func (a *authorities) verifyChain(chain []*x509.Certificate) (*wire.Caller, *x509.Certificate, *apierror.Error) {
	if len(chain) == 0 {
		return nil, nil, apierror.New(apierror.Unauthenticated, "the request has no client certificate")
	}
	if len(chain) > maxChainLength {
		return nil, nil, apierror.New(apierror.Unauthenticated,
			"the client presented %d certificates; the limit is %d", len(chain), maxChainLength)
	}
	leaf := chain[0]
	options := x509.VerifyOptions{
		Roots:         a.pool,
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	// A chain that is valid at any time is valid at the latest NotBefore in it.
	var failure error
	var verifiedChains [][]*x509.Certificate
	for _, candidate := range slices.Concat(chain, a.certificates) {
		isIssuer := slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return bytes.Equal(c.RawIssuer, candidate.RawSubject) })
		if candidate != leaf && (!isIssuer || !candidate.NotBefore.After(leaf.NotBefore)) {
			continue
		}
		// The zero time would select the wall clock.
		options.CurrentTime = candidate.NotBefore.Add(time.Nanosecond)
		chains, err := leaf.Verify(options)
		verifiedChains, failure = append(verifiedChains, chains...), cmp.Or(failure, err)
	}
	if len(verifiedChains) > 0 {
		return a.selectCaller(verifiedChains)
	}
	return nil, nil, apierror.New(apierror.Unauthenticated, "the client certificate is not trusted: %q", failure)
}

// LoadCaller returns the caller that a server with caFile and serverCertFile would take the certificate chain in certFile for.
func LoadCaller(caFile, serverCertFile, certFile string) (*wire.Caller, error) {
	trusted, trustedError := pki.LoadAuthorities(caFile)
	serverChain, serverError := pki.LoadCertificates(serverCertFile)
	chain, chainError := pki.LoadCertificates(certFile)
	if err := cmp.Or(trustedError, serverError, chainError); err != nil {
		return nil, err
	}
	caller, _, failure := newAuthorities(trusted, serverChain, nil).verifyChain(chain)
	if failure != nil {
		return nil, fmt.Errorf("%s: %s", certFile, failure.Message)
	}
	return caller, nil
}
