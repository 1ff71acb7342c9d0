//go:build !linux

package oidc

import (
	"errors"
	"time"
)

// readBootClock fails, because only a replica caches keys.
func readBootClock() (bootID string, now time.Duration, err error) {
	return "", 0, errors.ErrUnsupported
}
