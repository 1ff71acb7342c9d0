//go:build !linux

package peer

import "syscall"

func replaceBBR(_, _ string, _ syscall.RawConn) error { return nil }
