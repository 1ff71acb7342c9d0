package pebblekv

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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

// nameCounter counts the frames with the name of an OPTIONS file that are written to image.
type nameCounter struct {
	image bytes.Buffer
	count atomic.Int64
}

func (c *nameCounter) Write(data []byte) (int, error) {
	c.count.Add(int64(bytes.Count(data, []byte("OPTIONS-"))))
	return c.image.Write(data)
}

func TestExportKeepsSendingWhileItsVerificationAdvances(t *testing.T) {
	volume, store := openTestStore(t, "/data", Options{FS: vfs.NewMem()}, kv.ProfileState)
	defer store.Close()
	batch := store.NewBatch()
	for number := range 10_000 {
		batch.Set(fmt.Append(nil, number), nil)
	}
	testutil.RequireNoError(t, batch.Commit(false))
	var counter nameCounter
	// A peer's transfer has a buffer too.
	buffered := bufio.NewWriterSize(&counter, 16<<20)
	testutil.RequireNoError(t, store.Export(buffered, func(image kv.Reader) (err error) {
		for deadline := time.Now().Add(time.Minute); counter.count.Load() < 3 && err == nil; {
			if err = image.Scan(nil, nil, func(_, _ []byte) bool { return true }); time.Now().After(deadline) {
				return errors.New("the export sent nothing during its verification")
			}
		}
		return err
	}))
	testutil.RequireNoError(t, errors.Join(buffered.Flush(), volume.Import("b", &counter.image)))
	imported, err := volume.Open("b", kv.ProfileState)
	testutil.RequireNoError(t, err)
	defer imported.Close()
	_, found, err := imported.Get([]byte("9999"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the last key is found", found, true)
}
