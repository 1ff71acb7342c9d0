package pebblekv

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/state/kv"
)

// pebbleLogger forwards Pebble's messages to the volume's logger.
type pebbleLogger struct{ store *store }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.store.volume.options.Logger.Debug("pebble message", "store", l.store.name, "text", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.volume.options.Logger.Error("pebble error", "store", l.store.name, "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.store.stopProcess(fmt.Errorf(format, arguments...))
}

// stopProcess never returns.
func (s *store) stopProcess(err error) {
	err = s.convertError(err)
	s.volume.options.Logger.Error("disk failure; stopping", "store", s.name, "error", err)
	s.volume.options.OnFatal(err)
	select {}
}

// convertError returns err, which wraps kv.ErrCorrupt if Pebble found corruption.
func (s *store) convertError(err error) error {
	if err == nil || !pebble.IsCorruptionError(err) {
		return err
	}
	s.markCorrupt(err)
	return fmt.Errorf("store %q: %w: %w", s.name, kv.ErrCorrupt, err)
}

// classifyFileError wraps kv.ErrCorrupt around a failure to read a database's files. Pebble does not mark
// every error about their contents as corruption, so the test is whether the operating system reported a failure.
func classifyFileError(err error) error {
	if errno, failed := errors.AsType[syscall.Errno](err); err == nil || errors.Is(err, kv.ErrCorrupt) || failed && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", kv.ErrCorrupt, err)
}

// markCorrupt makes every later commit and Open of the store fail with kv.ErrCorrupt.
func (s *store) markCorrupt(cause error) {
	s.markOnce.Do(func() {
		v := s.volume
		s.corrupt.Store(true)
		file, err := v.options.FS.Create(v.getPath(s.name, corruptFileName), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(file.Close(), v.syncDirectory(v.getPath(s.name)))
		}
		v.options.Logger.Error("store is corrupt", "store", s.name, "error", errors.Join(cause, err))
	})
}
