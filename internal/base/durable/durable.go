// Package durable has the file operations that survive a power loss.
package durable

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
)

// temporaryName is fixed, so that the next WriteFile replaces the file that a crash has left.
const temporaryName = "temporary"

// SyncDirectory makes the creations, renames and deletions in the directory at path durable.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory that is open for reading, and NTFS journals its changes.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}

// SyncFile makes the content of a file durable that another process has written.
func SyncFile(path string) error {
	flag := os.O_RDONLY
	if runtime.GOOS == "windows" {
		flag = os.O_RDWR // Windows cannot sync a file that is open for reading.
	}
	file, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}

// CreateDirectory creates path with mode 0700 unless it exists, and syncs its parent.
func CreateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(filepath.Clean(path)))
}

// CreateMissingDirectories calls CreateDirectory for path and its ancestors, as far as they do not exist.
func CreateMissingDirectories(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || filepath.Dir(path) == path {
		return os.MkdirAll(path, 0o700) // It fails unless path is a directory.
	}
	if err := CreateMissingDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	return CreateDirectory(path)
}

// RenameFile is os.Rename, and returns once the change of both directories is durable.
func RenameFile(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	err := SyncDirectory(filepath.Dir(newPath))
	if err == nil && filepath.Dir(oldPath) != filepath.Dir(newPath) {
		err = SyncDirectory(filepath.Dir(oldPath))
	}
	return err
}

// RemoveFile is os.Remove, and returns once the removal is durable.
func RemoveFile(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// RemoveFileIfPresent is RemoveFile, but succeeds if path does not exist.
func RemoveFileIfPresent(path string) error {
	if err := RemoveFile(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// WriteFile atomically creates or replaces path, with mode 0600. Calls for one directory must not overlap.
func WriteFile(path string, content io.Reader) error {
	directory := filepath.Dir(path)
	file, err := os.OpenFile(filepath.Join(directory, temporaryName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return cmp.Or(os.Rename(file.Name(), path), SyncDirectory(directory))
}
