// Package pki creates and loads the keys and certificates of a deployment.
//
// Certificates authenticate clients and the API listeners. They use ECDSA P-256,
// which every TLS library accepts. Peers and witnesses use bare Ed25519 keys that
// the cluster pins, so their authentication does not depend on a date.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"polaris.example/grantd/internal/model"
)

const (
	// ServerName is in every server certificate, so a client can verify a
	// replica that it reaches through a proxy or a load balancer.
	ServerName = "grantd"

	// authorityLifetime also bounds the certificates that the authority issues.
	authorityLifetime = 10 * 365 * 24 * time.Hour
)

// ErrNoAuthority reports that a key is not that of any authority in a file.
var ErrNoAuthority = errors.New("the key is not that of a certificate authority in the file")

// KeyPair is a certificate and its private key.
type KeyPair struct {
	Certificate *x509.Certificate
	Key         crypto.Signer
}

// Authority is a key pair that issues certificates.
type Authority struct{ KeyPair }

// AuthorityNamePrefix starts the common name of a cluster's own authorities.
const AuthorityNamePrefix = "grantd "

// NewAuthority creates a self-signed certificate authority.
func NewAuthority(commonName string) (*Authority, error) {
	pair, err := createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	return &Authority{pair}, err
}

// LoadAuthority reads the key in keyFile, and its certificate among those in certFile.
func LoadAuthority(certFile, keyFile string) (*Authority, error) {
	certificates, certError := LoadCertificates(certFile)
	encodedKey, keyError := os.ReadFile(keyFile)
	err := errors.Join(certError, keyError)
	if err == nil {
		err = ErrNoAuthority
		for _, certificate := range certificates {
			pair, pairError := tls.X509KeyPair(EncodeCertificates(certificate), encodedKey)
			if key, isSigner := pair.PrivateKey.(crypto.Signer); pairError == nil && isSigner && certificate.IsCA {
				return &Authority{KeyPair{Certificate: certificate, Key: key}}, nil
			}
		}
	}
	return nil, fmt.Errorf("load the certificate authority from %s and %s: %w", certFile, keyFile, err)
}

// IssueServer issues a certificate for ServerName and for hosts, each a DNS name
// or an IP address. A loopback address adds "localhost". It expires with the authority.
func (a *Authority) IssueServer(hosts ...string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: ServerName},
		NotAfter:    a.Certificate.NotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{ServerName},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
			if address.IsLoopback() {
				template.DNSNames = append(template.DNSNames, "localhost")
			}
		} else {
			// A certificate has no absolute names: verifiers remove the last dot of the name that they expect.
			template.DNSNames = append(template.DNSNames, strings.TrimSuffix(host, "."))
		}
	}
	return createKeyPair(template, a)
}

// IssueClient issues a certificate that authenticates subject for lifetime, or
// until the authority expires if that is sooner. The subject is the Common Name,
// and also the URI SAN if it is a SPIFFE ID.
func (a *Authority) IssueClient(subject string, lifetime time.Duration, groups ...string) (KeyPair, error) {
	if lifetime <= 0 {
		return KeyPair{}, fmt.Errorf("the certificate lifetime is %s, expected a positive duration", lifetime)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: subject, Organization: groups},
		NotAfter:    time.Now().Add(min(lifetime, time.Until(a.Certificate.NotAfter))),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	// A URI that encodes differently from subject would authenticate another subject.
	if id, err := url.Parse(subject); err == nil && id.Scheme == "spiffe" && id.Host != "" && id.String() == subject {
		template.URIs = []*url.URL{id}
	}
	return createKeyPair(template, a)
}

// Write creates both PEM files, or neither. It fails if either exists.
func (p KeyPair) Write(certFile, keyFile string) error {
	if err := WriteKey(keyFile, p.Key); err != nil {
		return err
	}
	if err := WriteCertificate(certFile, p.Certificate); err != nil {
		return errors.Join(err, os.Remove(keyFile))
	}
	return nil
}

// createKeyPair generates a key and its certificate, which is self-signed if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &Authority{KeyPair{Certificate: template, Key: key}}
	}
	template.NotBefore = time.Now().Add(-model.CertificateBackdating)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, key.Public(), issuer.Key)
	if err != nil {
		return KeyPair{}, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return KeyPair{Certificate: certificate, Key: key}, err
}
