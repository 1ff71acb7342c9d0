package tables

import (
	"polaris.example/grantd/internal/base/slab"
	"polaris.example/grantd/internal/model"
)

// A workspace above either limit is not reused. A full batch of typical writes needs a quarter.
const (
	maxReusedChangeCount = 64 << 10
	maxReusedBytes       = 16 << 20
)

// workspace is the memory of a transaction, which the next one reuses: every
// allocation brings the next garbage collection nearer, and collections delay checks.
// Nothing that outlives the transaction, such as its summary or a result, may refer to it.
type workspace struct {
	changes []change
	ranks   []changeRank
	// values is the transaction's View.uncommitted.
	values map[string][]byte
	// bytes holds keys and encoded messages.
	bytes slab.Slab[byte]
	// record is the buffer of indexRecord.
	record model.Record
}

func newWorkspace() *workspace { return &workspace{values: map[string][]byte{}} }

// reset invalidates everything that was allocated from w.
func (w *workspace) reset() {
	if max(cap(w.changes), len(w.values)) > maxReusedChangeCount || w.bytes.GetCapacity() > maxReusedBytes {
		*w = *newWorkspace()
		return
	}
	clear(w.changes)
	w.changes = w.changes[:0]
	clear(w.values)
	w.bytes.Reset()
}

func (w *workspace) copyBytes(source []byte) []byte {
	return append(w.bytes.AllocateElements(len(source))[:0], source...)
}
