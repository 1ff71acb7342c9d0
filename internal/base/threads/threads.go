// Package threads changes the settings that Linux keeps for each thread.
package threads

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ConfigureAll calls configure for every thread of this process. Later threads inherit the result.
func ConfigureAll(configure func(threadID int) error) error {
	// The second pass covers a thread that an unchanged thread started during the first.
	for range 2 {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := configure(thread.PID); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
