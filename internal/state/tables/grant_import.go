package tables

import (
	"crypto/sha256"
	"encoding/binary"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// An import can be repeated at any time, by any admin and from any file, because
// an imported grant leaves a key that is derived from its content alone. The key
// outlives the grant's expiry, after which the same request is refused as expired.
//
// A row that an interrupted import had not reached has no key. So that resuming
// does not undo a revocation of its subject, such a revocation leaves an import block until
// the import horizon: the latest expiry of any row of any import that has begun.
// journal/decisions/import.md has the alternatives.
//
//	i expires_at hash(16)    wire.StoredImport
//	j subject                wire.StoredImportHorizon: a revoked subject's block
//	m i                      wire.StoredImportHorizon
//	m I                      wire.StoredImportHorizon: the latest expiry whose keys and blocks a wrong floor may have reclaimed

const importHashLength = 16

var importHorizonKey, reclaimedImportsKey = []byte{keyspace.PrefixMetadata, 'i'}, []byte{keyspace.PrefixMetadata, 'I'}

func newImportPrefix(expiresAt model.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.PrefixImport}, uint64(max(expiresAt, 0)))
}

// ImportedRequest is a grant or the addition of a member.
type ImportedRequest interface {
	entity.ValidityRequest
	GetImportOptions() *pb.ImportOptions
	// GetImportContent returns what identifies the row beside its validity. It ignores the
	// reason and the order of the actions. The first field is the grantee, and none contains a zero byte.
	GetImportContent() (delegationDepth uint32, fields []string)
}

// NewImportKey returns the key that identifies an imported row by its content, and the row's grantee.
func NewImportKey(request ImportedRequest) (key []byte, grantee string) {
	delegationDepth, fields := request.GetImportContent()
	content := binary.BigEndian.AppendUint64(make([]byte, 0, 256), uint64(model.TimeFromProto(request.GetNotBefore())))
	content = binary.BigEndian.AppendUint32(content, delegationDepth)
	for _, field := range fields {
		content = append(append(content, field...), 0)
	}
	hash := sha256.Sum256(content)
	return append(newImportPrefix(model.TimeFromProto(request.GetExpiresAt())), hash[:importHashLength]...), fields[0]
}

func newRevokedSubjectKey(subject string) []byte {
	return append([]byte{keyspace.PrefixRevokedSubject}, subject...)
}

// FindImport returns the record that the import of the row with key created.
func (v *View) FindImport(key []byte) (model.ID, bool) {
	stored := &wire.StoredImport{}
	if !v.getValue(key, stored) {
		return model.ID{}, false
	}
	return model.IDFromKey(stored.GrantKey), true
}

// ImportWriter records imported rows, and the revocations that block a repeated import.
type ImportWriter struct{ transaction *Transaction }

// PutImport stores that the row with key created the record with id, and raises the import horizon to at least horizon.
func (w ImportWriter) PutImport(key []byte, id model.ID, horizon model.Time) {
	w.transaction.putValue(key, &wire.StoredImport{GrantKey: id.AppendKey(nil)})
	w.RaiseImportHorizon(horizon)
}

// RaiseImportHorizon makes BlockImports store blocks that last at least until horizon.
func (w ImportWriter) RaiseImportHorizon(horizon model.Time) {
	if imports := w.getImportCache(); horizon > imports.horizon {
		imports.horizon = horizon
		w.transaction.putValue(importHorizonKey, &wire.StoredImportHorizon{UnixNanos: int64(horizon)})
	}
}

// IsImportBlocked reports whether a block from BlockImports applies to subject.
func (w ImportWriter) IsImportBlocked(subject string) bool {
	return w.getImportCache().hasBlocks && w.getImportHorizon(newRevokedSubjectKey(subject)) > w.transaction.Summary.Floor
}

// GetReclaimedImportHorizon returns the latest expiry whose import keys and blocks a wrong floor may have reclaimed.
func (w ImportWriter) GetReclaimedImportHorizon() model.Time {
	return w.getImportCache().reclaimedHorizon
}

// importCache saves two of the three reads of each imported row.
type importCache struct {
	horizon, reclaimedHorizon model.Time
	// hasBlocks is false only if no subject has a block.
	hasBlocks bool
}

func (w ImportWriter) getImportCache() *importCache {
	t := w.transaction
	if t.importCache == nil {
		t.importCache = &importCache{horizon: w.getImportHorizon(importHorizonKey), reclaimedHorizon: w.getImportHorizon(reclaimedImportsKey)}
		t.scanPrefix([]byte{keyspace.PrefixRevokedSubject}, func(_, _ []byte) bool {
			t.importCache.hasBlocks = true
			return false
		})
	}
	return t.importCache
}

// getImportHorizon returns 0 if key is absent.
func (w ImportWriter) getImportHorizon(key []byte) model.Time {
	var stored wire.StoredImportHorizon
	w.transaction.getValue(key, &stored)
	return model.Time(stored.UnixNanos)
}

// BlockImports keeps unfinished imports from giving grants to subject.
func (w ImportWriter) BlockImports(subject string) {
	if imports := w.getImportCache(); imports.horizon > w.transaction.Summary.Floor {
		imports.hasBlocks = true
		w.transaction.putValue(newRevokedSubjectKey(subject), &wire.StoredImportHorizon{UnixNanos: int64(imports.horizon)})
	}
}

// recordReclaimedImports must precede the lowering of the floor, which lets rows that expire by the old one be imported again.
func (w ImportWriter) recordReclaimedImports() {
	imports := w.getImportCache()
	if expiresAt := min(imports.horizon, w.transaction.Summary.Floor); expiresAt > imports.reclaimedHorizon {
		w.transaction.putValue(reclaimedImportsKey, &wire.StoredImportHorizon{UnixNanos: int64(expiresAt)})
	}
}

// deleteImportKeys deletes the keys and blocks that can no longer affect a write.
func (s sweeper) deleteImportKeys() {
	reclaimTime := model.GetReclaimTime(s.Summary.Floor)
	s.deleteOccupiedRange([]byte{keyspace.PrefixImport}, newImportPrefix(reclaimTime))
	// No block is later than the horizon.
	if s.Imports.getImportCache().horizon <= reclaimTime {
		s.deleteOccupiedRange([]byte{keyspace.PrefixRevokedSubject}, []byte{keyspace.PrefixRevokedSubject + 1})
	}
}

// deleteOccupiedRange starts at the first key in [lower, upper), so that its range tombstones do not pile up.
func (s sweeper) deleteOccupiedRange(lower, upper []byte) {
	s.scanRange(lower, upper, func(first, _ []byte) bool {
		s.batch.DeleteRange(first, upper)
		return false
	})
}
