package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"polaris.example/grantd/internal/protocol/recovery"
)

// resolveSavedMarkFile requires the other paths to be resolved. The default is
// beside the witness's socket, because the node's user can write to that directory.
func (c *Config) resolveSavedMarkFile(directory string) error {
	resolvePath(directory, &c.SavedMarkFile)
	if c.SavedMarkFile == "" {
		if c.SavedMarkBeyondRestore {
			return errors.New("saved_mark_beyond_restore requires saved_mark_file, with a path that no backup or snapshot covers")
		}
		c.SavedMarkFile = strings.TrimSuffix(c.WitnessSocket, ".sock") + ".mark"
	}
	markPath, markError := filepath.Abs(c.SavedMarkFile)
	dataPath, dataError := filepath.Abs(c.DataDirectory)
	if err := errors.Join(markError, dataError); err != nil {
		return err
	}
	if strings.HasPrefix(markPath, dataPath+string(filepath.Separator)) {
		return fmt.Errorf("saved_mark_file is %q, expected a path outside data_directory %q", c.SavedMarkFile, c.DataDirectory)
	}
	return nil
}

// GetMaxUnconfirmedOutage returns max_unconfirmed_outage or its default.
func (c *Config) GetMaxUnconfirmedOutage() time.Duration {
	if c.MaxUnconfirmedOutage == nil {
		return recovery.DefaultMaxFloorAge
	}
	return time.Duration(*c.MaxUnconfirmedOutage)
}
