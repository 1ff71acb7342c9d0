package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// decodeRaftMessage returns nil for any other envelope.
func (s scenario) decodeRaftMessage(envelope *wire.Envelope) *raftpb.Message {
	if envelope.GetRaft() == nil {
		return nil
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(envelope.GetRaft(), message); err != nil {
		s.t.Fatal(err)
	}
	return message
}

func (m *machine) getMembership() *wire.Membership {
	return m.process.node.GetView().GetSummary().Membership
}

// A follower starts a transfer, and then receives the same entries through Raft, as it can from a new leader with a longer log.
func TestTransferThatRaftOvertakesIsDiscarded(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	follower, leader := s.getMachine("c1"), s.getLeader()
	s.requireRevoke(leader, s.requireGrant(leader, time.Hour))
	follower.process.minTaskDelay = 40 * time.Millisecond
	// Each heartbeat becomes a notice that the leader has compacted the follower's next entry.
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if message := s.decodeRaftMessage(envelope); path.to == follower.name && message.GetType() == raftpb.MsgHeartbeat {
			message.Type = raftpb.MsgSnap.Enum()
			message.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(leader.process.node.GetView().GetSummary().Index)}}
			encoded, err := proto.Marshal(message)
			if err != nil {
				t.Fatal(err)
			}
			envelope.Body = &wire.Envelope_Raft{Raft: encoded}
		}
		return false
	}
	s.runFor(3 * time.Second)
	s.network.intercept = nil
	if s.counts["replica: received a transfer cause=catch-up content=entries"] == 0 {
		t.Error("the follower received no transfer")
	}
	s.runFor(time.Second)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

// runWithAndWithoutAppliedHashes is for a rule whose absence the commit of what another voter has applied would mask.
func runWithAndWithoutAppliedHashes(t *testing.T, test func(t *testing.T, intercept func(link, *wire.Envelope) bool)) {
	t.Run("with applied hashes", func(t *testing.T) { test(t, nil) })
	t.Run("without applied hashes", func(t *testing.T) { test(t, removeAppliedHash) })
}

// removeAppliedHash is a network.intercept that drops no message. It keeps a voter from committing what another has applied.
func removeAppliedHash(_ link, envelope *wire.Envelope) bool {
	progress := cmp.Or(envelope.GetProgress(), envelope.GetLeaseRequest().GetProgress(), envelope.GetLeaseReply().GetProgress())
	if progress != nil {
		progress.AppliedHash = 0
	}
	return false
}

// Only the rejoined voter learns that its swap has ended, and the other two
// survivors have longer logs. It cannot get their votes, and they lack a
// majority of the outgoing half, until they learn the commit index from it.
func TestElectionSucceedsWhenOnlyTheNewVoterHasLeftTheJointMembership(t *testing.T) {
	runWithAndWithoutAppliedHashes(t, verifyElectionAfterAPartialLeave)
}

// finalIntercept applies after the faults. The set-up always withholds the applied hashes.
func verifyElectionAfterAPartialLeave(t *testing.T, finalIntercept func(link, *wire.Envelope) bool) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	rejoined, staleNodes := s.getMachine("c1"), s.getMachines("a1", "a2")
	target := s.requireGrant(rejoined, time.Hour)
	rejoined.bootMachine()
	s.requireCondition("a joint membership", func() bool { return membership.IsJoint(s.getLeader().getMembership()) })
	enterIndex := s.getLeader().getMembership().Index

	var leaveIndex uint64
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		removeAppliedHash(path, envelope)
		message := s.decodeRaftMessage(envelope)
		hasLaterEntry := false
		for _, entry := range message.GetEntries() {
			if leaveIndex == 0 && entry.GetType() == raftpb.EntryConfChangeV2 && entry.GetIndex() > enterIndex {
				leaveIndex = entry.GetIndex()
				// This write is sequenced before the leave commits.
				s.clients.sendWrite(s.getLeader(), adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
			}
			hasLaterEntry = hasLaterEntry || leaveIndex != 0 && entry.GetIndex() > leaveIndex
		}
		if path.to == rejoined.name {
			return hasLaterEntry
		}
		return path.to[0] == 'a' && leaveIndex != 0 && max(message.GetCommit(), envelope.GetConditionalCommit().GetIndex()) >= leaveIndex
	}
	s.requireCondition("the end of the swap", func() bool { return leaveIndex != 0 && rejoined.getMembership().Index == leaveIndex })
	for _, m := range s.getMachines("b1", "b2") {
		m.killProcess()
	}
	s.network.intercept = finalIntercept
	if slices.ContainsFunc(staleNodes, func(m *machine) bool { return !membership.IsJoint(m.getMembership()) }) {
		t.Fatal("a survivor in site a has left the joint membership")
	}
	s.runFor(failoverTimeout)
	s.verifyService(append(staleNodes, rejoined))
}

// a1 coordinates cold starts. It still takes itself for a learner when two more
// nodes reboot, and its former leader keeps asking it for pre-votes.
func TestPreVotesOfAFormerLeaderPostponeNoColdStart(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed, RetainLog: true})
			coordinator := s.getMachine("a1")
			s.runFor(3 * time.Second)
			leader := s.getLeader()
			s.requireRevoke(leader, s.requireGrant(leader, time.Hour))
			coordinator.bootMachine()
			s.requireCondition("a learner", func() bool { return len(leader.getMembership().Members) > voterCount })
			learnerIndex, isSwapping := leader.getMembership().Index, false
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				isSwapping = isSwapping || slices.ContainsFunc(s.decodeRaftMessage(envelope).GetEntries(), func(entry *raftpb.Entry) bool {
					return entry.GetType() == raftpb.EntryConfChangeV2 && entry.GetIndex() > learnerIndex
				})
				return isSwapping && path.to == coordinator.name
			}
			s.requireCondition("a joint membership", func() bool { return membership.IsJoint(leader.getMembership()) })
			for _, m := range s.getOthers(coordinator, leader)[:2] {
				m.bootMachine()
			}
			s.runFor(2 * time.Second)
			s.network.intercept = nil
			if membership.IsJoint(coordinator.getMembership()) {
				t.Fatal("the coordinator has entered the joint membership")
			}
			s.runFor(time.Second)
			if s.counts["replica: retired the Raft ID cause=cold-start"] == 0 {
				t.Error("no cold start began within a second of the repair")
			}
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}

func TestTransferWithoutDiskSpaceIsReportedAndRetriedSlowly(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	full := s.getMachine("c1")
	s.requireGrant(full, time.Hour)
	full.replaceDisk(memorykv.NewVolume())
	full.volume.FailImports(kv.ErrNoSpace)
	full.startProcess()
	s.runFor(15 * time.Second)
	if failureCount := s.counts["replica: transfer failed"]; failureCount == 0 || failureCount > 2 {
		t.Errorf("%d transfers failed in 15 s, expected 1 or 2", failureCount)
	}
	status := full.getStatus()
	if !strings.Contains(status.WaitingFor, "disk space") || !strings.Contains(status.OperatorAction, "Free space") {
		t.Errorf("the replica waits for %q with operator action %q, expected both to name the space", status.WaitingFor, status.OperatorAction)
	}
	full.volume.FailImports(nil)
	s.requireReady(full)
	s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
	if waitingFor := full.getStatus().WaitingFor; waitingFor != "" {
		t.Errorf("the ready replica waits for %q", waitingFor)
	}
}

// The leader releases a later entry before each acknowledgement of c1 arrives.
func TestDistantVoterRejoinsWhileEntriesAreReleased(t *testing.T) {
	const oneWayDelay = 120 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.from != "c1" && path.to != "c1" {
			return false
		}
		p := s.getMachine(path.to).process
		s.scheduleEvent(oneWayDelay, func() { p.postEvent(func() { p.node.Receive(path.from, envelope) }) })
		return true
	}
	s.getMachine("c1").bootMachine()
	s.requireReady(s.machines...)
}
