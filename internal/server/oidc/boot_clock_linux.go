package oidc

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func readBootClock() (bootID string, now time.Duration, err error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var reading unix.Timespec
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading))
	return string(content), time.Duration(reading.Nano()), err
}
