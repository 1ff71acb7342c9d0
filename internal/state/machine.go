// Package state is the replicated state machine. Every replica applies the same
// log entries and must reach the same results, so nothing here reads a clock:
// time arrives inside the entries, and all I/O goes through a kv.Store. Only
// Open uses other goroutines than the caller's.
//
// The store is the source of truth. The check index and the Summary are derived
// from it by Open and maintained by Apply. What exists is defined by the time
// floor alone: a grant exists until the floor is one retry window past its
// expiry, and an outcome until the watermark passes its operation ID. Deleting
// the bytes comes later, at a pace that differs between replicas, and therefore
// changes no result. A revoked grant ceases to exist earlier, by the replicated steps of purge.go.
//
// keys.go describes the stored layout, and operation.go how to add an operation.
package state

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// Options tunes a Machine. No option changes the replicated state, and the zero
// value is the production setting.
type Options struct {
	// Incarnation, if nonzero, limits Applied.Results to proposals of that origin.
	Incarnation uint64
	// ReclaimBudget is the number of ended grants that one Apply may delete, on
	// top of one for each write that it applies.
	ReclaimBudget int
	// FeedLogSize is the memory for the recent changes from which agents resume.
	FeedLogSize int
	// AuditArchive, if set, has the audit records that have left the state.
	AuditArchive auditlog.Archive
	// NewIndex returns the empty check index that Open fills. The default is index.New.
	NewIndex func() *index.Index
	// LoadIndex, if set, returns a saved check index as of cursor, or nil if Open has to rebuild it.
	LoadIndex func(cursor feed.Cursor) *index.Index
}

// Summary is the small part of the state, as of one log index. It is immutable.
type Summary struct {
	Index, Term uint64
	// Hash is the hash chain's value at Index.
	Hash  [32]byte
	Floor model.Time
	// AcceptedTime is the time in the last AcceptTime, or 0.
	AcceptedTime model.Time
	// Membership and Access are never nil. They and Nodes keep their identity
	// while they are unchanged.
	Membership *wire.Membership
	Nodes      []*pb.Node
	Access     *access.Policy
	// GrantsSuspended is true from a data loss until AcceptGrants.
	GrantsSuspended bool

	// AccessChangedIndex is the index of the last change to Access.
	AccessChangedIndex uint64
	// PreviousAccessChangedIndex is that of the change before it, or 0 if it precedes Open.
	PreviousAccessChangedIndex uint64

	dataLoss     dataLoss
	closedIDs    []*wire.StoredClosedIDs
	entitlements entitlementSet
	audit        auditlog.Chain
	purge        purgeProgress
	buckets      bucketSet
	// These two are nil or immutable.
	defaultQuota *pb.QuotaAmount
	quotaPeak    *wire.StoredQuotaPeak
	// historyID is part of the hash of the first cold start, or of the last one that lost data.
	historyID uint64
	// clusterFormat is 0 until an entry raises it.
	clusterFormat uint32
}

// Machine applies log entries to a store. Apply belongs to one goroutine; the
// other methods may be called from any.
type Machine struct {
	store   kv.Store
	options Options
	index   *index.Index
	// recordedIndex is how Apply writes to index.
	recordedIndex *feed.Index

	// commitMutex makes a commit and the publication of its summary one step for NewReader.
	commitMutex sync.Mutex
	summary     atomic.Pointer[Summary]
	purged      purgedGrants

	// applyMutex guards the remaining fields, and makes its holder the writer of index.
	applyMutex       sync.Mutex
	workspace        *workspace
	reclaimer        reclaimer
	recentOperations *recentOperations
	// failure is permanent, because memory may be ahead of the store after a failed Apply.
	failure error
}

// Open loads the state in store and its check index. An empty store is
// the state at index 0. The caller remains responsible for closing store.
func Open(store kv.Store, options Options) (*Machine, error) {
	if options.NewIndex == nil {
		options.NewIndex = index.New
	}
	options.ReclaimBudget = cmp.Or(options.ReclaimBudget, defaultReclaimBudget)
	source := loader{newStoreReader(store, nil, nil)}
	options.AuditArchive = cmp.Or[auditlog.Archive](options.AuditArchive, auditlog.NoArchive{})
	source.summary = source.loadSummary()
	machine := &Machine{store: store, options: options, workspace: newWorkspace()}
	if options.LoadIndex != nil && source.err == nil {
		machine.index = options.LoadIndex(source.summary.GetCursor())
	}
	if machine.index == nil {
		machine.index = source.loadCheckIndex(store, options.NewIndex())
	}
	machine.recordedIndex = feed.NewIndex(
		machine.index,
		feed.NewLog(source.summary.GetCursor(), cmp.Or(options.FeedLogSize, feed.DefaultLogSize)),
	)
	machine.recentOperations = source.loadRecentOperations()
	machine.reclaimer.archive = options.AuditArchive
	if source.err != nil {
		return nil, fmt.Errorf("open state: %w", source.err)
	}
	machine.summary.Store(source.summary)
	return machine, nil
}

// errNoIndex is the failure of a Machine from OpenSummary.
var errNoIndex = errors.New("the check index is not loaded")

// OpenSummary is Open without the check index, which takes most of the time and
// the memory. GetIndex returns nil, and Apply and NewReader fail.
func OpenSummary(store kv.Store) (*Machine, error) {
	source, machine := loader{newStoreReader(store, nil, nil)}, &Machine{failure: errNoIndex}
	machine.summary.Store(source.loadSummary())
	if source.err != nil {
		return nil, fmt.Errorf("open state: %w", source.err)
	}
	return machine, nil
}

// GetSummary returns the summary of the last successful Apply.
func (m *Machine) GetSummary() *Summary { return m.summary.Load() }

// GetIndex returns the check index, which is at or ahead of GetSummary.
func (m *Machine) GetIndex() *index.Index { return m.index }

// RunBetweenApplies calls action as the writer of the check index. Unless it returns an error, that index was exactly at GetSummary.
func (m *Machine) RunBetweenApplies(action func()) error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	action()
	return m.failure
}

// GetFeedLog returns the recent changes of the check index, up to GetSummary at least.
func (m *Machine) GetFeedLog() *feed.Log { return m.recordedIndex.GetLog() }

// GetGrantCount returns the number of grants in the check index, or 0 without one.
func (m *Machine) GetGrantCount() int {
	if m.index == nil {
		return 0
	}
	return m.index.GetGrantCount()
}

// GetCursor returns the position of the summary in its history.
func (s *Summary) GetCursor() feed.Cursor { return feed.Cursor{Index: s.Index, Hash: s.Hash} }

func (s *Summary) encodeProgress() *wire.StoredProgress {
	return &wire.StoredProgress{
		Index:                  s.Index,
		Term:                   s.Term,
		Hash:                   s.Hash[:],
		FloorUnixNanos:         int64(s.Floor),
		AcceptedUnixNanos:      int64(s.AcceptedTime),
		ClosedIds:              s.closedIDs,
		AccessChangedIndex:     s.AccessChangedIndex,
		SuspendedBeforeIndex:   s.dataLoss.suspendedBeforeIndex,
		SuspensionChangedIndex: s.dataLoss.suspensionChangedIndex,
		DataLossUnixNanos:      int64(s.dataLoss.latestTime),
		DataLossTimePending:    s.dataLoss.timePending,
		Audit:                  s.audit.ToStored(),
		Purge:                  s.purge.toStored(),
		DefaultQuota:           s.defaultQuota,
		QuotaPeak:              s.quotaPeak,
		HistoryId:              s.historyID,
		ClusterFormat:          s.clusterFormat,
	}
}

// putProgress stores the summary, and the size of the check index for the next Open.
func (t *transaction) putProgress() {
	progress, size := t.summary.encodeProgress(), t.index.GetSize()
	progress.GrantCountHint, progress.ChainCountHint = size.GrantCount, size.ChainCount
	t.putValue(progressKey, progress)
}

func (l loader) loadSummary() *Summary {
	var progress wire.StoredProgress
	var directory wire.StoredNodes
	membership := &wire.Membership{}
	l.getValue(progressKey, &progress)
	l.getValue(nodesKey, &directory)
	l.getValue(membershipKey, membership)
	summary := &Summary{
		Index:              progress.Index,
		Term:               progress.Term,
		Floor:              model.Time(progress.FloorUnixNanos),
		AcceptedTime:       model.Time(progress.AcceptedUnixNanos),
		closedIDs:          progress.ClosedIds,
		Membership:         membership,
		Nodes:              directory.Nodes,
		Access:             l.loadAccess(DecodeFormat(progress.ClusterFormat)),
		GrantsSuspended:    progress.SuspendedBeforeIndex != 0,
		AccessChangedIndex: progress.AccessChangedIndex,
		entitlements:       l.loadEntitlements(),
		audit:              auditlog.DecodeChain(progress.Audit),
		purge:              decodePurgeProgress(progress.Purge),
		buckets:            l.listings.listBuckets(0),
		defaultQuota:       progress.DefaultQuota,
		quotaPeak:          progress.QuotaPeak,
		historyID:          progress.HistoryId,
		clusterFormat:      progress.ClusterFormat,
		dataLoss: dataLoss{
			suspendedBeforeIndex:   progress.SuspendedBeforeIndex,
			suspensionChangedIndex: progress.SuspensionChangedIndex,
			latestTime:             model.Time(progress.DataLossUnixNanos),
			timePending:            progress.DataLossTimePending,
		},
	}
	copy(summary.Hash[:], progress.Hash)
	return summary
}
