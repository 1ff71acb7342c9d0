package config

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json/jsontext"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"polaris.example/grantd/internal/base/durable"
)

// ReadJSON decodes the file at path into value. It refuses unknown or repeated fields and trailing data.
func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return fmt.Errorf("%s is empty, expected a JSON value", path)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
			return fmt.Errorf("%s:%d: %w", path, 1+bytes.Count(data[:syntaxError.Offset], []byte("\n")), err)
		}
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: unexpected data after the JSON value", path)
	}
	// encoding/json keeps only the last value of a repeated name.
	if _, err := jsontext.NewDecoder(bytes.NewReader(data)).ReadValue(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON is ReplaceFile with the JSON of value and mode 0644.
func WriteJSON(path string, value any) error { return replaceJSON(path, value, 0o644) }

// WritePrivateJSON is WriteJSON with mode 0600.
func WritePrivateJSON(path string, value any) error { return replaceJSON(path, value, 0o600) }

func replaceJSON(path string, value any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return ReplaceFile(path, append(data, '\n'), mode)
}

// ReplaceFile durably writes data to path. A concurrent reader sees the old or the new content, and so does one after an interruption.
// Unless mode is private to the owner, a file that exists keeps its owner, group and mode, so that its readers keep their access.
func ReplaceFile(path string, data []byte, mode fs.FileMode) error {
	temporaryPath := path + ".tmp-" + rand.Text()
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	if previous, statError := os.Stat(path); statError == nil && mode&0o077 != 0 {
		if err = errors.Join(copyOwner(file, previous), file.Chmod(previous.Mode().Perm())); err != nil {
			return errors.Join(fmt.Errorf("cannot keep the owner and the mode of %s: %w", path, err), file.Close())
		}
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return durable.RenameFile(temporaryPath, path)
}

// resolvePath makes a relative, non-empty path relative to directory. It stays
// relative if directory is, which keeps a Unix socket path under its length limit.
func resolvePath(directory string, path *string) {
	// On Windows, a path from the root of the current drive is not absolute.
	if *path != "" && !filepath.IsAbs(*path) && !os.IsPathSeparator((*path)[0]) {
		*path = filepath.Join(directory, *path)
	}
}
