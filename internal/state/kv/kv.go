// Package kv defines the ordered key-value interfaces that the log and the
// state machine are stored through. Production uses Pebble (package pebblekv);
// the simulator uses memory with crash semantics (package memorykv).
package kv

import (
	"errors"
	"io"
	"iter"
)

// ErrCorrupt is wrapped by errors that report damaged data, as opposed to a failed device.
var ErrCorrupt = errors.New("stored data is corrupt")

// ErrNoSpace is wrapped by the error of an Import that does not fit on the disk.
var ErrNoSpace = errors.New("the disk has no space for the image")

// ErrClosed is returned by a store after Close.
var ErrClosed = errors.New("store is closed")

// ErrSyncUnsupported is returned by a synced commit to a ProfileState store.
var ErrSyncUnsupported = errors.New("a store with ProfileState cannot sync a commit")

// Reader reads an ordered set of keys.
type Reader interface {
	// Get returns a copy of the value of key.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan calls visit for each key in [lower, upper) in ascending order until
	// visit returns false. The slices are valid only during the call. A nil
	// bound is unlimited.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
	// ScanReverse is Scan in descending order.
	ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error
}

// SizedReader is a Reader whose keys can be divided for a parallel scan. It is safe for concurrent use.
type SizedReader interface {
	Reader
	// EstimateSize returns roughly the stored bytes of the keys from lower to upper,
	// where lower <= upper. It may ignore the batches that are not flushed.
	EstimateSize(lower, upper []byte) (uint64, error)
}

// Batch collects changes that commit atomically. Its methods copy their
// arguments. Reading the store does not show them before Commit.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys in [lower, upper).
	DeleteRange(lower, upper []byte)
	// Commit applies the changes and releases the batch. With sync, it returns
	// once this batch and all earlier ones are durable.
	Commit(sync bool) error
}

// ReadingBatch is a Batch that reads the stored value of a key that it changes, unless its caller has supplied that.
type ReadingBatch interface {
	Batch
	// ObserveStoredValue takes the result of a read of the store that followed the creation of the batch.
	ObserveStoredValue(key, value []byte, found bool)
}

// Snapshot is an immutable view of a store. It stays usable after the store's Close.
type Snapshot interface {
	Reader
	// GetEach calls visit for each of keys that exists, until visit returns false. For
	// ascending keys it is much faster than Get. The value is valid only during the call.
	GetEach(keys iter.Seq[[]byte], visit func(key, value []byte) bool) error
	// SeekKeys calls visit with the lowest key at or above target, and repeats that with the target that visit
	// returns, until that is nil or above all keys. It is much faster than a Scan for each target. A target must
	// be above the visited key, which is valid only during the call, and may reuse the memory of the last target.
	SeekKeys(target []byte, visit func(key []byte) (nextTarget []byte)) error
	Close() error
}

// Store is one database. It is safe for concurrent use. After a crash it holds
// a prefix of the committed batches that includes every durable one.
type Store interface {
	SizedReader
	NewBatch() Batch
	// NewSnapshot fails once the store is closed.
	NewSnapshot() (Snapshot, error)
	// Flush makes every committed batch durable.
	Flush() error
	// Export streams a checksummed image that holds at least every batch
	// committed before the call. It does not block writers. Unless verify is nil, it
	// reads the image's contents, one call at a time, and its error leaves the image incomplete.
	Export(writer io.Writer, verify func(image Reader) error) error
	// Close releases the store once its snapshots and exports have ended.
	Close() error
}

// Profile selects how a store is tuned.
type Profile int

const (
	// ProfileLog is for appends with frequent syncs.
	ProfileLog Profile = iota
	// ProfileState is for data that a log can replay: only Flush makes it
	// durable, and Commit must not be asked to sync.
	ProfileState
)

// Volume is a set of named stores on one disk.
type Volume interface {
	// Open opens the store, creating it if it does not exist.
	Open(name string, profile Profile) (Store, error)
	// Import durably creates a store from an image written by Store.Export.
	// It reads no further than the end of the image.
	Import(name string, reader io.Reader) error
	// Remove deletes a closed store, once its snapshots and exports have ended.
	Remove(name string) error
	// List returns the names of all stores in ascending order.
	List() ([]string, error)
}

// PreviewVolume is a Volume that lets a caller read a store with ProfileState before it is open. The reader
// of a preview is tuned for scans, and is valid only during the call. Neither method need call preview.
type PreviewVolume interface {
	Volume
	// OpenWithPreview is Open. It calls preview first, while no compaction runs.
	OpenWithPreview(name string, preview func(SizedReader)) (Store, error)
	// ImportWithPreview is Import. It calls preview on another goroutine while the image arrives, and waits for it.
	// A read blocks until its part of the image is there, and fails once the import has failed.
	ImportWithPreview(name string, reader io.Reader, preview func(SizedReader)) error
}
