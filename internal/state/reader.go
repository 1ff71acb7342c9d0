package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// Reader answers queries from a snapshot. It belongs to one goroutine. Its
// queries authorize their caller, which must already be authenticated, and
// their errors are *apierror.Error.
type Reader struct {
	*storeReader
	snapshot kv.Snapshot
	archive  auditlog.Archive
	// changedIndex is the highest index that an answer so far depends on; 0 before the first.
	changedIndex uint64
}

// NewReader returns a Reader of the last applied state. The caller must close it.
func (m *Machine) NewReader() (*Reader, error) {
	if m.index == nil {
		return nil, errNoIndex
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	snapshot, err := m.store.NewSnapshot()
	if err != nil {
		return nil, err
	}
	source := newStoreReader(snapshot, m.recordedIndex, m.GetSummary())
	source.isQuery, source.purged = true, &m.purged
	return &Reader{
		storeReader: source,
		snapshot:    meteredSnapshot{meteredReader{snapshot, &source.meter}, snapshot},
		archive:     meteredArchive{m.options.AuditArchive, &source.meter},
	}, nil
}

// Close releases the snapshot.
func (r *Reader) Close() error { return r.snapshot.Close() }

// GetSummary returns the summary of the snapshot.
func (r *Reader) GetSummary() *Summary { return r.summary }

// GetChangedIndex returns an index from which all answers so far have been true.
// They may be returned to the caller once that index is released.
func (r *Reader) GetChangedIndex() uint64 {
	if r.changedIndex == 0 {
		return r.summary.Index
	}
	return r.changedIndex
}

// finishQuery records that a query's answer has been true since changedIndex,
// and returns its error. Every query returns through it.
func (r *Reader) finishQuery(changedIndex uint64, refusal *apierror.Error) error {
	if r.meter.yieldError != nil {
		refusal = apierror.From(r.meter.yieldError)
	} else if r.err != nil {
		refusal = apierror.New(apierror.Internal, "read state: %v", r.err)
	}
	if refusal != nil {
		r.changedIndex = r.summary.Index
		return refusal
	}
	r.changedIndex = max(r.changedIndex, changedIndex, r.summary.AccessChangedIndex)
	return nil
}

// observeGrant returns the index that revoked g, or 0, and records that the answer depends on g.
// Expiry needs no release: the floor of any committed entry is in the past.
func (r *Reader) observeGrant(g storedGrant) uint64 {
	revokedIndex := r.grants.getRevokedIndex(g.id)
	r.changedIndex = max(r.changedIndex, g.id.GetIndex(), g.RenewedIndex, revokedIndex)
	return revokedIndex
}

func (r *Reader) isAuditor(caller *wire.Caller) bool {
	return r.summary.Access.HasRole(caller, access.RoleAuditor)
}

// GetGrant returns one grant, including an ended one that is still retained.
func (r *Reader) GetGrant(caller *wire.Caller, request *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	found, refusal := r.grants.findPermittedGrant(caller, grantIDField, request.GetGrantId(), func(g storedGrant) bool {
		return r.canReadGrant(caller, g)
	})
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	revokedIndex := r.observeGrant(found)
	if err := r.finishQuery(0, nil); err != nil {
		return nil, err
	}
	return &pb.GetGrantResponse{Grant: found.toProto(revokedIndex), Index: r.changedIndex}, nil
}
