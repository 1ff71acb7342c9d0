package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"polaris.example/grantd/internal/replica/hostclock"
)

// defaultVMClockFile is where Linux puts the first VMClock device.
const defaultVMClockFile = "/dev/vmclock0"

// openGenerationGuard opens configuredPath, which must be usable, or else defaultPath. If that is not usable, it returns
// nil, or with acceptsMarker an error. The guard exits at once, because a graceful stop would send messages. The next
// start of both processes is a reboot.
func openGenerationGuard(configuredPath, defaultPath string, acceptsMarker bool, logger *slog.Logger) (*hostclock.GenerationGuard, error) {
	path := cmp.Or(configuredPath, defaultPath)
	guard, err := hostclock.OpenGenerationGuard(path, acceptsMarker, func() {
		logger.Error("the machine resumed from a snapshot; exiting")
		os.Exit(1)
	})
	switch {
	case err == nil:
		logger.Info("the VMClock device signals snapshots", "path", path)
	case configuredPath != "":
		return nil, fmt.Errorf("vmclock_file: %w", err)
	case acceptsMarker:
		return nil, fmt.Errorf("vmclock_marker_signals_snapshots: %w", err)
	case !errors.Is(err, fs.ErrNotExist):
		logger.Warn("cannot use the VMClock device; detecting snapshots by the clocks instead", "error", err)
	}
	return guard, nil
}
