package recovery

import (
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// A leader still counts the acknowledgements that a memory image has forgotten, and a candidate its vote. A lease
// round covers only applied entries, so it does not show that a replica may form a majority with that image.

// Coverage finds the lease rounds before which no forgotten message can matter to this replica. The zero value is ready for use.
type Coverage struct {
	// By Raft ID, covered holds the latest reply whose whole log is applied here, and pending the next.
	covered, pending map[uint64]*wire.LeaseReply
}

// ObserveReply records a reply. A pending one with a shorter log stays, so that a replica that constantly trails advances too.
func (c *Coverage) ObserveReply(raftID, round uint64, reply *wire.LeaseReply) {
	if c.pending == nil {
		c.covered, c.pending = map[uint64]*wire.LeaseReply{}, map[uint64]*wire.LeaseReply{}
	}
	previous := c.pending[raftID]
	if round > max(previous.GetRound(), c.covered[raftID].GetRound()) && (previous == nil || reply.LastIndex <= previous.LastIndex) {
		c.pending[raftID] = &wire.LeaseReply{Round: round, LastIndex: reply.LastIndex, Term: reply.Term, LeaderRaftId: reply.LeaderRaftId}
	}
}

// DiscardReplies forgets the replies of a voter that has turned out to be a possible image.
func (c *Coverage) DiscardReplies(raftID uint64) {
	delete(c.covered, raftID)
	delete(c.pending, raftID)
}

// CoveredRound is a round that a majority has answered with logs that are applied here.
type CoveredRound struct {
	Round uint64
	// LeaderID is the leader of that majority's highest term, or 0. It can be trusted, because no other node counts its messages.
	LeaderID uint64
	// CoversAll is true if every other voter can be trusted too.
	CoversAll bool
	// EarlierRound is a round before Round that covers all voters, or 0.
	EarlierRound uint64
}

// AdvanceRound returns the highest covered round as of the previous call, because newer replies would hide that the log has grown.
func (c *Coverage) AdvanceRound(current *wire.Membership, appliedIndex uint64) CoveredRound {
	result := c.findRound(current, appliedIndex)
	for raftID, reply := range c.pending {
		if reply.LastIndex <= appliedIndex {
			c.covered[raftID] = reply
			delete(c.pending, raftID)
		}
	}
	return result
}

func (c *Coverage) findRound(current *wire.Membership, appliedIndex uint64) CoveredRound {
	rounds := membership.Values{}
	for raftID, reply := range c.covered {
		rounds[raftID] = reply.Round
	}
	quorum := membership.NewQuorum(current)
	result := c.evaluateRound(current, quorum, quorum.GetMajorityValue(rounds), appliedIndex)
	// The leader's log is the longest, so under steady writes its covered reply can always trail those of a majority.
	round := c.covered[result.LeaderID].GetRound()
	if round < result.Round && c.evaluateRound(current, quorum, round, appliedIndex).CoversAll {
		result.EarlierRound = round
	}
	return result
}

// evaluateRound requires that a majority has covered replies to round or to later rounds.
func (c *Coverage) evaluateRound(current *wire.Membership, quorum membership.Quorum, round, appliedIndex uint64) CoveredRound {
	result := CoveredRound{Round: round}
	var term uint64
	var voterCount int
	for raftID, reply := range c.covered {
		if reply.Round < result.Round {
			continue
		}
		// A node can have replied under two Raft IDs. At most one has this role, and neither has during a swap.
		if membership.FindMember(current, raftID).GetRole() == wire.Member_VOTER {
			voterCount++
		}
		if reply.Term > term || reply.Term == term && reply.LeaderRaftId > result.LeaderID {
			term, result.LeaderID = reply.Term, reply.LeaderRaftId
		}
	}
	// An entry that the leader appended after its reply follows all that it can commit, and defeats every earlier candidate.
	leader := c.covered[result.LeaderID]
	hasLaterEntry := leader != nil && leader.Round >= result.Round && leader.Term == term && appliedIndex > leader.LastIndex
	// Without a clock, an idle leader appends nothing.
	result.CoversAll = hasLaterEntry || result.LeaderID != 0 && voterCount >= quorum.GetFaultModel().GetPeerCount()
	return result
}
