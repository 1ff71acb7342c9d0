package model

// LatestClusterFormat is the newest cluster format that this program knows. Package state defines the formats.
const LatestClusterFormat = 4

// SavedMark is a copy of the disk mark that survives a reboot.
type SavedMark struct {
	// Mark is nil if there is none.
	Mark []byte
	// IsLatest is true if each mark was durable before anything depended on its sync, in storage
	// that is never restored. Otherwise Mark can be any earlier one, and proves no disk current.
	IsLatest bool
	// HasOtherKey is true if the mark was saved under another peer key, so it may be a copy from a replaced machine.
	HasOtherKey bool
}
