package keyspace

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"polaris.example/grantd/internal/model"
)

// timestampShift extracts the 48-bit timestamp from the first 8 bytes of a UUIDv7.
const timestampShift = 16

// OperationID is a UUIDv7. It starts with its Unix time in milliseconds.
type OperationID [16]byte

// GetTime returns the ID's timestamp, saturated at the end of the range of model.Time.
func (id OperationID) GetTime() model.Time {
	milliseconds := model.Time(binary.BigEndian.Uint64(id[:]) >> timestampShift)
	return min(milliseconds, math.MaxInt64/model.Time(time.Millisecond)) * model.Time(time.Millisecond)
}

// GetFirstOperationID returns the lowest ID of the millisecond that contains instant.
func GetFirstOperationID(instant model.Time) OperationID {
	var id OperationID
	binary.BigEndian.PutUint64(id[:], uint64(max(instant, 0)/model.Time(time.Millisecond))<<timestampShift)
	return id
}

// GetHash folds the ID into 64 bits.
func (id OperationID) GetHash() uint64 {
	return binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(id[8:])
}

// IsAfter compares in key order, which is that of the timestamps.
func (id OperationID) IsAfter(other OperationID) bool { return bytes.Compare(id[:], other[:]) > 0 }
