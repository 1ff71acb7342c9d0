package storage

import (
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is counted for each entry beside its data, so that limits in
// bytes also bound the number of entries. It exceeds Raft's own encoding overhead.
const entryOverhead = 64

// record is what memory holds of one log entry.
type record struct {
	position
	endOffset uint64        // the total size of the log through this entry, from an arbitrary origin
	entry     *raftpb.Entry // nil if it is not cached
}

func (r record) getSize() uint64 { return uint64(len(r.entry.Data)) + entryOverhead }

// logIndex mirrors the stored log: the position of every entry, and the newest
// entries themselves. It is not safe for concurrent use.
type logIndex struct {
	base       position // precedes records[0]
	baseOffset uint64
	records    []record
	// Exactly the entries after evictedIndex are cached. base.index <= evictedIndex <= last index.
	evictedIndex uint64
	cacheSize    uint64
}

func newLogIndex(base position, cacheSize uint64) logIndex {
	return logIndex{base: base, evictedIndex: base.index, cacheSize: cacheSize}
}

func (x *logIndex) getLastIndex() uint64 { return x.base.index + uint64(len(x.records)) }

// getRecords returns the records in (afterIndex, lastIndex], without copying them.
func (x *logIndex) getRecords(afterIndex, lastIndex uint64) []record {
	return x.records[afterIndex-x.base.index : lastIndex-x.base.index]
}

func (x *logIndex) getPosition(index uint64) (position, error) {
	switch {
	case index < x.base.index:
		return position{}, raft.ErrCompacted
	case index > x.getLastIndex():
		return position{}, raft.ErrUnavailable
	case index == x.base.index:
		return x.base, nil
	}
	return x.records[index-x.base.index-1].position, nil
}

func (x *logIndex) getEndOffset(index uint64) uint64 {
	if index == x.base.index {
		return x.baseOffset
	}
	return x.records[index-x.base.index-1].endOffset
}

// getSize returns the size of the entries in (afterIndex, lastIndex].
func (x *logIndex) getSize(afterIndex, lastIndex uint64) uint64 {
	return x.getEndOffset(lastIndex) - x.getEndOffset(afterIndex)
}

// copyRange returns the position before lo and a copy of the records in [lo, hi)
// that fit in maxSize, but at least one.
func (x *logIndex) copyRange(lo, hi, maxSize uint64) (position, []record, error) {
	if lo <= x.base.index {
		return position{}, nil, raft.ErrCompacted
	}
	if lo > hi || hi-1 > x.getLastIndex() {
		return position{}, nil, raft.ErrUnavailable
	}
	records, startOffset := x.getRecords(lo-1, hi-1), x.getEndOffset(lo-1)
	count := sort.Search(len(records), func(i int) bool { return i > 0 && records[i].endOffset-startOffset > maxSize })
	previous, err := x.getPosition(lo - 1)
	return previous, append([]record(nil), records[:count]...), err
}

// replaceSuffix replaces everything after previousIndex with records, which carry their entries.
func (x *logIndex) replaceSuffix(previousIndex uint64, records []record) {
	clear(x.getRecords(previousIndex, x.getLastIndex()))
	x.records = x.records[:previousIndex-x.base.index]
	x.evictedIndex = min(x.evictedIndex, previousIndex)
	offset := x.getEndOffset(previousIndex)
	for _, added := range records {
		offset += added.getSize()
		added.endOffset = offset
		x.records = append(x.records, added)
	}
	for offset-x.getEndOffset(x.evictedIndex) > x.cacheSize {
		x.records[x.evictedIndex-x.base.index].entry = nil
		x.evictedIndex++
	}
}

// appendUncached appends the position of added to an index that caches no entry.
func (x *logIndex) appendUncached(added record) {
	endOffset := x.getEndOffset(x.getLastIndex()) + added.getSize()
	x.records, x.evictedIndex = append(x.records, record{position: added.position, endOffset: endOffset}), added.index
}

// findTailBase returns the highest index that leaves at least tailSize at or before lastIndex, or else that of x.base.
func (x *logIndex) findTailBase(lastIndex, tailSize uint64) uint64 {
	records, endOffset := x.getRecords(x.base.index, lastIndex), x.getEndOffset(lastIndex)
	return x.base.index + uint64(sort.Search(len(records), func(i int) bool { return endOffset-records[i].endOffset < tailSize }))
}

// dropPrefix drops the entries through baseIndex, which is not below x.base.
func (x *logIndex) dropPrefix(baseIndex uint64) {
	dropped := x.getRecords(x.base.index, baseIndex)
	if len(dropped) == 0 {
		return
	}
	x.base, x.baseOffset = dropped[len(dropped)-1].position, dropped[len(dropped)-1].endOffset
	x.evictedIndex = max(x.evictedIndex, x.base.index)
	clear(dropped)
	x.records = x.records[len(dropped):]
}
