package daemon

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/config"
)

// checkMarkFileSystem refuses saved_mark_beyond_restore if a snapshot of the data directory's volume would include the mark.
func checkMarkFileSystem(settings *config.Config) error {
	if !settings.SavedMarkBeyondRestore {
		return nil
	}
	var mark, data unix.Stat_t
	if err := errors.Join(unix.Stat(settings.SavedMarkFile, &mark), unix.Stat(settings.DataDirectory, &data)); err != nil {
		return fmt.Errorf("stat saved_mark_file %q and data_directory %q: %w", settings.SavedMarkFile, settings.DataDirectory, err)
	}
	if mark.Dev == data.Dev {
		return fmt.Errorf("saved_mark_file %q is on the file system of data_directory %q, so one snapshot restores both; "+
			"move it to another, or remove saved_mark_beyond_restore", settings.SavedMarkFile, settings.DataDirectory)
	}
	return nil
}
