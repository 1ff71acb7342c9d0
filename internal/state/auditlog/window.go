package auditlog

import (
	"cmp"
	"encoding/binary"
	"sort"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

const (
	// DefaultMaxAge is the retention of both windows, and of the archive, until an admin sets one.
	DefaultMaxAge        = 90 * 24 * time.Hour
	defaultCompleteBytes = 128 << 20
	defaultSecurityBytes = 512 << 20
	// maxUnsealedBytes bounds the records that outlive the retention because the archive has not sealed them.
	maxUnsealedBytes = 1 << 30
)

// window is the retained suffix of a series of records under one key prefix.
type window struct {
	prefix byte
	// totalBytes is the size of all records ever appended: the offset of the next.
	totalBytes uint64
	maxAge     time.Duration
	maxBytes   uint64
	// A record exists if its offset and its floor are at least these. They never
	// decrease, so a longer retention revives no record that a replica has deleted.
	minOffset uint64
	minFloor  model.Time
}

func (w *window) toStored() *wire.StoredAuditWindow {
	return &wire.StoredAuditWindow{
		TotalBytes:        w.totalBytes,
		MaxAgeNanos:       int64(w.maxAge),
		MaxBytes:          w.maxBytes,
		MinOffset:         w.minOffset,
		MinFloorUnixNanos: int64(w.minFloor),
	}
}

func decodeWindow(stored *wire.StoredAuditWindow, prefix byte, defaultBytes uint64) window {
	return window{
		prefix: prefix, totalBytes: stored.GetTotalBytes(),
		maxAge: cmp.Or(time.Duration(stored.GetMaxAgeNanos()), DefaultMaxAge), maxBytes: cmp.Or(stored.GetMaxBytes(), defaultBytes),
		minOffset: stored.GetMinOffset(), minFloor: model.Time(stored.GetMinFloorUnixNanos()),
	}
}

func (w *window) advanceRetention(floor, firstFloor model.Time) {
	w.minOffset = max(w.minOffset, w.totalBytes-min(w.totalBytes, w.maxBytes))
	if floor.Add(-w.maxAge) > firstFloor {
		w.minFloor = max(w.minFloor, floor.Add(-w.maxAge))
	}
}

func (w *window) isRetained(position recordPosition) bool {
	return position.offset >= w.minOffset && position.floor >= w.minFloor
}

// setBounds keeps a bound that is not set.
func (w *window) setBounds(maxAge *durationpb.Duration, maxBytes uint64) {
	w.maxAge = cmp.Or(maxAge.AsDuration(), w.maxAge)
	w.maxBytes = cmp.Or(maxBytes, w.maxBytes)
}

// recordPosition is the key of a record. All three fields ascend along a window,
// so a binary search by any of them decodes no record.
type recordPosition struct {
	sequence uint64
	floor    model.Time
	offset   uint64
}

func newSequencePrefix(prefix byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, sequence)
}

func (p recordPosition) toKey(prefix byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(newSequencePrefix(prefix, p.sequence), uint64(p.floor)), p.offset)
}

func parseRecordKey(key []byte) recordPosition {
	return recordPosition{binary.BigEndian.Uint64(key[1:]), model.Time(binary.BigEndian.Uint64(key[9:])), binary.BigEndian.Uint64(key[17:])}
}

// findFirstRecord returns the first retained record of w whose floor is at least
// minFloor, or the position after the last record if there is none.
func (r *Reader) findFirstRecord(w *window, minFloor model.Time) recordPosition {
	end := recordPosition{sequence: r.Chain.lastSequence + 1, floor: r.Floor, offset: w.totalBytes}
	seekRecord := func(sequence int) recordPosition {
		position := end
		r.scanRange(newSequencePrefix(w.prefix, uint64(sequence)), []byte{w.prefix + 1}, func(key, _ []byte) bool {
			position = parseRecordKey(key)
			return false
		})
		return position
	}
	return seekRecord(sort.Search(int(end.sequence), func(sequence int) bool {
		position := seekRecord(sequence)
		return position == end || w.isRetained(position) && position.floor >= minFloor
	}))
}
