//go:build !linux

package resources

import "errors"

// ReadDiskCapacity fails, because no replica runs on this system.
func ReadDiskCapacity(string) (Capacity, error) { return Capacity{}, errors.ErrUnsupported }
