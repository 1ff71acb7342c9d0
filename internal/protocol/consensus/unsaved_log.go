package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/storage"
)

// unsavedLog is the end of Raft's log that the disk may lack. It overrides the disk's entries from its first index on.
type unsavedLog struct {
	disk    localdisk.Disk
	entries []*raftpb.Entry
	// hashes has the log's hash at the first elements of entries. It grows on demand.
	hashes [][32]byte
}

// getOffset returns the position of index in entries, which may be past their end. It is negative if only the disk can have index.
func (l *unsavedLog) getOffset(index uint64) int {
	if len(l.entries) == 0 || index < l.entries[0].GetIndex() {
		return -1
	}
	return int(min(index-l.entries[0].GetIndex(), uint64(len(l.entries))))
}

// addEntries replaces the log from the first of entries on.
func (l *unsavedLog) addEntries(entries []*raftpb.Entry) {
	keptCount := max(0, l.getOffset(entries[0].GetIndex()))
	l.entries, l.hashes = append(l.entries[:keptCount], entries...), l.hashes[:min(keptCount, len(l.hashes))]
}

// dropSaved removes those of saved that no later entry has replaced.
func (l *unsavedLog) dropSaved(saved []*raftpb.Entry) {
	count := 0
	for count < min(len(saved), len(l.entries)) && saved[count] == l.entries[count] {
		count++
	}
	l.entries, l.hashes = slices.Delete(l.entries, 0, count), slices.Delete(l.hashes, 0, min(count, len(l.hashes)))
}

// getTerm returns 0 if the log lacks index.
func (l *unsavedLog) getTerm(index uint64) (term uint64) {
	if offset := l.getOffset(index); offset < 0 {
		term, _ = l.disk.Term(index)
	} else if offset < len(l.entries) {
		term = l.entries[offset].GetTerm()
	}
	return term
}

// getEntryHash returns the log's hash at index, or 0 unless the log has that entry with term.
func (l *unsavedLog) getEntryHash(index, term uint64) uint64 {
	offset := l.getOffset(index)
	if offset < 0 {
		return l.disk.GetEntryHash(index, term)
	}
	hash, isRetained := l.disk.GetHash(l.entries[0].GetIndex() - 1)
	if !isRetained || offset == len(l.entries) || l.entries[offset].GetTerm() != term {
		return 0
	}
	for position := len(l.hashes); position <= offset; position++ {
		if position > 0 {
			hash = l.hashes[position-1]
		}
		l.hashes = append(l.hashes, storage.ExtendHash(hash, l.entries[position]))
	}
	return localdisk.TruncateHash(l.hashes[offset])
}

// listEntries returns the entries that the log has in [low, high). It returns none if the disk cannot read the first:
// they are then compacted, or Raft gets the error too.
func (l *unsavedLog) listEntries(low, high uint64) (entries []*raftpb.Entry) {
	savedIndex, _ := l.disk.GetLogPosition()
	if len(l.entries) > 0 {
		savedIndex = l.entries[0].GetIndex() - 1
	}
	if end := min(high, savedIndex+1); low < end {
		var err error
		if entries, err = l.disk.Entries(low, end, math.MaxUint64); err != nil {
			return nil
		}
	}
	return append(entries, l.entries[max(0, l.getOffset(low)):max(0, l.getOffset(high))]...)
}
