package pebblekv

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
)

func TestFullDiskIsNamedByImportAndIsNoCorruptionForExport(t *testing.T) {
	fault := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, temporaryPrefix) {
			return syscall.ENOSPC
		}
		return nil
	})}
	volume, store := openTestStore(t, "/data", Options{FS: errorfs.Wrap(vfs.NewMem(), fault)}, kv.ProfileState)
	defer store.Close()
	var image bytes.Buffer
	testutil.RequireNoError(t, store.Export(&image, nil))
	fault.On()
	if err := volume.Import("b", &image); !errors.Is(err, kv.ErrNoSpace) {
		t.Errorf("Import returned %v, expected kv.ErrNoSpace", err)
	}
	if err := store.Export(&image, nil); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("Export returned %v, expected only ENOSPC", err)
	}
}
