package deployment

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"polaris.example/grantd/internal/config"
)

const temporaryCertificateLifetime = 24 * time.Hour

// UseTemporaryCredentials issues a certificate for subject, calls use, and deletes the certificate and its key.
func (d Deployment) UseTemporaryCredentials(subject string, use func(config.Credentials) error) error {
	directory, err := os.MkdirTemp("", "grantd-")
	if err != nil {
		return err
	}
	credentials, err := d.IssueCredentials(subject, temporaryCertificateLifetime, filepath.Join(directory, "client"))
	if err == nil {
		err = use(credentials)
	}
	return errors.Join(err, os.RemoveAll(directory))
}
