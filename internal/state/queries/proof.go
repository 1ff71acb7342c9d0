package queries

// SkipRelease declares that the read returns no linearizable result, so it need not wait for a release.
// It is for a read that only proves the replica current.
func (r *Reader) SkipRelease() { r.changedIndex = max(r.changedIndex, 1) }
