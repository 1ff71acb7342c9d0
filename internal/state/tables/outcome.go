package tables

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// operationsPerGeneration exceeds the writes that can overtake one between its caller and the log.
const operationsPerGeneration = 1 << 15

// recentOperations shows that a new operation ID has no stored outcome, which a read of the store would search
// every level for. IDs grow with time, so the latest ones suffice. It changes no result, and is not replicated.
type recentOperations struct {
	// generations, the newer first, have every ID above watermark that has an outcome.
	watermark   keyspace.OperationID
	generations [2]operationGeneration
}

type operationGeneration struct {
	hashes map[uint64]struct{}
	maxID  keyspace.OperationID
}

func newRecentOperations() *recentOperations {
	recent := &recentOperations{}
	for position := range recent.generations {
		recent.generations[position].hashes = map[uint64]struct{}{}
	}
	return recent
}

func (l loader) loadRecentOperations() *recentOperations {
	recent := newRecentOperations()
	l.SetError(l.reader.ScanReverse([]byte{keyspace.PrefixOutcome}, []byte{keyspace.PrefixOutcome + 1}, func(key, _ []byte) bool {
		copy(recent.watermark[:], key[1:])
		return false
	}))
	return recent
}

func (r *recentOperations) addID(id keyspace.OperationID) {
	newer, older := &r.generations[0], &r.generations[1]
	if len(newer.hashes) == operationsPerGeneration {
		if older.maxID.IsAfter(r.watermark) {
			r.watermark = older.maxID
		}
		clear(older.hashes)
		*newer, *older = *older, *newer
	}
	newer.hashes[id.GetHash()] = struct{}{}
	if id.IsAfter(newer.maxID) {
		newer.maxID = id
	}
}

func (r *recentOperations) mayHaveOutcome(id keyspace.OperationID) bool {
	_, isInNewer := r.generations[0].hashes[id.GetHash()]
	_, isInOlder := r.generations[1].hashes[id.GetHash()]
	return isInNewer || isInOlder || !id.IsAfter(r.watermark)
}

// OutcomeWriter records the outcome of each operation ID.
type OutcomeWriter struct{ transaction *Transaction }

// PutOutcome is the only way to store an outcome.
func (w OutcomeWriter) PutOutcome(id keyspace.OperationID, caller string, outcome *wire.StoredOutcome) {
	w.transaction.database.recentOperations.addID(id)
	w.transaction.putValue(newOutcomeKey(id, caller), outcome)
}

// GetOutcome returns nil if caller has not used id, or if id has left the retry window.
func (w OutcomeWriter) GetOutcome(id keyspace.OperationID, caller string) *wire.StoredOutcome {
	if !w.transaction.database.recentOperations.mayHaveOutcome(id) {
		return nil
	}
	return w.transaction.findOutcome(id, caller)
}

// HasOutcome reports whether GetOutcome would return an outcome for the caller's id.
func (v *View) HasOutcome(id keyspace.OperationID, caller string) bool {
	return v.findOutcome(id, caller) != nil
}

// findOutcome hides the outcomes that have left the retry window, because each process deletes them on its own schedule.
func (v *View) findOutcome(id keyspace.OperationID, caller string) *wire.StoredOutcome {
	recorded := &wire.StoredOutcome{}
	if HasLeftRetryWindow(id, v.Summary.Floor) || !v.getValue(newOutcomeKey(id, caller), recorded) {
		return nil
	}
	return recorded
}

// HasLeftRetryWindow reports whether the timestamp of id is more than model.RetryWindow before floor.
func HasLeftRetryWindow(id keyspace.OperationID, floor model.Time) bool {
	return id.GetTime() < floor.Add(-model.RetryWindow)
}

// ListClosedIDs returns the ranges of operation IDs that a lowered floor has closed. The caller must not modify them.
func (s *Summary) ListClosedIDs() []*wire.StoredClosedIDs { return s.closedIDs }

// AddClosedIDs closes a range of operation IDs permanently.
func (w OutcomeWriter) AddClosedIDs(closed *wire.StoredClosedIDs) {
	w.transaction.Summary.closedIDs = append(slices.Clip(w.transaction.Summary.closedIDs), closed)
}

// requestHashLength suffices because only a caller's own requests are compared.
const requestHashLength = 16

// HashRequest ignores the letter case of id, the operation ID of write. A Write has no map
// fields, so its encoding is deterministic.
func (w OutcomeWriter) HashRequest(write *pb.Write, id string) []byte {
	encoded := w.transaction.encodeValue(write)
	if lowercaseID := strings.ToLower(id); id != lowercaseID {
		encoded = bytes.Replace(encoded, []byte(id), []byte(lowercaseID), 1)
	}
	hash := sha256.Sum256(encoded)
	return w.transaction.copyBytes(hash[:requestHashLength])
}
