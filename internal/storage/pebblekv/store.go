package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"polaris.example/grantd/internal/state/kv"
)

// store is one database. Pebble panics if it is used after Close, so every
// operation holds a reference, and the last release closes it.
type store struct {
	volume   *Volume
	name     string
	profile  kv.Profile
	db       *pebble.DB
	files    *checksumFS
	markOnce sync.Once
	corrupt  atomic.Bool
	removed  bool // guarded by volume.mutex

	// lastCommit is nil before the first background commit. commitMutex serializes its changes.
	lastCommit  atomic.Pointer[backgroundCommit]
	commitMutex sync.Mutex

	mutex          sync.Mutex
	closed         bool
	referenceCount int // running operations and open snapshots, plus one until Close
}

func (s *store) acquireReference() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return kv.ErrClosed
	}
	s.referenceCount++
	return nil
}

func (s *store) releaseReference() error {
	s.mutex.Lock()
	s.referenceCount--
	isLast := s.referenceCount == 0
	s.mutex.Unlock()
	if !isLast {
		return nil
	}
	return errors.Join(s.db.Close(), s.volume.forgetStore(s))
}

// runOperation calls operation while the database is open and has every committed batch.
func (s *store) runOperation(operation func() error) error {
	if err := s.waitForCommit(); err != nil {
		return err
	}
	return s.runWhileOpen(operation)
}

func (s *store) runWhileOpen(operation func() error) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	return errors.Join(s.convertError(operation()), s.releaseReference())
}

func (s *store) isClosed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closed
}

func (s *store) Close() error {
	s.mutex.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	return errors.Join(s.waitForCommit(), s.releaseReference())
}

func (s *store) Get(key []byte) (value []byte, found bool, err error) {
	if err := s.waitForKey(key); err != nil {
		return nil, false, err
	}
	err = s.runWhileOpen(func() (err error) {
		value, found, err = getValue(s.db, key)
		return err
	})
	return value, found, err
}

func (s *store) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.runOperation(func() error { return scanRange(s.db, lower, upper, false, visit) })
}

func (s *store) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.runOperation(func() error { return scanRange(s.db, lower, upper, true, visit) })
}

func (s *store) EstimateSize(lower, upper []byte) (size uint64, err error) {
	err = s.runOperation(func() (err error) {
		size, err = s.db.EstimateDiskUsage(lower, upper)
		return err
	})
	return size, err
}

func (s *store) Flush() error { return s.runOperation(s.db.Flush) }

func (s *store) NewSnapshot() (kv.Snapshot, error) {
	if err := s.waitForCommit(); err != nil {
		return nil, err
	}
	if err := s.acquireReference(); err != nil {
		return nil, err
	}
	view := s.db.NewSnapshot()
	return &snapshot{store: s, view: view, release: sync.OnceValue(func() error {
		return errors.Join(view.Close(), s.releaseReference())
	})}, nil
}

type snapshot struct {
	store   *store
	view    *pebble.Snapshot
	release func() error
}

func (s *snapshot) Get(key []byte) ([]byte, bool, error) {
	value, found, err := getValue(s.view, key)
	return value, found, s.store.convertError(err)
}

// GetEach keeps one iterator, whose open tables and blocks serve the next seek.
func (s *snapshot) GetEach(keys iter.Seq[[]byte], visit func(key, value []byte) bool) error {
	iterator, err := s.view.NewIter(nil)
	if err != nil {
		return s.store.convertError(err)
	}
	for key := range keys {
		found := iterator.SeekPrefixGE(key)
		if iterator.Error() != nil {
			break
		}
		if found {
			if value, err := iterator.ValueAndErr(); err != nil || !visit(key, value) {
				break
			}
		}
	}
	return s.store.convertError(iterator.Close()) // returns the error of the last seek
}

func (s *snapshot) SeekKeys(target []byte, visit func(key []byte) []byte) error {
	iterator, err := s.view.NewIter(nil)
	if err != nil {
		return s.store.convertError(err)
	}
	for target != nil && advanceIterator(iterator, target) {
		target = visit(iterator.Key())
	}
	return s.store.convertError(iterator.Close()) // returns the error of the last seek
}

// stepsPerSeek steps of an iterator cost about as much as a seek, which visits every level of the database.
const stepsPerSeek = 32

// advanceIterator is SeekGE for a target above the iterator's key.
func advanceIterator(iterator *pebble.Iterator, target []byte) bool {
	for stepCount := 0; stepCount < stepsPerSeek && iterator.Valid(); stepCount++ {
		if !iterator.Next() || bytes.Compare(iterator.Key(), target) >= 0 {
			return iterator.Valid()
		}
	}
	return iterator.SeekGE(target)
}

func (s *snapshot) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.store.convertError(scanRange(s.view, lower, upper, false, visit))
}

func (s *snapshot) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.store.convertError(scanRange(s.view, lower, upper, true, visit))
}

func (s *snapshot) Close() error { return s.release() }

func getValue(reader pebble.Reader, key []byte) ([]byte, bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}

func scanRange(reader pebble.Reader, lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	start, advance := iterator.First, iterator.Next
	if reverse {
		start, advance = iterator.Last, iterator.Prev
	}
	for valid := start(); valid; valid = advance() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return iterator.Close() // returns the first error of the iteration
}

// batch ignores the errors of Pebble's methods, which only an indexed batch can return.
type batch struct {
	store   *store
	changes *pebble.Batch
}

// maxReusedBatchSize holds a full batch of applied writes. Pebble would reuse only a buffer of up to 1 MiB.
const maxReusedBatchSize = 8 << 20

func (s *store) NewBatch() kv.Batch {
	return &batch{store: s, changes: s.db.NewBatch(pebble.WithMaxRetainedSizeBytes(maxReusedBatchSize))}
}

func (b *batch) Set(key, value []byte) { _ = b.changes.Set(key, value, nil) }
func (b *batch) Delete(key []byte)     { _ = b.changes.Delete(key, nil) }

func (b *batch) DeleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) < 0 {
		_ = b.changes.DeleteRange(lower, upper, nil)
	}
}

func (b *batch) Commit(sync bool) error {
	s := b.store
	if sync && s.profile == kv.ProfileState {
		return kv.ErrSyncUnsupported
	}
	if s.corrupt.Load() {
		return fmt.Errorf("store %q: %w", s.name, kv.ErrCorrupt)
	}
	if s.profile == kv.ProfileState && b.changes.Len() >= minBackgroundBatchSize {
		return s.startCommit(b)
	}
	defer b.changes.Close()
	if sync && b.changes.Empty() {
		_ = b.changes.LogData(nil, nil) // Pebble skips an empty batch, and with it the sync of earlier ones
	}
	return s.runOperation(func() error { return b.changes.Commit(&pebble.WriteOptions{Sync: sync}) })
}
