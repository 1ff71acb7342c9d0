package filelock

import (
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// lockFile locks one byte beyond any content, because Windows lets no other process read a locked range.
func lockFile(file *os.File, shouldWait bool) error {
	flags := uint32(windows.LOCKFILE_EXCLUSIVE_LOCK)
	if !shouldWait {
		flags |= windows.LOCKFILE_FAIL_IMMEDIATELY
	}
	return windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: math.MaxInt32})
}

// openDirectoryLock opens a file in the directory, because Windows cannot lock a directory.
func openDirectoryLock(path string) (*os.File, error) {
	return os.OpenFile(filepath.Join(path, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
}
