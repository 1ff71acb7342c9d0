package recovery

import (
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// Beside a broken link, a replica can lack the direct replies that Coverage needs. A majority that has acknowledged an entry
// which the leader appended after its reply to a round proves the same: it was in the leader's term after that round, and its
// logs defeat every earlier candidate. The leader reports those acknowledgements. spec/trust.pml has a model of both rules.

// LeaderCoverage finds covered rounds from the leader's replies alone. The zero value is ready for use.
type LeaderCoverage struct {
	// reply is the leader's reply that waits for a later entry, or nil.
	reply *wire.LeaseReply
	// acknowledged is from the latest reply of the same leader and term.
	acknowledged membership.Values
}

// ObserveReply records a reply. It ignores one without acknowledgements, which only a leader sends.
func (c *LeaderCoverage) ObserveReply(raftID, round uint64, reply *wire.LeaseReply) {
	if len(reply.Acknowledgements) == 0 {
		return
	}
	if c.reply.GetLeaderRaftId() != raftID || c.reply.GetTerm() != reply.Term {
		c.reply = &wire.LeaseReply{Round: round, LastIndex: reply.LastIndex, Term: reply.Term, LeaderRaftId: raftID}
	}
	c.acknowledged = membership.Values{}
	for _, acknowledgement := range reply.Acknowledgements {
		c.acknowledged[acknowledgement.RaftId] = acknowledgement.Index
	}
}

// DiscardReplies forgets the replies of a voter that has turned out to be a possible image.
func (c *LeaderCoverage) DiscardReplies(raftID uint64) {
	if c.reply.GetLeaderRaftId() == raftID {
		*c = LeaderCoverage{}
	}
}

// AdvanceRound returns a round that covers all voters, or 0. The acknowledgements of the nodes that isIgnored accepts do not count.
func (c *LeaderCoverage) AdvanceRound(current *wire.Membership, appliedIndex uint64, isIgnored func(node string) bool) uint64 {
	if c.reply == nil || appliedIndex <= c.reply.LastIndex {
		return 0
	}
	acknowledged := membership.Values{}
	for _, member := range current.Members {
		if !isIgnored(member.Node) {
			acknowledged[member.RaftId] = c.acknowledged[member.RaftId]
		}
	}
	if membership.NewQuorum(current).GetMajorityValue(acknowledged) <= c.reply.LastIndex {
		return 0
	}
	round := c.reply.Round
	*c = LeaderCoverage{}
	return round
}
