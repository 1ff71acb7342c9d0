// Package earlycommit lets a follower commit an entry without a round trip to the leader. It is pure.
//
// Once an entry of its term lacks only one voter for a majority, the leader sends the voters that lack it a
// conditional commit. A follower that has synced that entry in the same term completes the majority, and so knows
// what the leader will conclude from its acknowledgement. A lost message costs only time, because Raft's
// next append or heartbeat carries the commit index.
//
// With quorums of four, the leader's site and one follower are too few. The leader then sends a pair commit, which
// also needs the follower's partner: the other voter of its site. Partners copy their acknowledgements to each other.
//
// spec/earlycommit.pml and spec/paircommit.pml are models of this package.
// journal/decisions/early-commit.md has the measurements.
package earlycommit

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// Leader decides on the conditional commits of one term. The zero value is ready for use.
type Leader struct {
	// requiredIndex is the term's first entry or its latest membership change. Once that is applied, every
	// uncommitted entry is of this term, and the applied membership is the one that commits it.
	requiredIndex uint64
	// sentIndexes holds the highest conditional commit, and omittedIndexes the commit index of the latest omitted append.
	sentIndexes, omittedIndexes membership.Values
	// pairIndexes holds the highest pair commit.
	pairIndexes membership.Values
}

// ObserveAppended records entries that Raft has added to the log.
func (l *Leader) ObserveAppended(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if l.requiredIndex == 0 || entry.GetType() != raftpb.EntryNormal {
			l.requiredIndex = entry.GetIndex()
		}
	}
}

// Log is the leader's knowledge of its log.
type Log struct {
	CommitIndex, AppliedIndex, OwnSyncedIndex uint64
	// Quorum is the membership as of AppliedIndex.
	Quorum membership.Quorum
	// SyncedIndexes holds what each member has acknowledged in this term.
	SyncedIndexes membership.Values
	// Endorsements are those of SyncedIndexes. HasSyncLeases is true if some voter is known to require them.
	Endorsements  membership.Endorsements
	HasSyncLeases bool
}

// AdvanceCommit returns the index of a new conditional commit for the voter with raftID, or 0.
func (l *Leader) AdvanceCommit(log Log, raftID uint64) uint64 {
	index := l.predictCommit(log, raftID)
	if index <= max(log.CommitIndex, l.sentIndexes[raftID]) {
		return 0
	}
	if l.sentIndexes == nil {
		l.sentIndexes, l.omittedIndexes = membership.Values{}, membership.Values{}
	}
	l.sentIndexes[raftID] = index
	return index
}

// AdvancePairCommit returns the index of a new pair commit for the voter with raftID, or 0. It must follow AdvanceCommit.
// A pair commit replaces no other message, so a silent partner delays nothing.
func (l *Leader) AdvancePairCommit(log Log, raftID, partnerRaftID uint64) uint64 {
	index := l.predictCommit(log, raftID, partnerRaftID)
	if index <= max(log.CommitIndex, l.sentIndexes[raftID], l.pairIndexes[raftID]) {
		return 0
	}
	if l.pairIndexes == nil {
		l.pairIndexes = membership.Values{}
	}
	l.pairIndexes[raftID] = index
	return index
}

// UsesPairCommits reports whether the two voters of the leader's site and one follower are fewer than a quorum.
// That takes six voters, and so format 5: no node of version 0.4.0 gets a pair commit.
func UsesPairCommits(quorum membership.Quorum) bool { return !quorum.GetFaultModel().IsQuorum(3) }

// predictCommit returns the index that the leader would commit if the voters with raftIDs acknowledged its whole log.
func (l *Leader) predictCommit(log Log, raftIDs ...uint64) uint64 {
	if log.AppliedIndex < cmp.Or(l.requiredIndex, math.MaxUint64) || log.OwnSyncedIndex <= log.CommitIndex {
		return 0
	}
	return min(log.getQuorumIndex(raftIDs), log.OwnSyncedIndex)
}

// getQuorumIndex assumes no endorsement by raftIDs, which can withdraw theirs before they sync the entry.
func (log Log) getQuorumIndex(raftIDs []uint64) uint64 {
	if len(raftIDs) == 0 {
		return log.Quorum.GetEndorsedValue(log.SyncedIndexes, log.Endorsements)
	}
	raftID := raftIDs[0]
	syncedIndex := log.SyncedIndexes[raftID]
	log.SyncedIndexes[raftID] = math.MaxUint64
	defer func() { log.SyncedIndexes[raftID] = syncedIndex }()
	if previous, found := log.Endorsements[raftID]; found || log.HasSyncLeases {
		log.Endorsements[raftID] = membership.Endorsement{IsRequired: previous.IsRequired || log.HasSyncLeases}
		defer func() { log.Endorsements[raftID] = previous }()
	}
	return log.getQuorumIndex(raftIDs[1:])
}

// OmitMessage reports whether message only announces a commit index that its recipient derives itself.
// A repetition is sent, because Raft uses it to detect a lost append. So is an append before the commit index,
// which is all that Raft sends to a voter whose window is full, and whose commit index is new each time while writes continue.
func (l *Leader) OmitMessage(message *raftpb.Message) bool {
	raftID, commitIndex := message.GetTo(), message.GetCommit()
	isAnnouncement := message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && message.GetIndex() >= commitIndex
	if !isAnnouncement || commitIndex > l.sentIndexes[raftID] || commitIndex <= l.omittedIndexes[raftID] {
		return false
	}
	l.omittedIndexes[raftID] = commitIndex
	return true
}

// maxPendingCount bounds the conditional commits that wait for a follower's sync.
const maxPendingCount = 64

// Follower combines conditional commits with a voter's own acknowledgements. The zero value is ready for use.
type Follower struct {
	pending                 []*wire.ConditionalCommit
	syncedTerm, syncedIndex uint64
	pair                    pair
}

// AddCommit records a leader's conditional commit.
func (f *Follower) AddCommit(commit *wire.ConditionalCommit) {
	if len(f.pending) < maxPendingCount {
		f.pending = append(f.pending, commit)
	}
}

// ObserveSent records an outgoing message. Raft releases an acknowledgement only after its entries are synced and marked.
func (f *Follower) ObserveSent(message *raftpb.Message) {
	isNewer := cmp.Or(cmp.Compare(message.GetTerm(), f.syncedTerm), cmp.Compare(message.GetIndex(), f.syncedIndex)) > 0
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() && isNewer {
		f.syncedTerm, f.syncedIndex = message.GetTerm(), message.GetIndex()
	}
}

// TakeCommit removes the commits whose condition is decided, and returns the highest whose condition holds, or nil.
func (f *Follower) TakeCommit() (highest *wire.ConditionalCommit) {
	f.pending = slices.DeleteFunc(f.pending, func(commit *wire.ConditionalCommit) bool {
		isSynced := commit.Term == f.syncedTerm && commit.Index <= f.syncedIndex
		if isSynced && commit.Index > highest.GetIndex() {
			highest = commit
		}
		return isSynced || commit.Term < f.syncedTerm
	})
	return highest
}
