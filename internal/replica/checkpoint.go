package replica

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// removeIndexCheckpoints deletes version 0.3.0's copies of the check index from dataDirectory, unless that is "".
// They are never loaded, because they keep any damage to the index's memory.
func removeIndexCheckpoints(dataDirectory string, logger *slog.Logger) {
	if dataDirectory == "" {
		return
	}
	for _, name := range []string{"index.checkpoint", "index.checkpoint.next"} {
		if err := os.Remove(filepath.Join(dataDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("cannot delete an index checkpoint", "error", err)
		}
	}
}
