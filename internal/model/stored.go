package model

// LatestClusterFormat is the newest cluster format that this program knows. Package migration defines the formats.
const LatestClusterFormat = 6

// SavedMark is a copy of the disk mark that survives a reboot.
type SavedMark struct {
	// Mark is nil if there is none.
	Mark []byte
	// IsLatest is true if each mark was durable before anything depended on its sync, in storage
	// that is never restored. Otherwise Mark can be any earlier one, and proves no disk current.
	IsLatest bool
	// HasOtherKey is true if the mark was saved under another peer key, so it may be a copy from a replaced machine.
	HasOtherKey bool
	// Commit is the latest committed entry that the machine had synced under a Raft ID. It is zero if there is none, or
	// a release before format 4 saved the mark. Unlike a sync count, it can be compared with the disk of another machine.
	Commit LogPosition
}

// LogPosition identifies a log entry.
type LogPosition struct{ Term, Index uint64 }

// IsBefore compares terms first, because an accepted data loss raises the term and can lower the index.
func (p LogPosition) IsBefore(other LogPosition) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}
