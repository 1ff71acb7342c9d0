//go:build !amd64

package grant

import "unsafe"

// prefetch is only a hint, which is not given on this architecture.
func prefetch(unsafe.Pointer, uintptr) {}
