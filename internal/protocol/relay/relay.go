// Package relay keeps the messages per entry between sites independent of the number of check
// replicas. Each selects a voter in its site as its relay, which passes appends and the
// released index down and the reported index up. It acknowledges appends once per round.
// To Raft and to the leases all this is only delay and loss of messages. Lease rounds are
// never relayed and repeat every index. It is pure. See journal/decisions/check-replicas.md.
package relay

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

// progressIntervalPerNode spaces the progress messages of a check replica, so that
// all of them together report at most 3,000 times per second.
const progressIntervalPerNode = time.Second / 3000

// stallPenalty is how long after a stall a voter is selected only if no other can relay.
const stallPenalty = 10_000 / clock.MillisecondsPerTick

// CanRelay reports whether member, which may be nil, is another voter that has recently answered a round.
func CanRelay(now clock.Ticks, table peers.Table, member *wire.Member) bool {
	return membership.IsGrantor(member) && peers.IsRecent(table.GetPeer(member.Node).RepliedAt, now, peers.RelayTimeout)
}

// HasRecentStall reports whether member has recently been silent for too long to relay. An overloaded voter repeats that.
func HasRecentStall(now clock.Ticks, table peers.Table, member *wire.Member) bool {
	return peers.IsRecent(table.GetPeer(member.Node).ResumedAt, now, stallPenalty)
}

// Append is one append and the check replicas that one relay forwards it to.
type Append struct {
	Relay   *wire.Member
	Message *raftpb.Message
	RaftIDs []uint64
}

// Appends merges a leader's equal appends for the same relay.
type Appends []Append

// AddMessage queues message for relay.
func (a *Appends) AddMessage(relay *wire.Member, message *raftpb.Message) {
	for index := range slices.Backward(*a) {
		queued := &(*a)[index]
		// Joining an earlier append would reorder the recipient's messages.
		if slices.Contains(queued.RaftIDs, message.GetTo()) {
			break
		}
		if queued.Relay == relay && isSameAppend(queued.Message, message) {
			queued.RaftIDs = append(queued.RaftIDs, message.GetTo())
			return
		}
	}
	*a = append(*a, Append{Relay: relay, Message: message, RaftIDs: []uint64{message.GetTo()}})
}

// isSameAppend relies on a leader never changing an entry within its term.
func isSameAppend(a, b *raftpb.Message) bool {
	return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && a.GetCommit() == b.GetCommit() && len(a.Entries) == len(b.Entries)
}

// Acknowledgement holds a check replica's newest unsent acknowledgement of appends.
// No commit waits for a check replica, so its acknowledgements serve only flow control.
type Acknowledgement struct{ message *raftpb.Message }

// DeferMessage reports whether message is an acknowledgement, which TakeMessage then covers.
func (a *Acknowledgement) DeferMessage(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	if message.GetTerm() != a.message.GetTerm() || message.GetIndex() > a.message.GetIndex() {
		a.message = message
	}
	return true
}

// TakeMessage removes and returns the deferred message, or nil.
func (a *Acknowledgement) TakeMessage() (message *raftpb.Message) {
	message, a.message = a.message, nil
	return message
}

// GetProgressInterval returns the time between two progress messages to or from a check replica among nodeCount nodes.
func GetProgressInterval(nodeCount int) time.Duration {
	return time.Duration(nodeCount) * progressIntervalPerNode
}

// Progress collects the check replicas' reports at their relay. The zero value is ready for use.
type Progress struct {
	// forwarded has one element per node.
	forwarded []*wire.ForwardedProgress
}

// AddForwarded replaces the collected progress of the same node.
func (p *Progress) AddForwarded(progress *wire.ForwardedProgress) {
	p.forwarded = slices.DeleteFunc(p.forwarded, func(other *wire.ForwardedProgress) bool { return other.Node == progress.Node })
	p.forwarded = append(p.forwarded, progress)
}

// HasForwarded reports whether TakeForwarded would return anything.
func (p *Progress) HasForwarded() bool { return len(p.forwarded) > 0 }

// TakeForwarded removes and returns the collected progress.
func (p *Progress) TakeForwarded() (forwarded []*wire.ForwardedProgress) {
	forwarded, p.forwarded = p.forwarded, nil
	return forwarded
}
