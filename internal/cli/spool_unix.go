//go:build unix

package cli

import (
	"errors"
	"os"
)

// createSpoolFile returns a temporary file that disappears when it is closed or the process is killed.
func createSpoolFile() (*os.File, error) {
	file, err := os.CreateTemp("", "grantd-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
