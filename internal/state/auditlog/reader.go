package auditlog

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// CascadeResolver finds the grants and memberships that a revocation ended without naming them.
type CascadeResolver interface {
	// ResolveCascades sets in records at least the ends of the records of grantees, which are subjects or group keys, and of
	// the memberships in those groups that ended with their member. If grantees is nil, it sets all ends.
	// It calls afterStep after each read, and returns the first storage failure.
	ResolveCascades(records []*wire.SegmentRecord, grantees []string, afterStep func()) error
}

// Reader reads the log as of one log index. A storage failure makes a read report
// "not found", so the owner checks GetError before it uses any result.
type Reader struct {
	Store     kv.Reader
	Chain     *Chain
	Floor     model.Time
	HistoryID uint64
	Archive   Archive
	// Cascades is required only by SearchPage and ReadBacklog.
	Cascades CascadeResolver
	// Grants and Histories are required only by SearchPage with include_inherited.
	Grants    GrantSource
	Histories *InheritanceCache

	unfinishedHistory *inheritance
	err               error
}

// ReadEntryRecords returns record and the other stored records of its log entry, in ascending order.
func (r *Reader) ReadEntryRecords(record *pb.AuditRecord, afterStep func()) []*pb.AuditRecord {
	readNeighbors := func(step int64) (neighbors []*pb.AuditRecord) {
		for sequence := record.Sequence + uint64(step); sequence > 0; sequence += uint64(step) {
			stored := r.readRecords(1, recordRange{keyspace.PrefixAudit, sequence, sequence})
			afterStep()
			if len(stored) == 0 || stored[0].Record.Index != record.Index {
				break
			}
			neighbors = append(neighbors, stored[0].Record)
		}
		return neighbors
	}
	earlier := readNeighbors(-1)
	slices.Reverse(earlier)
	return slices.Concat(earlier, []*pb.AuditRecord{record}, readNeighbors(1))
}

// GetError returns the first storage failure.
func (r *Reader) GetError() error { return r.err }

func (r *Reader) setError(err error) { r.err = cmp.Or(r.err, err) }

func (r *Reader) scanRange(lower, upper []byte, visit func(key, value []byte) bool) {
	r.setError(r.Store.Scan(lower, upper, visit))
}

func (r *Reader) getValue(key []byte, target Message) bool {
	value, found, err := r.Store.Get(key)
	r.setError(err)
	return found && r.decodeValue(key, value, target)
}

func (r *Reader) decodeValue(key, value []byte, target Message) bool {
	err := target.UnmarshalVT(value)
	if err != nil {
		r.setError(fmt.Errorf("%w: value of key %q: %w", kv.ErrCorrupt, key, err))
	}
	return err == nil
}
