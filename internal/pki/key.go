package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"polaris.example/grantd/internal/base/durable"
)

// LoadEd25519Key reads a PKCS #8 PEM file that holds an Ed25519 private key.
func LoadEd25519Key(path string) (ed25519.PrivateKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s: no PEM block, expected a PKCS #8 private key", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("%s: the key has type %T, expected Ed25519", path, parsed)
	}
	return key, nil
}

// WriteKey creates a PKCS #8 PEM file that only its owner can read. It fails if path exists.
func WriteKey(path string, key crypto.Signer) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return createPEMFile(path, 0o600, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
}

// WriteCertificate creates a PEM file. It fails if path exists.
func WriteCertificate(path string, certificates ...*x509.Certificate) error {
	return createPEMFile(path, 0o644, EncodeCertificates(certificates...))
}

func createPEMFile(path string, mode os.FileMode, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(filepath.Dir(path)))
}
