package storage

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/state/kv"
)

// The methods in this file are safe for concurrent use with all others. The
// first four have the names, semantics and errors of raft.Storage.

// FirstIndex returns the index of the oldest retained entry, or LastIndex+1 if there is none.
func (d *Disk) FirstIndex() (uint64, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.index.base.index + 1, nil
}

// LastIndex returns the index of the newest entry.
func (d *Disk) LastIndex() (uint64, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.index.getLastIndex(), nil
}

// Term returns the term at an index in [FirstIndex-1, LastIndex].
func (d *Disk) Term(index uint64) (uint64, error) {
	found, err := d.getPosition(index)
	return found.term, err
}

// Entries returns the entries in [lo, hi) that fit in maxSize bytes, but at least
// one. The caller owns the slice and must not modify the entries.
func (d *Disk) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	records, err := d.readRecords(lo, hi, maxSize)
	if err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, len(records))
	for i := range records {
		entries[i] = records[i].entry
	}
	return entries, nil
}

// GetHash returns the chain hash at an index in [FirstIndex-1, LastIndex].
func (d *Disk) GetHash(index uint64) ([32]byte, bool) {
	found, err := d.getPosition(index)
	return found.hash, err == nil
}

// ExtendHash returns the chain hash at entry. previous is the one at the preceding index.
func ExtendHash(previous [32]byte, entry *raftpb.Entry) [32]byte {
	return position{hash: previous}.chainEntry(entry).hash
}

func (d *Disk) getPosition(index uint64) (position, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.index.getPosition(index)
}

func (d *Disk) copyRange(lo, hi, maxSize uint64) (position, []record, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.index.copyRange(lo, hi, maxSize)
}

// readRecords is Entries with positions.
func (d *Disk) readRecords(lo, hi, maxSize uint64) ([]record, error) {
	_, records, err := d.copyRange(lo, hi, maxSize)
	if len(records) == 0 || records[0].entry != nil {
		return records, err
	}
	// The log may have been rewritten before the lock was acquired, so look again.
	d.rewriteMutex.RLock()
	defer d.rewriteMutex.RUnlock()
	previous, records, err := d.copyRange(lo, hi, maxSize)
	if err != nil {
		return nil, err
	}
	if err := d.getFailure(); err != nil {
		return nil, err // after a failed write the store may differ from the index without being corrupt
	}
	loadedCount, last := 0, records[len(records)-1].position
	err = scanEntries(d.log, previous, last.index, func(loaded record) {
		records[loadedCount].entry = loaded.copyData().entry
		previous = loaded.position
		loadedCount++
	})
	if err == nil && previous != last {
		err = fmt.Errorf("%w: the stored entries differ from the ones that were saved", kv.ErrCorrupt)
	}
	if err != nil {
		return nil, d.recordCorruption(fmt.Errorf("read entries %d to %d: %w", lo, last.index, err))
	}
	return records, nil
}
