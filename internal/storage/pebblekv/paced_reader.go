package pebblekv

import (
	"github.com/cockroachdb/pebble/v2"

	"polaris.example/grantd/internal/base/background"
)

// keysPerStep take a scan a small part of the Pacer's slice.
const keysPerStep = 128

// pacedReader is a kv.Reader whose scans yield their core to checks. It is not safe for concurrent use.
type pacedReader struct {
	db       *pebble.DB
	pacer    background.Pacer
	keyCount int
}

func (r *pacedReader) Get(key []byte) ([]byte, bool, error) { return getValue(r.db, key) }

func (r *pacedReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return scanRange(r.db, lower, upper, false, r.paceVisits(visit))
}

func (r *pacedReader) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return scanRange(r.db, lower, upper, true, r.paceVisits(visit))
}

func (r *pacedReader) paceVisits(visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		if r.keyCount++; r.keyCount%keysPerStep == 0 {
			r.pacer.YieldIfDue()
		}
		return visit(key, value)
	}
}
