//go:build unix

package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestReplacedFileKeepsItsOwnerAndMode(t *testing.T) {
	for _, mode := range []fs.FileMode{0o600, 0o640, 0o644, 0o666} {
		path, userID, groupID := filepath.Join(t.TempDir(), "config.json"), os.Getuid(), os.Getgid()
		testutil.RequireNoError(t, os.WriteFile(path, []byte("{}"), mode))
		testutil.RequireNoError(t, os.Chmod(path, mode))
		// Only root can give the file away.
		if os.Chown(path, 1234, 5678) == nil {
			userID, groupID = 1234, 5678
		}
		testutil.RequireNoError(t, UpdateFile(path, func(*Config) error { return nil }))
		info, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "mode", info.Mode(), mode)
		testutil.RequireEqual(t, "owner", int(info.Sys().(*syscall.Stat_t).Uid), userID)
		testutil.RequireEqual(t, "group", int(info.Sys().(*syscall.Stat_t).Gid), groupID)

		testutil.RequireNoError(t, WritePrivateJSON(path, "secret"))
		info, err = os.Stat(path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "mode of a private file", info.Mode(), 0o600)
	}
}
