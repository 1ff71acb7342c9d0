package tables

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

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

// GetOutcome returns nil if caller has not used id, or id has left the retry window.
func (w OutcomeWriter) GetOutcome(id keyspace.OperationID, caller string) *wire.StoredOutcome {
	recorded := &wire.StoredOutcome{}
	if !w.transaction.database.recentOperations.mayHaveOutcome(id) || !w.transaction.findOutcome(id, caller, recorded) {
		return nil
	}
	return recorded
}

// GetHeader is GetOutcome without the decoding of the result, which can have a MiB.
func (w OutcomeWriter) GetHeader(id keyspace.OperationID, caller string) (_ OutcomeHeader, exists bool) {
	if !w.transaction.database.recentOperations.mayHaveOutcome(id) {
		return OutcomeHeader{}, false
	}
	return w.transaction.FindOutcomeHeader(id, caller)
}

// HasOutcome reports whether GetOutcome would return an outcome.
func (w OutcomeWriter) HasOutcome(id keyspace.OperationID, caller string) bool {
	_, exists := w.GetHeader(id, caller)
	return exists
}

// OutcomeHeader is the request hash and the encoded size of a stored outcome.
type OutcomeHeader struct {
	RequestHash []byte
	ByteCount   int
}

// UnmarshalVT relies on the encoder, which writes the fields in the order of their numbers.
func (h *OutcomeHeader) UnmarshalVT(data []byte) error {
	const requestHashNumber = 1
	h.ByteCount = len(data)
	number, _, length := protowire.ConsumeField(data)
	if number != requestHashNumber {
		return nil
	}
	var first wire.StoredOutcome
	err := first.UnmarshalVT(data[:length])
	h.RequestHash = first.RequestHash
	return err
}

// FindOutcomeHeader is OutcomeWriter.GetHeader for any View.
func (v *View) FindOutcomeHeader(id keyspace.OperationID, caller string) (header OutcomeHeader, exists bool) {
	exists = v.findOutcome(id, caller, &header)
	return header, exists
}

// HasOutcome reports whether GetOutcome would return an outcome for the caller's id.
func (v *View) HasOutcome(id keyspace.OperationID, caller string) bool {
	return v.findOutcome(id, caller, &OutcomeHeader{})
}

// findOutcome hides the outcomes that have left the retry window, because each process deletes them on its own schedule.
func (v *View) findOutcome(id keyspace.OperationID, caller string, target decodable) bool {
	return !HasLeftRetryWindow(id, v.Summary.Floor) && v.getValue(newOutcomeKey(id, caller), target)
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
