package pebblekv

import (
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
)

// blockedCompactionFS blocks each compaction at its first output file, until the test calls unblock.
type blockedCompactionFS struct {
	vfs.FS
	started, unblocked     chan struct{}
	reportStarted, unblock func()
}

func newBlockedCompactionFS(files vfs.FS) *blockedCompactionFS {
	f := &blockedCompactionFS{FS: files, started: make(chan struct{}), unblocked: make(chan struct{})}
	f.reportStarted, f.unblock = sync.OnceFunc(func() { close(f.started) }), sync.OnceFunc(func() { close(f.unblocked) })
	return f
}

func (f *blockedCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		f.reportStarted()
		<-f.unblocked
	}
	return f.FS.Create(name, category)
}

func TestOpenDoesNotWaitForADueCompaction(t *testing.T) {
	const timeout = 30 * time.Second
	// useStore calls use once Open has returned. It then requires that a compaction starts.
	useStore := func(memory *vfs.MemFS, use func(kv.Store)) {
		files := newBlockedCompactionFS(memory)
		timer := time.AfterFunc(timeout, files.unblock)
		volume, err := OpenVolume("data", Options{FS: files, Logger: slog.New(slog.DiscardHandler)})
		testutil.RequireNoError(t, err)
		store, err := volume.Open("state", kv.ProfileState)
		testutil.RequireNoError(t, err)
		if !timer.Stop() {
			t.Error("Open returned only after the compaction was unblocked")
		}
		use(store)
		select {
		case <-files.started:
		case <-time.After(timeout):
			t.Error("the due compaction did not start")
		}
		files.unblock()
		testutil.RequireNoError(t, errors.Join(store.Close(), volume.Close()))
	}

	memory := vfs.NewCrashableMem()
	var afterCrash *vfs.MemFS
	useStore(memory, func(store kv.Store) {
		// Each flush adds an overlapping table to level 0.
		for range 30 {
			batch := store.NewBatch()
			batch.Set([]byte("key"), []byte("value"))
			testutil.RequireNoError(t, errors.Join(batch.Commit(false), store.Flush()))
		}
		afterCrash = memory.CrashClone(vfs.CrashCloneCfg{})
	})
	useStore(afterCrash, func(kv.Store) {})
}
