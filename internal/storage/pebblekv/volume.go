// Package pebblekv implements kv.Volume on Pebble, with one database in a
// subdirectory for each store.
//
// A store is built in a temporary directory and renamed into place, and renamed
// away before it is deleted. A directory with a store's name is therefore always
// complete, and anything that is missing from it is corruption.
//
// A failed write, sync, flush or compaction stops the process. Pebble reports a
// commit as successful if its fatal error handler returns, and retries a failed
// flush forever while writes stall, so neither can be turned into an error.
package pebblekv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"polaris.example/grantd/internal/state/kv"
)

const (
	lockFileName    = "LOCK"
	tableSuffix     = ".sst"
	temporaryPrefix = ".temporary-"
	// corruptFileName marks a store in which a read has found corruption. Open
	// verifies too little to find it again.
	corruptFileName = "CORRUPT"
)

var storeNamePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,63}$`)

// Options configures a volume. The zero value is for production.
type Options struct {
	Logger *slog.Logger
	// FS replaces the operating system's file system, to inject faults.
	FS vfs.FS
	// CoreCount sizes the memtables and the cache of a state store, and is raised to 2. It is below a replica's GOMAXPROCS.
	CoreCount int
	// ExportBytesPerSecond limits all exports together. The default is 100 MB/s for each core.
	// Above half of the limit, an export yields to the threads that answer calls.
	ExportBytesPerSecond int
	// OnFatal is called when the disk has failed; the default exits with status 1.
	// If it returns, the goroutine that met the failure blocks forever.
	OnFatal func(error)
}

// Volume is a locked directory of stores.
type Volume struct {
	directory     string
	options       Options
	exportLimiter *rate.Limiter
	// unpacedLimiter counts the exported bytes that no pause follows.
	unpacedLimiter *rate.Limiter
	temporaryCount atomic.Uint64

	mutex sync.Mutex
	// stores holds each store from Open until its last reference is released.
	stores map[string]*store
	// importedFiles has the checksums of the last imported store, until that is opened.
	importedFiles *checksumFS
	closed        bool
	lock          io.Closer // released once closed is set and stores is empty
}

// OpenVolume creates directory if necessary and locks it against other processes.
func OpenVolume(directory string, options Options) (*Volume, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.OnFatal == nil {
		options.OnFatal = func(error) { os.Exit(1) }
	}
	options.CoreCount = max(options.CoreCount, 2)
	exportLimit := rate.Limit(cmp.Or(options.ExportBytesPerSecond, 100e6*options.CoreCount))
	v := &Volume{
		directory: directory, options: options, stores: map[string]*store{},
		exportLimiter:  rate.NewLimiter(exportLimit, imageChunkSize),
		unpacedLimiter: rate.NewLimiter(exportLimit/2, unpacedBurstSize),
	}
	err := v.createDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", directory, err)
	}
	if v.lock, err = options.FS.Lock(v.getPath(lockFileName)); err != nil {
		return nil, newLockError(directory, err)
	}
	names, err := options.FS.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			err = errors.Join(err, options.FS.RemoveAll(v.getPath(name)))
		}
	}
	if err != nil {
		return nil, errors.Join(err, v.lock.Close())
	}
	return v, nil
}

func newLockError(directory string, cause error) error {
	return fmt.Errorf("lock data directory %q, which another process may be using: %w", directory, cause)
}

// Close unlocks the directory, once every store has been closed and released.
func (v *Volume) Close() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.closed = true
	return v.unlockIfUnused()
}

func (v *Volume) unlockIfUnused() error {
	if !v.closed || len(v.stores) > 0 || v.lock == nil {
		return nil
	}
	lock := v.lock
	v.lock = nil
	return lock.Close()
}

// List implements kv.Volume.
func (v *Volume) List() ([]string, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	names, err := v.options.FS.List(v.directory)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !storeNamePattern.MatchString(name) || v.stores[name] != nil && v.stores[name].removed
	})
	slices.Sort(names)
	return names, err
}

// checkUnused returns an error unless name is valid and no open store has it. The caller holds v.mutex.
func (v *Volume) checkUnused(name string) error {
	switch {
	case v.closed:
		return kv.ErrClosed
	case !storeNamePattern.MatchString(name):
		return fmt.Errorf("store name %q does not match %s", name, storeNamePattern)
	case v.stores[name] != nil:
		return fmt.Errorf("store %q is in use", name)
	}
	return nil
}

// Open implements kv.Volume.
func (v *Volume) Open(name string, profile kv.Profile) (kv.Store, error) {
	return v.openStore(name, profile, func(kv.SizedReader) {})
}

// OpenWithPreview implements kv.PreviewVolume.
func (v *Volume) OpenWithPreview(name string, preview func(kv.SizedReader)) (kv.Store, error) {
	return v.openStore(name, kv.ProfileState, preview)
}

func (v *Volume) openStore(name string, profile kv.Profile, preview func(kv.SizedReader)) (kv.Store, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.checkUnused(name); err != nil {
		return nil, err
	}
	s := &store{volume: v, name: name, profile: profile, referenceCount: 1, files: &checksumFS{FS: v.options.FS, directory: v.getPath(name)}}
	if v.importedFiles != nil && v.importedFiles.directory == s.files.directory {
		s.files, v.importedFiles = v.importedFiles, nil
	}
	_, err := v.options.FS.Stat(v.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = s.createDatabase()
	}
	if err == nil {
		err = s.openDatabase(preview)
	}
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", v.getPath(name), err)
	}
	v.stores[name] = s
	return s, nil
}

// createDatabase closes the database that it creates. Pebble writes its first
// WAL before it upgrades the format, and takes corruption in a WAL of the old
// format for the end of the log, so that WAL must never hold data.
func (s *store) createDatabase() error {
	v := s.volume
	path := v.newTemporaryPath()
	db, err := pebble.Open(path, s.newPebbleOptions())
	if err == nil {
		err = db.Close()
	}
	if err == nil {
		err = v.renameDurably(path, v.getPath(s.name))
	}
	return errors.Join(err, v.options.FS.RemoveAll(path))
}

func (s *store) openDatabase(preview func(kv.SizedReader)) (err error) {
	v := s.volume
	if _, err := v.options.FS.Stat(v.getPath(s.name, corruptFileName)); err == nil {
		return fmt.Errorf("%w: an earlier read failed its checksum", kv.ErrCorrupt)
	}
	err = s.inspectDatabase(v.getPath(s.name), func(db *pebble.DB) error {
		if preview(databaseReader{db}); s.corrupt.Load() {
			return errors.New("a read failed its checksum")
		}
		return nil
	})
	if err == nil {
		options := s.newPebbleOptions()
		options.ErrorIfNotExists = true
		// Open would wait for a compaction that its own flush has started. If Open fails, it closes the caches that such a compaction uses.
		scheduler := options.Experimental.CompactionScheduler.(*compactionScheduler)
		scheduler.isGranted = true
		if s.db, err = pebble.Open(v.getPath(s.name), options); err == nil {
			scheduler.Done()
		}
	}
	return classifyFileError(err)
}

// Remove implements kv.Volume. It does not wait for snapshots and exports.
func (v *Volume) Remove(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if s := v.stores[name]; s != nil && s.isClosed() {
		s.removed = true
		return nil
	}
	if err := v.checkUnused(name); err != nil {
		return err
	}
	return v.removeDirectory(name)
}

// forgetStore is called when the database of s has been closed.
func (v *Volume) forgetStore(s *store) (err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	delete(v.stores, s.name)
	if s.removed {
		err = v.removeDirectory(s.name)
	}
	return errors.Join(err, v.unlockIfUnused())
}

func (v *Volume) removeDirectory(name string) error {
	path := v.newTemporaryPath()
	if err := v.renameDurably(v.getPath(name), path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return v.options.FS.RemoveAll(path)
}

func (v *Volume) getPath(names ...string) string {
	return v.options.FS.PathJoin(append([]string{v.directory}, names...)...)
}

func (v *Volume) newTemporaryPath() string {
	return v.getPath(fmt.Sprint(temporaryPrefix, v.temporaryCount.Add(1)))
}

// createDirectory durably creates path and its missing ancestors.
func (v *Volume) createDirectory(path string) error {
	parent := v.options.FS.PathDir(path)
	if _, err := v.options.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := v.createDirectory(parent); err != nil {
		return err
	}
	if err := v.options.FS.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return v.syncDirectory(parent)
}

func (v *Volume) renameDurably(oldPath, newPath string) error {
	if err := v.options.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return v.syncDirectory(v.directory)
}

func (v *Volume) syncDirectory(path string) error {
	directory, err := v.options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
