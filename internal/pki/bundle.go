package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// GetFingerprint returns the SHA-256 of certificate in lowercase hexadecimal.
func GetFingerprint(certificate *x509.Certificate) string {
	return fmt.Sprintf("%x", sha256.Sum256(certificate.Raw))
}

// EncodeCertificates returns the content of a PEM file with certificates.
func EncodeCertificates(certificates ...*x509.Certificate) (content []byte) {
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return content
}

// ParseCertificates returns the certificates in the content of a PEM file, which must have at least one.
func ParseCertificates(content []byte) (certificates []*x509.Certificate, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, errors.New("no PEM certificate found")
	}
	return certificates, nil
}

// LoadCertificates is ParseCertificates for the file at path.
func LoadCertificates(path string) ([]*x509.Certificate, error) {
	return parseFile(path, ParseCertificates)
}

// parseFile calls parse with the content of the file at path, and adds path to its error.
func parseFile[T any](path string, parse func([]byte) ([]T, error)) ([]T, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	values, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return values, nil
}
