package protocol

import (
	"slices"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/wire"
)

// After a freeze, a voter's last observation looks fresh. Its lease reply therefore waits until the local witness has
// answered a probe from after the request. If that answer is late, the reply names the earlier round that its evidence postdates.

const (
	// probeTimeout is the number of ticks, of which the first can be partial, for which a reply waits for the witness.
	probeTimeout = 2
	// maxUnprobedCount bounds the requests that are retained for a witness that does not answer.
	maxUnprobedCount = 1024
)

// unprobedRequest is a lease request that no answer of the local witness postdates yet.
type unprobedRequest struct {
	holder  exchange.Identity
	roundID uint64
	// sequence is that of the probe that the request has caused at receivedAt.
	sequence   uint64
	receivedAt clock.Ticks
	// reply is nil once it has been sent.
	reply *wire.LeaseReply
}

type probedReplies struct {
	// requests is in the order of arrival.
	requests []unprobedRequest
	// probedRoundIDs has, by node, the latest round that an answer of the witness postdates.
	probedRoundIDs map[string]uint64
}

// probeWitness requests a new answer of the local witness, and returns the sequence that it will have.
func (n *Node) probeWitness() uint64 {
	n.probeSequence++
	n.environment.ProbeWitness(n.sentRound, n.probeSequence)
	return n.probeSequence
}

// sendReplyAfterProbe sends reply once the witness has answered, or at once if an earlier probe is overdue.
func (m *raftMember) sendReplyAfterProbe(holder exchange.Identity, reply *wire.LeaseReply) {
	n, replies := m.node, &m.probedReplies
	if holder.Node == n.config.Node {
		m.sendReply(holder, reply)
		return
	}
	request := unprobedRequest{holder: holder, roundID: reply.Round, sequence: n.probeWitness(), receivedAt: n.tick, reply: reply}
	if len(replies.requests) > 0 && replies.requests[0].reply == nil {
		m.sendUnprobedReply(&request)
	}
	if len(replies.requests) < maxUnprobedCount || request.reply != nil {
		replies.requests = append(replies.requests, request)
	}
}

// sendProbedReplies must be called after each answer of the witness.
func (m *raftMember) sendProbedReplies() {
	replies, sequence := &m.probedReplies, m.node.clocks.probedSequence
	count := 0
	for ; count < len(replies.requests) && replies.requests[count].sequence <= sequence; count++ {
		request := &replies.requests[count]
		replies.probedRoundIDs[request.holder.Node] = request.roundID
		if request.reply != nil {
			m.sendReply(request.holder, request.reply)
		}
	}
	replies.requests = slices.Delete(replies.requests, 0, count)
}

// sendOverdueReplies must be called in each tick.
func (m *raftMember) sendOverdueReplies() {
	for index := range m.probedReplies.requests {
		if request := &m.probedReplies.requests[index]; request.reply != nil && m.node.tick-request.receivedAt >= probeTimeout {
			m.sendUnprobedReply(request)
		}
	}
}

func (m *raftMember) sendUnprobedReply(request *unprobedRequest) {
	request.reply.EvidenceRound = new(m.probedReplies.probedRoundIDs[request.holder.Node])
	m.sendReply(request.holder, request.reply)
	request.reply = nil
}

func (m *raftMember) sendReply(holder exchange.Identity, reply *wire.LeaseReply) {
	tracker, now := m.node.clocks.tracker, m.node.environment.ReadClocks()
	reply.Evidence = tracker.GetProbedEvidence(now)
	reply.Baseline = tracker.GetBaseline(now)
	m.sendTo(holder.Node, holder.RaftID, &wire.Envelope{Body: &wire.Envelope_LeaseReply{LeaseReply: reply}})
}

// getEvidenceRound returns the round that the evidence in a reply to round postdates, or 0 if that is unknown.
func (m *raftMember) getEvidenceRound(reply *wire.LeaseReply, round uint64) uint64 {
	if reply.EvidenceRound == nil {
		return round
	}
	return m.leases.FindRound(reply.GetEvidenceRound())
}
