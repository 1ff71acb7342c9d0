package metering

import (
	"cmp"
	"iter"

	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// meteredReader counts every access to the store, so no write or query can omit one. A failed yield appears as a failed read.
type meteredReader struct {
	source kv.Reader
	meter  *Meter
}

func (r meteredReader) Get(key []byte) ([]byte, bool, error) {
	if r.meter.yieldError != nil {
		return nil, false, r.meter.yieldError
	}
	value, found, err := r.source.Get(key)
	r.meter.CountAccess(StepsPerGet, value)
	return value, found, err
}

func (r meteredReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return r.runIterator(func() error { return r.source.Scan(lower, upper, r.wrapVisitor(StepsPerNextKey, visit)) })
}

func (r meteredReader) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return r.runIterator(func() error { return r.source.ScanReverse(lower, upper, r.wrapVisitor(StepsPerNextKey, visit)) })
}

func (r meteredReader) runIterator(iterate func() error) error {
	if !r.meter.CountAccess(stepsPerSeek, nil) {
		return r.meter.yieldError
	}
	err := iterate()
	return cmp.Or(err, r.meter.yieldError)
}

func (r meteredReader) wrapVisitor(stepsPerKey int, visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool { return r.meter.CountAccess(stepsPerKey, value) && visit(key, value) }
}

// meteredSnapshot is a meteredReader that implements kv.Snapshot.
type meteredSnapshot struct {
	meteredReader
	snapshot kv.Snapshot
}

func (s meteredSnapshot) GetEach(keys iter.Seq[[]byte], visit func(key, value []byte) bool) error {
	countedKeys := func(yield func([]byte) bool) {
		keys(func(key []byte) bool { return s.meter.CountAccess(StepsPerGet, nil) && yield(key) })
	}
	return s.runIterator(func() error { return s.snapshot.GetEach(countedKeys, s.wrapVisitor(0, visit)) })
}

func (s meteredSnapshot) SeekKeys(target []byte, visit func(key []byte) []byte) error {
	return s.runIterator(func() error {
		return s.snapshot.SeekKeys(target, func(key []byte) []byte {
			if !s.meter.CountAccess(StepsPerGet, nil) {
				return nil
			}
			return visit(key)
		})
	})
}

func (s meteredSnapshot) Close() error { return s.snapshot.Close() }

// meteredArchive gives each segment a slice of its own. A segment is not divided, so that no waiting query holds one in memory.
type meteredArchive struct {
	auditlog.Archive
	meter *Meter
}

func (a meteredArchive) waitForSlice() error {
	a.meter.hasReadArchive = true
	a.meter.endSlice()
	return a.meter.yieldError
}

func (a meteredArchive) SearchSegment(header *wire.SegmentHeader, keys audit.SearchKeys, text []byte) ([]*wire.SegmentRecord, int, error) {
	if err := a.waitForSlice(); err != nil {
		return nil, 0, err
	}
	return a.Archive.SearchSegment(header, keys, text)
}

func (a meteredArchive) ReadSegment(header *wire.SegmentHeader) ([]*wire.SegmentRecord, error) {
	if err := a.waitForSlice(); err != nil {
		return nil, err
	}
	return a.Archive.ReadSegment(header)
}

// WrapReader returns a reader that counts each access to source.
func (m *Meter) WrapReader(source kv.Reader) kv.Reader { return meteredReader{source, m} }

// WrapSnapshot returns a snapshot that counts each access to source.
func (m *Meter) WrapSnapshot(source kv.Snapshot) kv.Snapshot {
	return meteredSnapshot{meteredReader{source, m}, source}
}

// WrapArchive returns an archive that yields before it reads a segment of source.
func (m *Meter) WrapArchive(source auditlog.Archive) auditlog.Archive {
	return meteredArchive{source, m}
}
