//go:build unix

package filelock

import (
	"os"

	"golang.org/x/sys/unix"
)

func lockFile(file *os.File, shouldWait bool) error {
	if shouldWait {
		return unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}

func openDirectoryLock(path string) (*os.File, error) { return os.Open(path) }
