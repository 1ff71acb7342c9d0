package pebblekv

import "github.com/cockroachdb/pebble/v2"

// keysPerStep take a scan a small part of a background.Pacer's slice.
const keysPerStep = 128

// steppedReader is a kv.Reader whose scans call endStep after every keysPerStep keys. It is not safe for concurrent use.
type steppedReader struct {
	db       *pebble.DB
	endStep  func()
	keyCount int
}

func (r *steppedReader) Get(key []byte) ([]byte, bool, error) { return getValue(r.db, key) }

func (r *steppedReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return scanRange(r.db, lower, upper, false, r.countVisits(visit))
}

func (r *steppedReader) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return scanRange(r.db, lower, upper, true, r.countVisits(visit))
}

func (r *steppedReader) countVisits(visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		if r.keyCount++; r.keyCount%keysPerStep == 0 {
			r.endStep()
		}
		return visit(key, value)
	}
}
