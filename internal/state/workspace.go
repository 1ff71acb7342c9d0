package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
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
	// values is the transaction's storeReader.uncommitted.
	values map[string][]byte
	// bytes holds keys and encoded messages.
	bytes  slab[byte]
	writes slab[auditedWrite]
	calls  slab[auditedCall]
	// These two last for one write.
	currentOutcome wire.StoredOutcome
	currentGrant   wire.StoredGrant
}

type auditedWrite struct {
	event  pb.AuditEvent
	change pb.Change
}

type auditedCall struct {
	call   pb.AuditCall
	caller pb.AuditCaller
}

func newWorkspace() *workspace { return &workspace{values: map[string][]byte{}} }

// reset invalidates everything that was allocated from w.
func (w *workspace) reset() {
	if cap(w.changes) > maxReusedChangeCount || cap(w.bytes.elements) > maxReusedBytes {
		*w = *newWorkspace()
		return
	}
	clear(w.changes)
	w.changes = w.changes[:0]
	clear(w.values)
	w.bytes.reset()
	w.writes.reset()
	w.calls.reset()
}

func (w *workspace) copyBytes(source []byte) []byte {
	return append(w.bytes.allocateElements(len(source))[:0], source...)
}

// slab allocates zeroed elements from one array, which it replaces with a larger one when it is full.
type slab[T any] struct{ elements []T }

func (s *slab[T]) allocateElements(count int) []T {
	if count > cap(s.elements)-len(s.elements) {
		s.elements = make([]T, 0, 2*cap(s.elements)+count)
	}
	start := len(s.elements)
	s.elements = s.elements[:start+count]
	return s.elements[start : start+count : start+count]
}

func (s *slab[T]) reset() {
	clear(s.elements)
	s.elements = s.elements[:0]
}
