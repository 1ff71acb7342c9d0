package recovery

import (
	"bytes"
	"encoding/binary"

	"polaris.example/grantd/internal/storage"
)

// Token identifies one sync of a disk. Its second half is random. The sync count
// in the first would not do: two forks of a disk can reach the same count.
type Token = [16]byte

const raftIDSize = 8

// EncodeMark returns the disk mark to store in the witness page after a sync.
func EncodeMark(raftID uint64, token Token) []byte {
	return append(binary.BigEndian.AppendUint64(nil, raftID), token[:]...)
}

// DiskStatus is what the disk mark proves about a disk.
type DiskStatus int

const (
	// Unproven means that the disk may or may not be current.
	Unproven DiskStatus = iota
	// Current means that the replica may resume under the disk's Raft ID.
	Current
	// RolledBack means that the replica synced something that the disk lacks.
	RolledBack
)

// ClassifyDisk compares a disk with the mark found in the witness page. The mark
// can be one sync behind, because a crash can separate a sync from its mark;
// nothing that depends on such a sync was sent or applied.
func ClassifyDisk(mark []byte, raftID uint64, token, previousToken Token) DiskStatus {
	if len(mark) != raftIDSize+len(token) {
		return Unproven
	}
	if !MatchesDisk(mark, token, previousToken) {
		return classifyBySyncCount(mark, token)
	}
	if raftID == 0 || binary.BigEndian.Uint64(mark) != raftID {
		return Unproven
	}
	return Current
}

// MatchesDisk reports whether mark names one of the last two syncs of a disk.
func MatchesDisk(mark []byte, token, previousToken Token) bool {
	markedToken := mark[min(raftIDSize, len(mark)):]
	return bytes.Equal(markedToken, token[:]) || bytes.Equal(markedToken, previousToken[:])
}

// classifyBySyncCount judges a disk that mark does not name. The mark is the older one if the replica has since run without its
// witness. It is as old if it comes from a start with the wrong disk, which continues the count but has no Raft ID.
func classifyBySyncCount(mark []byte, token Token) DiskStatus {
	count, markedCount := storage.GetSyncCount(token), GetMarkedSyncCount(mark)
	if count > markedCount || count == markedCount && count > 0 && binary.BigEndian.Uint64(mark) == 0 {
		return Unproven
	}
	return RolledBack
}

// IsMarkOutdated reports whether the disk has syncs that no crash can have separated from mark.
func IsMarkOutdated(mark []byte, token, previousToken Token) bool {
	return mark != nil && !MatchesDisk(mark, token, previousToken) && storage.GetSyncCount(token) > GetMarkedSyncCount(mark)
}
