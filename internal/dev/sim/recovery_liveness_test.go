package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// slowRecoveryTimeout is what a recovery on a slow disk gets in addition to recoveryTimeout.
const slowRecoveryTimeout = 20 * time.Second

func TestMajorityWithASlowDiskElectsALeader(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1 := s.getMachine("a1")
	s.getMachine("c1").process.minTaskDelay = 1500 * time.Millisecond
	for _, m := range s.getMachines("b1", "b2") {
		m.killProcess()
	}
	s.runFor(time.Second)
	appliedIndex := a1.getStatus().AppliedIndex
	s.runFor(slowRecoveryTimeout)
	s.requireCondition("a commit", func() bool { return a1.getStatus().AppliedIndex > appliedIndex })
}

func TestColdStartOutlastsOneFault(t *testing.T) {
	for name, injectFault := range map[string]func(scenario){
		"slow disk":                      func(s scenario) { s.getMachine("c1").process.minTaskDelay = 3 * time.Second },
		"broken link of the first voter": func(s scenario) { s.network.partitionMachines(s.getMachines("a1"), s.getMachines("c1")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
			injectFault(s)
			rebooted := s.getMachines("a2", "b1", "b2")
			for _, m := range rebooted {
				m.bootMachine()
			}
			s.requireReady(rebooted...)
			s.expectReasonAt(rebooted, pb.Reason_REVOKED)
		})
	}
}

func TestHungDiskStartsNoColdStart(t *testing.T) {
	t.Run("in an append", func(t *testing.T) { hangDiskInLongPartition(t, 0) })
	t.Run("while idle", func(t *testing.T) { hangDiskInLongPartition(t, 3*time.Second) })
}

func hangDiskInLongPartition(t *testing.T, hangDelay time.Duration) {
	s := newShortTimeoutScenario(t)
	healthy := s.machines[:4]
	s.scheduleEvent(hangDelay, func() { s.getMachine("c1").process.minTaskDelay = time.Hour })
	s.runFor(time.Second)
	s.network.partitionMachines(s.machines, s.machines)
	s.runFor(hangDelay + longSilence)
	s.network.healPartitions()
	s.runFor(failoverTimeout)
	if failure := s.confirmDisks(healthy[0]); failure != nil {
		t.Fatalf("a1 is not waiting for the confirmation: %v", failure)
	}
	s.requireReady(healthy...)
}

// The disk has not hung for long enough to count as stalled when the voters could start cold.
func TestDiskThatHangsAsAPartitionHealsStartsNoColdStart(t *testing.T) {
	for _, hasRaftID := range []bool{true, false} {
		t.Run(fmt.Sprint("hasRaftID=", hasRaftID), func(t *testing.T) {
			s := newShortTimeoutScenario(t)
			healthy, c1 := s.machines[:4], s.getMachine("c1")
			s.network.partitionMachines(s.machines, s.machines)
			if !hasRaftID {
				c1.bootMachine()
			}
			s.runFor(longSilence)
			c1.process.minTaskDelay = time.Hour
			s.network.healPartitions()
			s.runFor(slowRecoveryTimeout)
			if failure := s.confirmDisks(healthy[0]); failure != nil {
				t.Fatalf("a1 is not waiting for the confirmation: %v", failure)
			}
			s.requireReady(healthy...)
		})
	}
}

func TestDiskThatHangsWithinAColdStartStopsNoOtherVoter(t *testing.T) {
	s := newShortTimeoutScenario(t)
	s.network.partitionMachines(s.machines, s.machines)
	s.runFor(longSilence)
	s.network.healPartitions()
	s.requireCondition("the retirement of a1", func() bool { return s.getMachine("a1").markedRaftID == 0 })
	s.getMachine("c1").process.minTaskDelay = time.Hour
	s.runFor(slowRecoveryTimeout)
	s.verifyService(s.machines[:4])
}

func TestVoterRejoinsWithoutALinkToTheLeader(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	c1 := s.getMachine("c1")
	c1.killProcess()
	s.runFor(8 * time.Second)
	s.network.partitionMachines([]*machine{c1}, []*machine{s.getLeader()})
	c1.bootMachine()
	s.requireReady(s.machines...)
}

func TestCheckReplicaTakesNoConsent(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 1})
	for _, m := range s.machines[:3] {
		m.restoreSnapshot(snapshot{volume: memorykv.NewVolume()}, false)
	}
	s.requireBlockedColdStart("are old or empty")
	replica := s.machines[voterCount]
	failure := replica.process.node.AcceptDataLoss(newCaller(replica.getStatus().RecoverySubject))
	if failure == nil || failure.Reason != apierror.FailedPrecondition {
		t.Fatalf("AcceptDataLoss returned %v, expected FAILED_PRECONDITION", failure)
	}
	s.requireQuarantine()
}

func TestCatchUpOverASlowLinkRepeatsFewEntries(t *testing.T) {
	const bytesPerSecond, batchCount, batchSize = 500_000, 10, 1000
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	leader, c1 := s.getLeader().process, s.getMachine("c1")
	c1.killProcess()
	s.runFor(time.Second)
	var writtenSize, receivedSize int
	for range batchCount {
		writes := make([]*pb.Write, batchSize)
		for index := range writes {
			query := model.Query{Subject: "user:filler", Action: action, Resource: fmt.Sprint("filler/", writtenSize)}
			writes[index] = newGrantWrite(s.newOperationID(), query, time.Hour)
			writtenSize += writes[index].SizeVT()
		}
		leader.postEvent(func() {
			leader.node.Submit(newCaller(adminSubject), writes, func([]*pb.WriteResult, *apierror.Error) {})
		})
		s.runFor(time.Second)
	}
	// Only the replication channel queues behind appends.
	idleAt := map[link]time.Duration{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		size := len(envelope.GetRaft())
		if path.to != c1.name || envelope.Urgent || size == 0 && envelope.GetLinkHeartbeat() == nil {
			return false
		}
		receivedSize += size
		idleAt[path] = max(idleAt[path], s.now) + time.Duration(1+size)*time.Second/bytesPerSecond
		p := c1.process
		s.scheduleEvent(idleAt[path]-s.now+s.getDelay(path.from, path.to), func() { p.postEvent(func() { p.node.Receive(path.from, envelope) }) })
		return true
	}
	c1.startProcess()
	s.requireReady(c1)
	s.runFor(failoverTimeout)
	if receivedSize > 2*writtenSize {
		t.Errorf("c1 received %d bytes, expected at most twice the %d that were written", receivedSize, writtenSize)
	}
}

// The three other voters hold leases, but can commit nothing.
func TestReturningSiteKeepsItsRaftIDsBesideAHungDisk(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for _, isLeader := range []bool{true, false} {
		for _, hangDuration := range []time.Duration{0, 12 * time.Second} {
			t.Run(fmt.Sprintf("isLeader=%t, hangDuration=%v", isLeader, hangDuration), func(t *testing.T) {
				s := newShortTimeoutScenario(t)
				a1, faulty := s.getMachine("a1"), s.getMachine("c1")
				target := s.requireGrant(a1, time.Hour)
				s.isolateNodes("a1", "a2")
				s.runFor(longSilence)
				if isLeader {
					faulty = s.getMachine(faulty.getStatus().Leader)
				}
				faulty.process.minTaskDelay = time.Hour
				s.runFor(hangDuration)
				s.network.healPartitions()
				s.runFor(failoverTimeout)
				if failure := s.confirmDisks(a1); failure != nil {
					t.Fatalf("a1 is not waiting for the confirmation: %v", failure)
				}
				s.requireRevoke(a1, target)
				s.requireReady(s.getOthers(faulty)...)
			})
		}
	}
}
