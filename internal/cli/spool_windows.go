package cli

import (
	"crypto/rand"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// createSpoolFile returns a temporary file that disappears when it is closed or the process is killed.
func createSpoolFile() (*os.File, error) {
	path := filepath.Join(os.TempDir(), "grantd-import-"+rand.Text())
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL|windows.FILE_FLAG_DELETE_ON_CLOSE, 0o600)
}
