// Package operationid mints the IDs that make writes idempotent.
package operationid

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// replaceableSuffix is the last two bytes of a replaceable ID.
const replaceableSuffix = 0x4e57

// New returns a random UUIDv7 with the timestamp now.
func New(now time.Time) string { return newUUID(now).String() }

// NewReplaceable is New for a caller that replaces the ID if the cluster refuses its timestamp in the first call.
// The ID itself carries that statement, so every retry does too, from any process.
func NewReplaceable(now time.Time) string {
	id := newUUID(now)
	binary.BigEndian.PutUint16(id[len(id)-2:], replaceableSuffix)
	return id.String()
}

// IsReplaceable reports whether id has the form that NewReplaceable returns.
func IsReplaceable(id [16]byte) bool {
	return binary.BigEndian.Uint16(id[len(id)-2:]) == replaceableSuffix
}

func newUUID(now time.Time) uuid.UUID {
	id := uuid.New()
	// RFC 9562: 48 bits of Unix milliseconds, the version, and random bits with the variant.
	randomBits := binary.BigEndian.Uint64(id[:]) & 0x0fff
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|0x7000|randomBits)
	return id
}
