//go:build unix

package pebblekv

import (
	"os"

	"golang.org/x/sys/unix"
)

// lockForReading fails while Pebble has locked file.
func lockForReading(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}
