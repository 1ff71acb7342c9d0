//go:build unix

package config

import (
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner and the group of previous. Only root can give
// a file away, so it fails only if one of them could then no longer read the file.
func copyOwner(file *os.File, previous fs.FileInfo) error {
	stat, isKnown := previous.Sys().(*syscall.Stat_t)
	if !isKnown {
		return nil
	}
	ownerError, groupError := file.Chown(int(stat.Uid), -1), file.Chown(-1, int(stat.Gid))
	switch mode := previous.Mode(); {
	case mode&0o004 != 0:
		return nil
	case ownerError != nil && stat.Uid != 0:
		return ownerError
	case mode&0o040 != 0:
		return groupError
	default:
		return nil
	}
}
