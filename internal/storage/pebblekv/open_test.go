package pebblekv

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
)

// fullFS counts the new tables, and has no space for the temporary file with which pebble.Open ends.
type fullFS struct {
	vfs.FS
	tableCount *atomic.Int64
}

func (fs fullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, tableSuffix) {
		fs.tableCount.Add(1)
	} else if strings.HasSuffix(name, ".dbtmp") {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func TestFailingOpenOfTheLogStartsNoCompaction(t *testing.T) {
	const name = "log-00000001"
	directory, files := t.TempDir(), fullFS{vfs.Default, &atomic.Int64{}}
	volume, err := OpenVolume(directory, Options{})
	testutil.RequireNoError(t, err)
	opened, err := volume.Open(name, kv.ProfileLog)
	testutil.RequireNoError(t, err)
	options := opened.(*store).newPebbleOptions()
	testutil.RequireNoError(t, opened.Close())

	// The overlapping tables make a compaction due, and the last write is only in the WAL.
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(volume.getPath(name), options)
	testutil.RequireNoError(t, err)
	for range 20 {
		testutil.RequireNoError(t, errors.Join(db.Flush(), db.Set([]byte("key"), nil, pebble.Sync)))
	}
	testutil.RequireNoError(t, errors.Join(db.Close(), volume.Close()))

	volume, err = OpenVolume(directory, Options{FS: files})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	_, err = volume.Open(name, kv.ProfileLog)
	testutil.RequireEqual(t, "the disk is reported as full", errors.Is(err, syscall.ENOSPC), true)
	testutil.RequireEqual(t, "the count of new tables, with that of the flush", files.tableCount.Load(), 1)
}
