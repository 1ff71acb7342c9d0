package tables

import (
	"encoding/binary"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// Summary is the small part of the state, as of one log index. Only a Transaction changes one, its own copy.
type Summary struct {
	Index, Term uint64
	// Hash is the hash chain's value at Index.
	Hash  [32]byte
	Floor model.Time
	// AcceptedTime is the time in the last AcceptTime, or 0.
	AcceptedTime model.Time
	// Membership, Trust and Access are never nil. They and Nodes keep their identity
	// while they are unchanged.
	Membership *wire.Membership
	Trust      *pb.TrustRecord
	// Nodes is Trust.Nodes.
	Nodes  []*pb.Node
	Access *access.Policy
	// GrantsSuspended is true from a data loss until AcceptGrants.
	GrantsSuspended bool

	// AccessChangedIndex is the index of the last change to Access.
	AccessChangedIndex uint64
	// PreviousAccessChangedIndex is that of the change before it, or 0 if it precedes LoadSummary.
	PreviousAccessChangedIndex uint64

	dataLoss     dataLoss
	closedIDs    []*wire.StoredClosedIDs
	entitlements entitlementSet
	denyRules    []*pb.DenyRule
	conditions   []*pb.Condition
	audit        auditlog.Chain
	purge        purgeProgress
	buckets      bucketSet
	// reclamationPause differs between replicas.
	reclamationPause reclamationPause
	// denyRuleUsage is nil or immutable.
	denyRuleUsage *DenyRuleUsage
	// defaultQuota and quotaPeak are nil or immutable.
	defaultQuota *pb.QuotaAmount
	quotaPeak    *wire.StoredQuotaPeak
	// capacity is that of the last entry with data.
	capacity wire.Capacity
	// historyID is part of the hash of the first cold start, or of the last one that lost data.
	historyID uint64
	// clusterFormat is 0 until an entry raises it.
	clusterFormat uint32
	// format4Index is the index of the upgrade to Format4, or 0.
	format4Index uint64
	// format6Index is the index of the upgrade to Format6, or 0.
	format6Index uint64
	// subjectSuspensionIndex is the last index at which publishSuspension changed the check index, or 0.
	subjectSuspensionIndex uint64
	// personMigrationKey is where AdvanceMigration continues, or empty.
	personMigrationKey []byte
}

// GetCursor returns the position of the summary in its history.
func (s *Summary) GetCursor() feed.Cursor { return feed.Cursor{Index: s.Index, Hash: s.Hash} }

// EncodeProgress returns the stored form of the fields that have no table of their own.
func (s *Summary) EncodeProgress() *wire.StoredProgress {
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
		Capacity:               s.capacity,
		HistoryId:              s.historyID,
		ClusterFormat:          s.clusterFormat,
		Format4Index:           s.format4Index,
		Format6Index:           s.format6Index,
		SubjectSuspensionIndex: s.subjectSuspensionIndex,
		PersonMigrationKey:     s.personMigrationKey,
	}
}

// GetHorizon returns the state at which to read the check index to match s.
func (s *Summary) GetHorizon() model.Horizon { return model.Horizon{Index: s.Index, Floor: s.Floor} }

// GetHistoryID identifies the cluster's history. It changes with each data loss.
func (s *Summary) GetHistoryID() uint64 { return s.historyID }

// StartHistory derives a new history ID from the current entry.
func (t *Transaction) StartHistory() {
	t.Summary.historyID = binary.BigEndian.Uint64(t.Summary.Hash[:])
}

// putProgress stores the summary, and the size of the check index for the next LoadGrants.
func (t *Transaction) putProgress() {
	progress, size := t.Summary.EncodeProgress(), t.index.GetSize()
	progress.GrantCountHint, progress.ChainCountHint = size.GrantCount, size.ChainCount
	t.putValue(ProgressKey, progress)
}

func (l loader) loadSummary() *Summary {
	var progress wire.StoredProgress
	record := l.loadTrustRecord()
	membership := &wire.Membership{}
	l.getValue(ProgressKey, &progress)
	l.getValue(membershipKey, membership)
	summary := &Summary{
		Index:                  progress.Index,
		Term:                   progress.Term,
		Floor:                  model.Time(progress.FloorUnixNanos),
		AcceptedTime:           model.Time(progress.AcceptedUnixNanos),
		closedIDs:              progress.ClosedIds,
		Membership:             membership,
		Nodes:                  record.Nodes,
		Trust:                  record,
		Access:                 l.loadAccess(migration.DecodeFormat(progress.ClusterFormat)),
		GrantsSuspended:        progress.SuspendedBeforeIndex != 0,
		AccessChangedIndex:     progress.AccessChangedIndex,
		entitlements:           l.loadEntitlements(),
		denyRules:              l.loadDenyRules(),
		conditions:             l.loadConditions(),
		audit:                  auditlog.DecodeChain(progress.Audit),
		purge:                  decodePurgeProgress(progress.Purge),
		buckets:                l.Listings.ListBuckets(0),
		defaultQuota:           progress.DefaultQuota,
		quotaPeak:              progress.QuotaPeak,
		capacity:               progress.Capacity,
		historyID:              progress.HistoryId,
		format4Index:           progress.Format4Index,
		format6Index:           progress.Format6Index,
		subjectSuspensionIndex: progress.SubjectSuspensionIndex,
		personMigrationKey:     progress.PersonMigrationKey,
		clusterFormat:          progress.ClusterFormat,
		dataLoss: dataLoss{
			suspendedBeforeIndex:   progress.SuspendedBeforeIndex,
			suspensionChangedIndex: progress.SuspensionChangedIndex,
			latestTime:             model.Time(progress.DataLossUnixNanos),
			timePending:            progress.DataLossTimePending,
		},
	}
	summary.Access.SetRemovedAuthorities(listRemovedAuthorities(record))
	copy(summary.Hash[:], progress.Hash)
	return summary
}
