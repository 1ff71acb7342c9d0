// Package filelock takes exclusive, advisory locks. A lock ends when its file is closed or its process exits.
package filelock

import (
	"errors"
	"io"
	"os"
)

// TryLockFile fails at once if another process has locked file.
func TryLockFile(file *os.File) error { return lockFile(file, false) }

// LockDirectory waits until no other process has locked the directory at path.
func LockDirectory(path string) (io.Closer, error) {
	file, err := openDirectoryLock(path)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file, true); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
