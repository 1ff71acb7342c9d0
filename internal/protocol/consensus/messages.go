package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/wire"
)

// maxProbeSize is the size above which an append to a follower with an unknown position loses its entries.
const maxProbeSize = 16 << 10

// HandleEnvelope handles a Raft message, a relayed append or a message of package earlycommit.
func (r *Raft) HandleEnvelope(from exchange.Identity, envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.Envelope_Raft:
		r.handleMessage(from, body.Raft, envelope.PrecedingHash)
	case *wire.Envelope_RelayedAppend:
		r.handleRelayedAppend(from, body.RelayedAppend, envelope.PrecedingHash)
	case *wire.Envelope_ConditionalCommit:
		r.earlyCommits.AddCommit(body.ConditionalCommit)
	case *wire.Envelope_PairCommit:
		r.earlyCommits.AddPairCommit(body.PairCommit)
	case *wire.Envelope_PartnerAcknowledgement:
		r.earlyCommits.ObservePartner(from.RaftID, body.PartnerAcknowledgement)
	}
}

// handleMessage passes a peer's encoded Raft message to Raft, unless a memory image may have made it unsafe.
func (r *Raft) handleMessage(from exchange.Identity, encoded []byte, precedingHash uint64) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil || message.GetFrom() != from.RaftID {
		r.logger.Warn("dropped a malformed Raft message", "from", from.Node, "error", err)
		return
	}
	if !r.syncLeases.AdmitRequest(from.Node, from.Endorsements, message) {
		return
	}
	// A leader that asks for a pre-vote has stepped down. Its requests would otherwise hide its loss from a learner.
	if from.RaftID == r.knownLeader.RaftID && message.GetType() != raftpb.MsgPreVote {
		r.knownLeader.HeardAt = r.replica.GetCluster().Now
	}
	if message.GetType() == raftpb.MsgPreVote {
		r.electionTimer.ObservePreVote(from.Node, message.GetTerm(), message.GetIndex(), r.replica.GetCluster().Now)
	}
	if message.GetType() == raftpb.MsgSnap {
		r.replica.CatchUp(message.GetSnapshot().GetMetadata().GetIndex())
		return
	}
	// A heartbeat commits only entries that this Raft ID has acknowledged. Raft panics if they are missing.
	if message.GetType() == raftpb.MsgHeartbeat {
		if lastIndex, _ := r.disk.GetLogPosition(); message.GetCommit() > lastIndex {
			r.logger.Warn("the log lacks acknowledged entries", "last_index", lastIndex, "commit_index", message.GetCommit())
			r.replica.ObserveRollback()
			return
		}
	}
	if message.GetType() == raftpb.MsgApp && r.refuseConflictingAppend(from, message, precedingHash) {
		return
	}
	if message.GetType() == raftpb.MsgAppResp && r.isForeignAcknowledgement(message, precedingHash) {
		return
	}
	if isVoteResponse(message) && r.refuseConflictingVote(from, message, precedingHash) {
		return
	}
	r.stepEndorsed(from, message)
}

func (r *Raft) stepRaft(message *raftpb.Message) {
	// Step fails only for a response from a Raft ID that is no longer a member.
	_ = r.raft.Step(message)
}

func (r *Raft) sendRaftMessage(message *raftpb.Message) {
	r.observeOutgoing(message)
	if message.GetTo() == r.member.RaftID {
		r.stepRaft(message)
		return
	}
	// A leader whose quorum needs a stalled disk must fail Raft's quorum check, because no cold start begins while it leads.
	if message.GetType() == raftpb.MsgHeartbeatResp && r.diskWork.IsStalled() {
		return
	}
	r.earlyCommits.ObserveSent(message)
	r.copyToPartner(message)
	if r.omitForEarlyCommit(message) {
		return
	}
	node := r.findNodeName(message.GetTo())
	if node == "" || r.queueForRelay(node, message) ||
		r.member.IsCheckReplica(r.replica.GetCluster()) && r.acknowledgement.DeferMessage(message) {
		return
	}
	r.shortenProbe(message)
	if isVoteResponse(message) {
		r.attachCommit(message)
	}
	r.sendRaftEnvelope(node, message)
	if message.GetType() == raftpb.MsgSnap {
		// Raft resumes probing, and repeats the message until the follower has caught up.
		r.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}

// shortenProbe drops the entries of a large append to a follower whose position is unknown.
// Raft repeats that append for each heartbeat, faster than a slow link can carry it.
func (r *Raft) shortenProbe(message *raftpb.Message) {
	size := 0
	for _, entry := range message.Entries {
		size += len(entry.Data)
	}
	if size <= maxProbeSize {
		return
	}
	r.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID == message.GetTo() && progress.State == tracker.StateProbe {
			message.Entries = nil
		}
	})
}

func (r *Raft) sendRaftEnvelope(node string, message *raftpb.Message) {
	// An acknowledgement behind a backlog of proposals would stall the commits that drain the backlog.
	body := &wire.Envelope_Raft{Raft: r.encodeRaftMessage(message)}
	envelope := &wire.Envelope{Urgent: raft.IsResponseMsg(message.GetType()), Body: body}
	envelope.PrecedingHash = r.log.getMessageHash(message)
	r.replica.Send(node, message.GetTo(), envelope)
}

func (r *Raft) encodeRaftMessage(message *raftpb.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		r.replica.Halt(fmt.Errorf("encode Raft message %s: %w", message.GetType(), err))
	}
	return encoded
}

func (r *Raft) findNodeName(raftID uint64) string {
	return r.member.FindNodeName(r.replica.GetCluster(), raftID)
}
