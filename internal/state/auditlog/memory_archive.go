package auditlog

import (
	"bytes"
	"sort"
	"sync"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxUnsealedAge is below model.RetryWindow, after which the state no longer shows what a revocation ended.
	maxUnsealedAge = model.RetryWindow - 10*time.Minute
	// maxUnsealedCount keeps the backlog far below the size at which the state drops unsealed records.
	maxUnsealedCount   = 4096
	memorySegmentBytes = 4 << 20
)

// MemoryArchive is an Archive of one history that keeps every segment in memory. It is safe for concurrent use.
// The zero value is empty.
type MemoryArchive struct {
	mutex    sync.Mutex
	segments []memorySegment
	// sealedFloor is the floor at the last call of SealBacklog, which no unsealed record precedes.
	sealedFloor model.Time
}

type memorySegment struct {
	header  *wire.SegmentHeader
	encoded []byte
}

// IsSealDue reports whether SealBacklog must precede a log entry with nextFloor. lastSequence is that of the last audit record.
func (a *MemoryArchive) IsSealDue(lastSequence uint64, nextFloor model.Time) bool {
	unsealedCount := lastSequence - a.GetSealedSequence(0)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return unsealedCount >= maxUnsealedCount || a.sealedFloor.Add(maxUnsealedAge) <= nextFloor
}

// SealBacklog adds the unsealed records of log. Its calls must not overlap.
func (a *MemoryArchive) SealBacklog(log *Reader) error {
	var builder audit.SegmentBuilder
	for first := a.GetSealedSequence(0) + 1; first <= log.Chain.lastSequence; first = a.GetSealedSequence(0) + 1 {
		if err := log.ReadBacklog(&builder, first, memorySegmentBytes); err != nil {
			return err
		}
		encoded, err := builder.Encode()
		if err != nil {
			return err
		}
		header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
		if err != nil {
			return err
		}
		a.mutex.Lock()
		a.segments = append(a.segments, memorySegment{header, bytes.Clone(encoded)})
		a.mutex.Unlock()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sealedFloor = log.Floor
	return nil
}

// findSegment returns the zero value if sequence is not sealed.
func (a *MemoryArchive) findSegment(sequence uint64) memorySegment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := sort.Search(len(a.segments), func(index int) bool { return a.segments[index].header.LastSequence >= sequence })
	if index == len(a.segments) {
		return memorySegment{}
	}
	return a.segments[index]
}

// GetSealedSequence implements Archive.
func (a *MemoryArchive) GetSealedSequence(uint64) uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.segments) == 0 {
		return 0
	}
	return a.segments[len(a.segments)-1].header.LastSequence
}

// FindSpan implements Archive.
func (a *MemoryArchive) FindSpan(historyID, sequence uint64) Span {
	sealedSequence := a.GetSealedSequence(historyID)
	if sequence <= sealedSequence {
		return Span{SegmentHeader: a.findSegment(sequence).header}
	}
	gap := NoArchive{}.FindSpan(historyID, sequence)
	gap.FirstSequence = sealedSequence + 1
	return gap
}

// FindCompleteSequence implements Archive.
func (a *MemoryArchive) FindCompleteSequence(historyID, end uint64) uint64 {
	if end > a.GetSealedSequence(historyID)+1 {
		return end
	}
	return 1
}

// SearchSegment implements Archive.
func (a *MemoryArchive) SearchSegment(header *wire.SegmentHeader, keys audit.SearchKeys, text []byte) ([]*wire.SegmentRecord, int, error) {
	encoded := a.findSegment(header.FirstSequence).encoded
	if mayMatch, err := keys.MayMatch(bytes.NewReader(encoded), header); !mayMatch {
		return nil, 0, err
	}
	return audit.SearchSegment(encoded, text)
}

// ReadSegment implements Archive.
func (a *MemoryArchive) ReadSegment(header *wire.SegmentHeader) ([]*wire.SegmentRecord, error) {
	return audit.DecodeSegment(a.findSegment(header.FirstSequence).encoded)
}
