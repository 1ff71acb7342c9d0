package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/lease"
	"polaris.example/grantd/internal/membership"
	"polaris.example/grantd/internal/wire"
)

// This file keeps the messages per entry between sites independent of the number of check
// replicas. Each selects a voter in its site as its relay, which passes appends and the
// released index down and the applied index up. It acknowledges appends once per round.
// To Raft and to the leases all this is only delay and loss of messages. Lease rounds are
// never relayed and repeat every index. See journal/check-replicas.md.

// messageIntervalPerNode spaces the relayed appends, each of which is answered by a progress
// message, so that all check replicas together report at most 3,000 times per second.
const messageIntervalPerNode = time.Second / 3000

// maxRelayDelay bounds how long appends are held if the commit index or the lease clock stands still.
const maxRelayDelay = 50 / millisecondsPerTick

// relayTimeout is how recently a relay must have answered a round. It leaves time to
// resend what a dead relay lost before its check replicas lag enough to lose their leases.
const relayTimeout = 100 / millisecondsPerTick

// relayedAppend is one append and the check replicas that one relay forwards it to.
type relayedAppend struct {
	relay   *wire.Member
	message *raftpb.Message
	raftIDs []uint64
}

// relayQueue holds the leader's unsent appends to check replicas.
type relayQueue struct {
	appends []relayedAppend
	// The commit index, the tick and the lease clock when appends were last sent.
	sentCommitIndex uint64
	sentTick        ticks
	sentAt          time.Duration
}

func (t *tenure) getCheckReplicaInterval() time.Duration {
	return time.Duration(len(t.nodes)) * messageIntervalPerNode
}

func (t *tenure) isCheckReplica() bool {
	return t.member.GetRole() == wire.Member_LEARNER && t.isServing()
}

func (t *tenure) canRelay(member *wire.Member) bool {
	if !membership.IsGrantor(member) {
		return false
	}
	repliedAt := t.getPeer(member.Node).repliedAt
	return member.RaftId != t.raftID && repliedAt != 0 && t.tick-repliedAt <= relayTimeout
}

// selectRelay returns the Raft ID of the voter that should forward appends to this replica, or 0.
func (t *tenure) selectRelay() uint64 {
	if !t.isCheckReplica() {
		return 0
	}
	leaderID, _ := t.getLeader()
	site := membership.FindNode(t.nodes, t.config.Node).GetSite()
	for _, member := range t.membership.Members {
		if member.RaftId != leaderID && t.canRelay(member) && membership.FindNode(t.nodes, member.Node).GetSite() == site {
			return member.RaftId
		}
	}
	return 0
}

// queueForRelay reports whether it has queued message for the relay that node asked for.
func (t *tenure) queueForRelay(node string, message *raftpb.Message) bool {
	// The backlog of a lagging replica would delay the relay's own appends.
	if message.GetType() != raftpb.MsgApp || message.GetIndex() < t.leasing.releasedIndex {
		return false
	}
	relay := membership.FindMember(t.membership, t.getPeer(node).relayRaftID)
	if !t.canRelay(relay) {
		return false
	}
	q := &t.consensus.relayed
	for index := len(q.appends) - 1; index >= 0; index-- {
		queued := &q.appends[index]
		// Joining an earlier append would reorder the recipient's messages.
		if slices.Contains(queued.raftIDs, message.GetTo()) {
			break
		}
		if queued.relay == relay && isSameAppend(queued.message, message) {
			queued.raftIDs = append(queued.raftIDs, message.GetTo())
			return true
		}
	}
	q.appends = append(q.appends, relayedAppend{relay: relay, message: message, raftIDs: []uint64{message.GetTo()}})
	return true
}

// isSameAppend relies on a leader never changing an entry within its term.
func isSameAppend(a, b *raftpb.Message) bool {
	return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && a.GetCommit() == b.GetCommit() && len(a.Entries) == len(b.Entries)
}

// mergeAppends joins each append to the preceding one for the same relay, if it continues that one.
func mergeAppends(appends []relayedAppend) (merged []relayedAppend) {
	lastPositions := map[*wire.Member]int{}
	for _, next := range appends {
		if position, found := lastPositions[next.relay]; found && merged[position].isContinuedBy(next) {
			message := merged[position].message
			// Raft owns the arrays of both slices.
			message.Entries, message.Commit = slices.Concat(message.Entries, next.message.Entries), next.message.Commit
			continue
		}
		lastPositions[next.relay] = len(merged)
		merged = append(merged, next)
	}
	return merged
}

func (a relayedAppend) isContinuedBy(next relayedAppend) bool {
	lastIndex := a.message.GetIndex() + uint64(len(a.message.Entries))
	return next.message.GetTerm() == a.message.GetTerm() && next.message.GetIndex() == lastIndex && slices.Equal(next.raftIDs, a.raftIDs)
}

// sendRelayedAppends sends the queued appends once one of them raises the commit index.
// Until then a check replica can apply nothing, so holding the entries delays no write.
// Raft's limit on the bytes in flight to each replica bounds the queue.
func (t *tenure) sendRelayedAppends() {
	q := &t.consensus.relayed
	if len(q.appends) == 0 {
		return
	}
	now, commitIndex := t.getLeaseClock(), q.appends[len(q.appends)-1].message.GetCommit()
	isDue := commitIndex > q.sentCommitIndex && now-q.sentAt >= t.getCheckReplicaInterval()
	if !isDue && t.tick-q.sentTick < maxRelayDelay {
		return
	}
	for _, queued := range mergeAppends(q.appends) {
		request := &wire.RelayRequest{Append: t.encodeRaftMessage(queued.message), RaftIds: queued.raftIDs}
		t.sendTo(queued.relay.Node, queued.relay.RaftId, &wire.Envelope{Body: &wire.Envelope_RelayRequest{RelayRequest: request}})
	}
	*q = relayQueue{sentCommitIndex: commitIndex, sentTick: t.tick, sentAt: now}
}

func (t *tenure) handleRelayRequest(request *wire.RelayRequest) {
	body := &wire.Envelope_RelayedAppend{RelayedAppend: request.Append}
	for _, raftID := range request.RaftIds {
		if node := t.findNodeName(raftID); node != "" {
			t.sendTo(node, raftID, &wire.Envelope{Body: body})
		}
	}
}

func (t *tenure) handleRelayedAppend(from sender, encoded []byte) {
	if t.consensus == nil || !t.isCheckReplica() {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil || message.GetType() != raftpb.MsgApp {
		t.logger.Warn("dropped a malformed relayed append", "from", from.Node, "error", err)
		return
	}
	message.To = new(t.raftID)
	t.stepRaft(message)
}

// deferAcknowledgement reports whether it has kept message for sendDeferredAcknowledgement.
// No commit waits for a check replica, so its acknowledgements serve only flow control.
func (t *tenure) deferAcknowledgement(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() || !t.isCheckReplica() {
		return false
	}
	c := t.consensus
	if message.GetTerm() != c.acknowledgement.GetTerm() || message.GetIndex() > c.acknowledgement.GetIndex() {
		c.acknowledgement = message
	}
	return true
}

func (t *tenure) sendDeferredAcknowledgement() {
	if c := t.consensus; c != nil && c.acknowledgement != nil {
		if node := t.findNodeName(c.acknowledgement.GetTo()); node != "" {
			t.sendRaftEnvelope(node, c.acknowledgement)
		}
		c.acknowledgement = nil
	}
}

// deferProgress reports whether this is a check replica without a relay that has reported too
// recently. With a relay the appends set the pace. A timer of its own would add a delay, and a
// write waits for the longest among all replicas.
func (t *tenure) deferProgress() bool {
	if !t.isCheckReplica() || t.selectRelay() != 0 {
		return false
	}
	now := t.getLeaseClock()
	if now-t.leasing.reportedAt < t.getCheckReplicaInterval() {
		return true
	}
	t.leasing.reportedAt = now
	return false
}

// reportToCheckReplicas sends the released index to those that this voter relays for, and to
// those without a relay. Only their own writes and contended checks wait for it.
func (t *tenure) reportToCheckReplicas() {
	if !membership.IsGrantor(t.member) || t.leasing.releasedIndex == t.leasing.reportedReleased {
		return
	}
	t.leasing.reportedReleased = t.leasing.releasedIndex
	progress := t.getProgress()
	progress.ReleasedIndex = t.leasing.releasedIndex
	t.sendProgress(progress, func(member *wire.Member) bool {
		relayRaftID := t.getPeer(member.Node).relayRaftID
		return member.Role == wire.Member_LEARNER && (relayRaftID == 0 || relayRaftID == t.raftID)
	})
}

func (t *tenure) handleRelayedProgress(from sender, progress *wire.Progress) {
	t.release.ObserveReleased(progress.GetReleasedIndex())
	for _, holder := range progress.GetForwarded() {
		t.grantor.ObserveProgress(lease.HolderID{Node: holder.Node, Incarnation: holder.Incarnation}, holder.AppliedIndex)
	}
	if progress.GetForwardingRequested() {
		t.leasing.forwarded = slices.DeleteFunc(t.leasing.forwarded, func(holder *wire.ForwardedProgress) bool { return holder.Node == from.Node })
		t.leasing.forwarded = append(t.leasing.forwarded, &wire.ForwardedProgress{Node: from.Node, Incarnation: from.Incarnation, AppliedIndex: progress.AppliedIndex})
	}
}
