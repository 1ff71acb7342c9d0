package recovery

import (
	"encoding/binary"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/storage"
)

// GetMarkedSyncCount returns the sync count of the token in mark, or 0.
func GetMarkedSyncCount(mark []byte) uint64 {
	if len(mark) != raftIDSize+len(Token{}) {
		return 0
	}
	return storage.GetSyncCount(Token(mark[raftIDSize:]))
}

// SavedMark is a copy of the disk mark that survives a reboot.
type SavedMark = model.SavedMark

// ClassifyDiskByBothMarks is ClassifyDisk with the saved mark as a second source.
func ClassifyDiskByBothMarks(pageMark []byte, saved SavedMark, raftID uint64, token, previousToken Token) DiskStatus {
	if saved.IsLatest {
		// A replica that resumed by the saved mark may not have reached the page since.
		pageMark = nil
		if ClassifyDisk(saved.Mark, raftID, token, previousToken) == Current {
			return Current
		}
	}
	// The page can match such a disk too, if the replica has since run without its witness.
	if storage.GetSyncCount(token) < GetMarkedSyncCount(saved.Mark) {
		return RolledBack
	}
	return ClassifyDisk(pageMark, raftID, token, previousToken)
}

// MayBeForeignDisk reports whether a disk that no mark contradicts may come from another machine, and lack what either has acknowledged.
func MayBeForeignDisk(pageMark []byte, saved SavedMark, token, previousToken Token) bool {
	isAheadOfPage := IsMarkOutdated(pageMark, token, previousToken)
	switch {
	case len(saved.Mark) < raftIDSize, saved.HasOtherKey, saved.IsLatest && IsMarkOutdated(saved.Mark, token, previousToken):
		return true
	case saved.Commit.Index != 0:
		// The log has reached saved.Commit, but the page has no position to compare it with.
		return isAheadOfPage && GetMarkedSyncCount(saved.Mark) < GetMarkedSyncCount(pageMark)
	default:
		hasRunRaft := binary.BigEndian.Uint64(saved.Mark) != 0
		return isAheadOfPage || !hasRunRaft && storage.GetSyncCount(token) > 0 && !MatchesDisk(saved.Mark, token, previousToken)
	}
}
