package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// byteOrderMark is what some editors put at the start of a UTF-8 file.
const byteOrderMark = "\ufeff"

// ReadJSON decodes the file at path into value. It refuses unknown fields and trailing data.
func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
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
	return nil
}

// WriteJSON replaces the file at path with value. A concurrent reader sees the old or the new content.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// resolvePath makes a relative, non-empty path relative to directory. It stays
// relative if directory is, which keeps a Unix socket path under its length limit.
func resolvePath(directory string, path *string) {
	if *path != "" && !filepath.IsAbs(*path) {
		*path = filepath.Join(directory, *path)
	}
}
