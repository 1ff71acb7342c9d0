package state

import (
	"bytes"
	"encoding/binary"

	"polaris.example/grantd/internal/wire"
)

// operationsPerGeneration exceeds the writes that can overtake one between its caller and the log.
const operationsPerGeneration = 1 << 15

// recentOperations shows that a new operation ID has no stored outcome, which a read of the store would search
// every level for. IDs grow with time, so the latest ones suffice. It changes no result, and is not replicated.
type recentOperations struct {
	// generations, the newer first, have every ID above watermark that has an outcome.
	watermark   operationID
	generations [2]operationGeneration
}

type operationGeneration struct {
	hashes map[uint64]struct{}
	maxID  operationID
}

func (id operationID) getHash() uint64 {
	return binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(id[8:])
}

func (id operationID) isAfter(other operationID) bool { return bytes.Compare(id[:], other[:]) > 0 }

func (l loader) loadRecentOperations() *recentOperations {
	recent := &recentOperations{}
	for position := range recent.generations {
		recent.generations[position].hashes = map[uint64]struct{}{}
	}
	l.setError(l.reader.ScanReverse([]byte{prefixOutcome}, []byte{prefixOutcome + 1}, func(key, _ []byte) bool {
		copy(recent.watermark[:], key[1:])
		return false
	}))
	return recent
}

func (r *recentOperations) addID(id operationID) {
	newer, older := &r.generations[0], &r.generations[1]
	if len(newer.hashes) == operationsPerGeneration {
		if older.maxID.isAfter(r.watermark) {
			r.watermark = older.maxID
		}
		clear(older.hashes)
		*newer, *older = *older, *newer
	}
	newer.hashes[id.getHash()] = struct{}{}
	if id.isAfter(newer.maxID) {
		newer.maxID = id
	}
}

func (r *recentOperations) mayHaveOutcome(id operationID) bool {
	_, isInNewer := r.generations[0].hashes[id.getHash()]
	_, isInOlder := r.generations[1].hashes[id.getHash()]
	return isInNewer || isInOlder || !id.isAfter(r.watermark)
}

// putOutcome is the only way to store an outcome.
func (t *transaction) putOutcome(id operationID, caller string, outcome *wire.StoredOutcome) {
	t.recentOperations.addID(id)
	t.putValue(newOutcomeKey(id, caller), outcome)
}
