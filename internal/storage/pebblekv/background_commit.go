package pebblekv

import (
	"errors"
	"hash/maphash"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minBackgroundBatchSize is the size from which inserting a batch into the memtable takes far longer than waking a thread.
	minBackgroundBatchSize = 32 << 10
	// keyFilterBitCount gives a batch of 5,000 keys 2% false positives.
	keyFilterBitCount = 1 << 18
)

var keyFilterSeed = maphash.MakeSeed()

func getKeyFilterBit(key []byte) uint32 {
	return uint32(maphash.Bytes(keyFilterSeed, key) % keyFilterBitCount)
}

// backgroundCommit inserts a batch of a kv.ProfileState store into the memtable while its caller prepares the next one.
// Every operation that could observe the batch waits for it. journal/decisions/write-path.md has the measurements.
type backgroundCommit struct {
	// keyFilter has the bit of each key that the batch sets or deletes, except by range.
	keyFilter    [keyFilterBitCount / 64]uint64
	deletesRange bool
	// err is set before done is closed.
	done chan struct{}
	err  error
}

func (s *store) startCommit(b *batch) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.waitForCommit(); err != nil {
		return err
	}
	if err := s.acquireReference(); err != nil {
		return err
	}
	commit := &backgroundCommit{done: make(chan struct{})}
	for changes := b.changes.Reader(); ; {
		// Reading fails only for a malformed batch, which Commit refuses too.
		kind, key, _, exists, _ := changes.Next()
		if !exists {
			break
		}
		bit := getKeyFilterBit(key)
		commit.keyFilter[bit/64] |= 1 << (bit % 64)
		commit.deletesRange = commit.deletesRange || kind == pebble.InternalKeyKindRangeDelete
	}
	s.lastCommit.Store(commit)
	go func() {
		defer close(commit.done)
		commit.err = errors.Join(s.convertError(b.changes.Commit(pebble.NoSync)), b.changes.Close(), s.releaseReference())
	}()
	return nil
}

// waitForCommit returns the result of the last background commit. A failure is permanent, because no commit starts after it.
func (s *store) waitForCommit() error {
	commit := s.lastCommit.Load()
	if commit == nil {
		return nil
	}
	<-commit.done
	return commit.err
}

// waitForKey is waitForCommit if that commit may change key.
func (s *store) waitForKey(key []byte) error {
	commit, bit := s.lastCommit.Load(), getKeyFilterBit(key)
	if commit == nil || !commit.deletesRange && commit.keyFilter[bit/64]&(1<<(bit%64)) == 0 {
		return nil
	}
	return s.waitForCommit()
}
