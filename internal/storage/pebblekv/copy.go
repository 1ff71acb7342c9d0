package pebblekv

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CopyStores copies the stores of the volume in sourceDirectory, which no process may have open, into
// targetDirectory. Unlike opening a store, it writes nothing to the source. Tables become hard links where possible.
func CopyStores(sourceDirectory, targetDirectory string) error {
	lock, err := os.Open(filepath.Join(sourceDirectory, lockFileName))
	if err == nil {
		defer lock.Close()
		err = lockForReading(lock)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return newLockError(sourceDirectory, err)
	}
	entries, err := os.ReadDir(sourceDirectory)
	for _, entry := range entries {
		if !storeNamePattern.MatchString(entry.Name()) || !entry.IsDir() {
			continue
		}
		if err := copyStore(filepath.Join(sourceDirectory, entry.Name()), filepath.Join(targetDirectory, entry.Name())); err != nil {
			return fmt.Errorf("copy store %q to %s: %w", entry.Name(), targetDirectory, err)
		}
	}
	return err
}

func copyStore(sourceDirectory, targetDirectory string) error {
	entries, err := os.ReadDir(sourceDirectory)
	if err := errors.Join(err, os.Mkdir(targetDirectory, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		source, target := filepath.Join(sourceDirectory, entry.Name()), filepath.Join(targetDirectory, entry.Name())
		// Pebble never modifies a table.
		if strings.HasSuffix(source, tableSuffix) && os.Link(source, target) == nil {
			continue
		}
		if err := vfs.Copy(vfs.Default, source, target); err != nil {
			return err
		}
	}
	return nil
}
