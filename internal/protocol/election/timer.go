// Package election decides when a voter campaigns, and when a leader hands over to which voter.
// It is pure, and affects only liveness: Raft carries out its decisions.
package election

import (
	"slices"

	"go.etcd.io/raft/v3"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
)

// Raft's random election timeouts collide often when an election takes two
// round trips between sites, and each collision costs another timeout. So the
// voters first campaign in an order that they all derive alike, and Raft's own
// timer is only the fallback. See journal/decisions/failover.md.
const (
	// LeaderTimeout is the silence after which a follower gives up on its leader.
	LeaderTimeout = 150 / clock.MillisecondsPerTick
	// campaignDelay lets the other voters reach LeaderTimeout too, and
	// campaignSpacing lets one candidate finish before the next starts.
	campaignDelay   = 25 / clock.MillisecondsPerTick
	campaignSpacing = 200 / clock.MillisecondsPerTick
	// liveTimeout excludes from that order the voters that failed together with the leader.
	liveTimeout = 100 / clock.MillisecondsPerTick
	// RaftTimeout is the lower bound of Raft's timer, and the interval at which a leader checks its quorum.
	RaftTimeout = 700 / clock.MillisecondsPerTick
	// Once no majority has answered its rounds for isolationTimeout, a leader counts each tick isolatedTickCount times.
	isolationTimeout  = 250 / clock.MillisecondsPerTick
	isolatedTickCount = 4
)

// GetTimeoutFactor returns the multiple of RaftTimeout that applies in the last of termCount consecutive terms without a leader.
func GetTimeoutFactor(termCount int) clock.Ticks {
	// A split vote is no reason to wait longer.
	const promptTermCount, maxDoublingCount = 2, 3
	return 1 << min(max(termCount-promptTermCount, 0), maxDoublingCount)
}

// Cluster is the input of a decision: one voter's knowledge of the others at the tick Now.
type Cluster struct {
	Now   clock.Ticks
	Self  string
	Nodes []*pb.Node
	Peers peers.Table
	// NonvotingNodes has the names of those that lack a vote in the applied membership.
	NonvotingNodes []string
	// ExtraDelay is peers.ExtraDelays.Cluster.
	ExtraDelay clock.Ticks
}

func (c Cluster) hasVote(node *pb.Node) bool {
	return node.Voter && !slices.Contains(c.NonvotingNodes, node.Name)
}

// getCampaignSpacing allows for the round trips of a pre-vote and a vote.
func (c Cluster) getCampaignSpacing() clock.Ticks { return campaignSpacing + 2*c.ExtraDelay }

// IsRaftTickDue reports whether a voter that does not lead advances Raft's timer at Now. It omits as many
// ticks as the ordered campaigns take longer at this distance. termCount is that of GetTimeoutFactor.
func (c Cluster) IsRaftTickDue(termCount int) bool {
	timeout := (RaftTimeout + 2*(c.getCampaignSpacing()-campaignSpacing)) * GetTimeoutFactor(termCount)
	return c.Now*RaftTimeout%timeout < RaftTimeout
}

// Leader is a follower's knowledge of its leader. RaftID is raft.None without one.
type Leader struct {
	RaftID, Term uint64
	// HeardAt is when the last Raft message from the leader arrived.
	HeardAt clock.Ticks
	// HasVoted is true if the follower entered Term by voting in it.
	HasVoted bool
	// Candidate is the other node that got that vote, until Term has a leader. It is empty among five voters.
	Candidate string
}

// Action is what a follower must tell Raft.
type Action int

// The actions.
const (
	NoAction Action = iota
	ForgetLeader
	Campaign
	// TakeOver is a campaign without the pre-vote, as in a handover.
	TakeOver
)

// Timer schedules one follower's campaigns. The zero value is ready for use.
type Timer struct {
	// The campaign at campaignAt is void once a leader, or a term above term, is known.
	campaignAt clock.Ticks
	term       uint64
	// predecessors are the live voters that campaign earlier.
	predecessors []string
	// preVotes has, by node, the first request for a pre-vote with the latest term and log.
	preVotes map[string]preVote
}

type preVote struct {
	term, lastIndex uint64
	receivedAt      clock.Ticks
}

// ObservePreVote records that node campaigns for term, with a log that ends at lastIndex.
func (t *Timer) ObservePreVote(node string, term, lastIndex uint64, now clock.Ticks) {
	if t.preVotes == nil {
		t.preVotes = map[string]preVote{}
	}
	if previous := t.preVotes[node]; previous.term != term || previous.lastIndex != lastIndex {
		t.preVotes[node] = preVote{term: term, lastIndex: lastIndex, receivedAt: now}
	}
}

// GetCandidateIndex returns the end of the log of node, if it has campaigned for minTerm or later and followed no leader since.
func (t *Timer) GetCandidateIndex(cluster Cluster, node string, minTerm uint64) (uint64, bool) {
	request := t.preVotes[node]
	return request.lastIndex, request.term >= minTerm && cluster.Peers.GetPeer(node).AppliedIndex <= request.lastIndex
}

// hasFailedCampaign reports whether node has had its turn. In a partial partition,
// the voters that lose the leader first campaign in vain, and the others then have the longer logs.
func (t *Timer) hasFailedCampaign(cluster Cluster, node string) bool {
	_, isCandidate := t.GetCandidateIndex(cluster, node, t.term+1)
	return isCandidate && cluster.Now-t.preVotes[node].receivedAt >= cluster.getCampaignSpacing()
}

// Tick returns the follower's action at cluster.Now. leaderNode is the name of leader.
func (t *Timer) Tick(cluster Cluster, leader Leader, leaderNode string) Action {
	t.skipFailedPredecessors(cluster)
	switch {
	case leader.RaftID != raft.None && cluster.Now-leader.HeardAt >= LeaderTimeout:
		t.scheduleCampaign(cluster, leaderNode, campaignDelay, leader.Term)
		return ForgetLeader
	case leader.Candidate != "" && leader.Term > t.term && cluster.getSilence(leader.Candidate) >= LeaderTimeout:
		t.scheduleCampaign(cluster, leader.Candidate, campaignDelay, leader.Term)
		return NoAction
	case leader.RaftID == raft.None && t.campaignAt == cluster.Now && leader.Term <= t.term:
		return Campaign
	case leader.RaftID == raft.None && leader.Term > t.term && !leader.HasVoted && t.campaignAt != 0:
		// A voter that followed the old leader longest has the lowest term, which fails its campaign, and a log that no other can beat.
		t.campaignAt, t.term, t.predecessors = max(t.campaignAt, cluster.Now+cluster.getCampaignSpacing()), leader.Term, nil
		return NoAction
	default:
		return NoAction
	}
}

// ObserveLeaderExit returns the follower's action once the process of leader is known to have ended.
func (t *Timer) ObserveLeaderExit(cluster Cluster, leader Leader, leaderNode string) Action {
	if len(cluster.listPredecessors(leaderNode)) == 0 {
		return TakeOver
	}
	// A takeover raises the term even if it fails.
	t.scheduleCampaign(cluster, leaderNode, 0, leader.Term+1)
	return ForgetLeader
}

// scheduleCampaign sets the campaign that follows the loss of lostNode, which is a leader or a candidate.
func (t *Timer) scheduleCampaign(cluster Cluster, lostNode string, delay clock.Ticks, term uint64) {
	t.predecessors, t.term = cluster.listPredecessors(lostNode), term
	t.campaignAt = cluster.Now + delay + clock.Ticks(len(t.predecessors))*cluster.getCampaignSpacing()
}

// skipFailedPredecessors advances the campaign once a predecessor has campaigned in vain, or has failed with the leader.
func (t *Timer) skipFailedPredecessors(cluster Cluster) {
	previousCount := len(t.predecessors)
	t.predecessors = slices.DeleteFunc(t.predecessors, func(node string) bool {
		return cluster.getSilence(node) >= LeaderTimeout || t.hasFailedCampaign(cluster, node)
	})
	if len(t.predecessors) < previousCount {
		t.campaignAt = min(t.campaignAt, cluster.Now+campaignDelay+clock.Ticks(len(t.predecessors))*cluster.getCampaignSpacing())
	}
}

// GetLeaderTickCount returns by how many ticks a leader advances Raft's timer at Now. Without a majority it should
// fail Raft's quorum check soon, because a follower that still hears it votes for nobody else.
func (c Cluster) GetLeaderTickCount() int {
	if linked, unlinked := c.splitOtherVoters(isolationTimeout); len(linked) < getRequiredPeerCount(linked, unlinked) {
		return isolatedTickCount
	}
	return 1
}

func (c Cluster) getSilence(node string) clock.Ticks { return c.Now - c.Peers.GetPeer(node).HeardAt }

// listPredecessors returns the live voters that campaign before this one. The best connected
// come first, and among them those in the lost leader's site, since they have its latest entries.
func (c Cluster) listPredecessors(leaderNode string) (names []string) {
	voters := membership.SortByProximity(c.Nodes, leaderNode)
	slices.SortStableFunc(voters, func(a, b *pb.Node) int {
		return compareConnectivity(c.Peers.GetPeer(a.Name).LeaderCost, c.Peers.GetPeer(b.Name).LeaderCost)
	})
	for _, node := range voters {
		if node.Name == c.Self {
			break
		}
		if c.hasVote(node) && c.getSilence(node.Name) <= liveTimeout {
			names = append(names, node.Name)
		}
	}
	return names
}
