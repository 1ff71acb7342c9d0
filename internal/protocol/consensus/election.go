package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/synclease"
)

// Tick advances the timers of heartbeats and elections.
func (r *Raft) Tick() {
	cluster := r.replica.GetCluster()
	if r.leader != nil {
		for range cluster.GetLeaderTickCount() {
			r.raft.Tick()
		}
		return
	}
	if r.isElectionTickDue() {
		r.raft.Tick()
	}
	if membership.IsGrantor(r.member.Self) {
		_, leaderNode := r.GetLeader()
		r.runElectionAction(r.electionTimer.Tick(cluster, r.knownLeader, leaderNode))
	}
}

// GetLeader returns the term and its leader, and that leader's node name. The name is empty if it is unknown.
func (r *Raft) GetLeader() (leader election.Leader, node string) {
	if r.knownLeader.RaftID == raft.None {
		return r.knownLeader, ""
	}
	return r.knownLeader, r.findNodeName(r.knownLeader.RaftID)
}

// ObserveLeaderExit starts an election without a timeout, because the process of the leader has ended.
func (r *Raft) ObserveLeaderExit() {
	_, leaderNode := r.GetLeader()
	r.runElectionAction(r.electionTimer.ObserveLeaderExit(r.replica.GetCluster(), r.knownLeader, leaderNode))
}

// isElectionTickDue slows Raft's election timer, so that it voids no vote that only waits for a slow sync.
func (r *Raft) isElectionTickDue() bool {
	return r.knownLeader.Term <= r.disk.GetMetadata().Term && r.replica.GetCluster().IsRaftTickDue(r.leaderlessTermCount)
}

func (r *Raft) runElectionAction(action election.Action) {
	// No call can fail: each is a local message that Raft accepts in any state.
	switch action {
	case election.ForgetLeader:
		_ = r.raft.ForgetLeader()
	case election.Campaign:
		_ = r.raft.Campaign()
	case election.TakeOver:
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.knownLeader.RaftID), To: new(r.member.RaftID)})
	}
}

// observeLeadership follows a change of Raft's term, role or leader.
func (r *Raft) observeLeadership() {
	status := r.raft.BasicStatus()
	if status.Lead == r.knownLeader.RaftID && status.GetTerm() == r.knownLeader.Term {
		return
	}
	if status.Lead != raft.None {
		r.leaderlessTermCount = 0
	} else if status.GetTerm() != r.knownLeader.Term {
		r.leaderlessTermCount++
	}
	r.knownLeader = election.Leader{
		RaftID:   status.Lead,
		Term:     status.GetTerm(),
		HeardAt:  r.replica.GetCluster().Now,
		HasVoted: status.GetVote() != raft.None,
	}
	if vote := status.GetVote(); status.Lead == raft.None && vote != raft.None && vote != r.member.RaftID {
		r.knownLeader.Candidate = r.findNodeName(vote)
	}
	r.leader = nil
	if status.RaftState == raft.StateLeader {
		r.leader = newLeader(r, synclease.NewAcknowledgements(r.lastIndex))
	}
	r.replica.ObserveLeader(r.leader)
	if status.Lead != raft.None && status.Lead != r.member.RaftID {
		r.followedTerms[r.knownLeader.Term%uint64(len(r.followedTerms))] = r.knownLeader.Term
	}
	if status.Lead != raft.None {
		r.logger.Info("leader changed", "leader", r.findNodeName(status.Lead), "term", r.knownLeader.Term)
	}
}
