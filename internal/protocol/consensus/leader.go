package consensus

import (
	"go.etcd.io/raft/v3"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/earlycommit"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// Leader is the state of a replica for one term in which it leads.
type Leader struct {
	member  *Member
	replica Replica
	raft    *raft.RawNode
	// getLastIndex is Raft.GetLastIndex.
	getLastIndex func() uint64

	acknowledgements *synclease.Acknowledgements
	earlyCommits     earlycommit.Leader
	// syncedIndexes is the buffer of sendConditionalCommits.
	syncedIndexes membership.Values
	// minHandoverEnd is the earliest tick at which the latest handover counts as failed.
	minHandoverEnd clock.Ticks
	// changedMembership is the base of the membership change proposed at changedAt.
	changedMembership *wire.Membership
	changedAt         clock.Ticks
	// swapIndex is the released index as of swapIndexSetAt. A learner must have synced it to replace a voter.
	swapIndex      uint64
	swapIndexSetAt clock.Ticks
	// silentSince has the first tick of each voter's present silence, by node name.
	silentSince map[string]clock.Ticks
	// reductionIndex is the end of the log when a reduction became due, or 0.
	reductionIndex uint64
	// promotionIndex is an applied index whose node list has a sixth voter, or 0. All voters had applied it at promotionKnownAt.
	promotionIndex   uint64
	promotionKnownAt clock.Ticks
}

func newLeader(r *Raft, acknowledgements *synclease.Acknowledgements) *Leader {
	r.syncLeases.StartTerm()
	return &Leader{
		member: r.member, replica: r.replica, raft: r.raft, getLastIndex: r.GetLastIndex,
		acknowledgements: acknowledgements, syncedIndexes: membership.Values{},
	}
}

// Propose appends an entry. It fails only during a handover, or as this replica stops leading.
func (l *Leader) Propose(entry *wire.LogEntry) error {
	return l.raft.Propose(storage.EncodeEntryData(entry))
}

// GetAcknowledgedIndexes returns what each member has acknowledged in this term, even if Raft has yet to see it.
func (l *Leader) GetAcknowledgedIndexes() membership.Values { return l.acknowledgements.Indexes }

// HandOver makes the member with raftID campaign once it has the whole log.
func (l *Leader) HandOver(raftID uint64) {
	l.raft.TransferLeader(raftID)
	// A handover takes two round trips, for which Raft's timeout can be too short. An entry meanwhile would fail the campaign.
	cluster := l.replica.GetCluster()
	l.minHandoverEnd = cluster.Now + 4*cluster.ExtraDelay
}

// IsHandingOver reports whether a call of HandOver has neither succeeded nor timed out.
func (l *Leader) IsHandingOver() bool {
	return l.raft.BasicStatus().LeadTransferee != raft.None || l.replica.GetCluster().Now < l.minHandoverEnd
}
