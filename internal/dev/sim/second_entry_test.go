//go:build integration

package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// In these scenarios, a leader and its memory image append different entries with the same indexes and term.

// sendRevocations makes the leader append several entries, also without a clock.
func (s scenario) sendRevocations(leaderName string) {
	for range 4 {
		request := &pb.RevokeSubjectRequest{OperationId: s.newOperationID(), Subject: "user:bob"}
		write := &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}
		s.clients.sendWrite(s.getMachine(leaderName), adminSubject, write, ignoreWrite)
		s.runFor(30 * time.Millisecond)
	}
}

// appendTwoVersions gives the entries of the original only to holderName, whose syncs then take syncDuration.
// The entries of the image reach all other nodes. No link counter exposes the image until the caller ends the interception.
func appendTwoVersions(t *testing.T, holderName string, syncDuration time.Duration) (s scenario, leaderName string) {
	options := Options{Seed: 1, MayFreeze: true, RetainLog: true, CheckReplicaCount: 1}
	s, resume := takeExactImage(t, options, scenario.getLeader)
	leaderName = s.getLeader().name
	holder, hasResumed := s.getMachine(holderName).process, false
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if envelope.GetLinkHeartbeat() != nil {
			return slices.Contains([]string{path.from, path.to}, leaderName)
		}
		isReplication := path.from == leaderName && (isAppend(envelope) || envelope.GetRelayRequest() != nil)
		recipient := path.to
		if envelope.GetRelayRequest() != nil {
			recipient = "a3"
		}
		return isReplication && (recipient == holderName) == hasResumed
	}
	holder.minTaskDelay = syncDuration
	s.sendRevocations(leaderName)
	s.getMachine(leaderName).killProcess()
	s.runFor(50 * time.Millisecond)
	holder.minTaskDelay, hasResumed = 0, true
	resume(true)
	s.sendRevocations(leaderName)
	return s, leaderName
}

func TestSecondVersionOfAnEntryIsNeverApplied(t *testing.T) {
	for name, test := range map[string]struct {
		holderName   string
		syncDuration time.Duration
	}{
		"relayed append":  {"a3", 0},
		"unsaved entries": {"c1", 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s, leaderName := appendTwoVersions(t, test.holderName, test.syncDuration)
			s.killReplicas(leaderName)
			s.network.intercept = nil
			s.runFor(failoverTimeout)
			others := s.getOthers(s.getMachine(leaderName))
			s.requireReady(others...)
			s.runFor(failoverTimeout)
			s.verifyService(others)
		})
	}
}

// The image would take the acknowledgement of the original's entries for one of its own.
func TestLateAcknowledgementCommitsNoEntryOfAnImage(t *testing.T) {
	s, _ := appendTwoVersions(t, "c1", 450*time.Millisecond)
	s.runFor(500 * time.Millisecond)
	s.network.intercept = nil
	s.runFor(failoverTimeout)
	s.requireReady(s.machines...)
}

// Site a has the longer log, so its voters are elected in turn. Their disks have forgotten nothing.
func TestLeadersWithTheEntriesOfAnImageNeedNoOperator(t *testing.T) {
	var target *pb.Grant
	s, resume := takeExactImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, MayRestoreSnapshots: true}, func(s scenario) *machine {
		target = s.requireGrant(s.machines[0], time.Hour)
		leader := s.getLeader()
		s.network.intercept = func(path link, envelope *wire.Envelope) bool { return path.to[0] == 'a' && isAppend(envelope) }
		s.runFor(failoverTimeout)
		return leader
	})
	leaderName := s.getMachine("c1").getStatus().Leader
	holders := s.getOthers(s.getMachines("a1", "a2", leaderName)...)
	s.network.partitionMachines(s.getMachines(leaderName), s.getMachines("a1", "a2"))
	s.requireRevoke(s.getMachine(leaderName), target)
	s.isolateNodes(leaderName)
	s.runFor(40 * time.Millisecond)
	resume(true)
	s.connectOnly([]string{"a1", "a2", leaderName})
	s.network.intercept = nil
	for range 3 {
		s.sendRevocations(leaderName)
	}
	if s.getMachine("a1").getStatus().LastLogIndex <= holders[0].getStatus().LastLogIndex {
		t.Fatal("a1 has not accepted the entries of the image")
	}
	s.network.healPartitions()
	s.runFor(failoverTimeout)
	s.requireRevokeSurvives()
}

// Neither version was committed, but after a restart no holder knows that it has not cleared its own.
func TestRestartedHoldersOfTwoVersionsNeedNoOperator(t *testing.T) {
	options := Options{Seed: 1, MayFreeze: true, RetainLog: true, MayRestoreSnapshots: true}
	s, resume := takeExactImage(t, options, scenario.getLeader)
	leaderName := s.getLeader().name
	appendOnlyAt := func(holderName string) {
		s.network.intercept = func(path link, envelope *wire.Envelope) bool {
			return envelope.GetLinkHeartbeat() != nil || isAppend(envelope) && path.to != holderName
		}
		s.sendRevocations(leaderName)
	}
	appendOnlyAt("c1")
	s.killReplicas(leaderName)
	s.runFor(50 * time.Millisecond)
	resume(true)
	appendOnlyAt("a1")
	s.network.intercept = nil
	for _, m := range s.machines {
		m.killProcess()
		m.startProcess()
	}
	s.requireReady(s.machines...)
	s.runFor(failoverTimeout)
	s.verifyService(s.machines)
}

// The restored snapshot looks like a rebooted machine, so its disk must not count against the only copy of the revoke.
func TestColdStartKeepsTheOnlyCopyOfARevoke(t *testing.T) {
	var target *pb.Grant
	var leaderName string
	options := Options{Seed: 1, MayFreeze: true, RetainLog: true}
	s, resumeLeader := takeExactImage(t, options, func(s scenario) *machine {
		target = s.requireGrant(s.machines[0], time.Hour)
		s.connectOnly(survivorNames)
		s.runFor(failoverTimeout)
		leaderName = s.getMachine("c1").getStatus().Leader
		return s.getMachine(leaderName)
	})
	followers := s.getOthers(s.getMachines("a1", "a2", leaderName)...)
	rolledBack, holder := followers[0], followers[1]
	saved := rolledBack.takeSnapshot()
	// The followers store the revoke, but receive no later entry.
	request, hasRevoke := newRevokeWrite(s.newOperationID(), target.GrantId), map[string]bool{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		message := &raftpb.Message{}
		if proto.Unmarshal(envelope.GetRaft(), message) != nil || len(message.Entries) == 0 {
			return false
		}
		isLater := hasRevoke[path.to]
		hasRevoke[path.to] = isLater || bytes.Contains(envelope.GetRaft(), []byte(request.GetRevoke().OperationId))
		return isLater
	}
	s.requireWrite(s.getMachine(leaderName), request)
	s.connectOnly()
	s.runFor(drainDuration)
	holder.bootMachine()
	rolledBack.restoreSnapshot(saved, true)
	resumeLeader(true)
	for range 3 {
		s.sendRevocations(leaderName)
	}
	s.runFor(time.Second)
	restartReplicas(s.getMachines(leaderName))
	s.network.intercept = nil
	s.network.healPartitions()
	for _, m := range s.machines {
		m.repairImageClocks()
		m.bootMachine()
	}
	s.runFor(recoveryTimeout)
	if s.checkAndWait(s.machines[0], productionQuery, modeQuorum).Decision.Reason == pb.Reason_ALLOWED {
		t.Error("a1 allows the grant whose revoke was acknowledged")
	}
}

func isAppend(envelope *wire.Envelope) bool {
	message := &raftpb.Message{}
	return proto.Unmarshal(envelope.GetRaft(), message) == nil && message.GetType() == raftpb.MsgApp
}
