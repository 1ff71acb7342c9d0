package auditlog

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// NewArchiveReader returns a Reader of a log that only archive has, and that ends with the segment last.
// It cannot search with include_inherited.
func NewArchiveReader(archive Archive, last *wire.SegmentHeader) *Reader {
	// A security window that has dropped a record makes a search for security records read the segments.
	chain := &Chain{lastSequence: last.LastSequence, security: window{totalBytes: 1}}
	return &Reader{Store: emptyStore{}, Chain: chain, Floor: model.Time(last.MaxFloorUnixNanos), Archive: archive}
}

// emptyStore supports only scans.
type emptyStore struct{ kv.Reader }

func (emptyStore) Scan(_, _ []byte, _ func(key, value []byte) bool) error { return nil }

func (emptyStore) ScanReverse(_, _ []byte, _ func(key, value []byte) bool) error { return nil }
