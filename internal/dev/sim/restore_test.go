package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// advanceHistory spreads writes and floors over duration. The replicas are paused between writes.
func (s scenario) advanceHistory(duration time.Duration) {
	filler := model.Query{Subject: "user:filler", Action: action, Resource: "filler"}
	for end := s.now + duration; s.now < end; {
		for _, m := range s.machines {
			m.process.paused = true
		}
		s.runFor(4 * time.Minute)
		for _, m := range s.machines {
			m.process.resumeExecution()
		}
		s.runFor(time.Second)
		s.requireWrite(s.machines[0], newGrantWrite(s.newOperationID(), filler, 15*time.Minute))
	}
}

func TestRestoreCannotResurrectARevokedGrant(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, testCase := range map[string]struct {
		restored []string
		empty    bool
	}{
		"one old disk":    {restored: []string{"b1"}},
		"two old disks":   {restored: []string{"b1", "a2"}},
		"one empty disk":  {restored: []string{"b1"}, empty: true},
		"two empty disks": {restored: []string{"b1", "a2"}, empty: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			a1, restored, staleNodes := s.getMachine("a1"), s.getMachines(testCase.restored...), s.getMachines("b2", "c1")
			oldRequest := newGrantWrite(s.newOperationID(), productionQuery, 24*time.Hour)
			target := s.requireWrite(a1, oldRequest).Grant
			for _, m := range restored {
				m.backUpDisk()
			}
			s.advanceHistory(2 * time.Hour)

			s.network.partitionMachines(staleNodes, s.getOthers(staleNodes...))
			revoke := newRevokeWrite(s.newOperationID(), target.GrantId)
			original := s.requireWrite(a1, revoke)

			isolated := slices.Concat(staleNodes, restored)
			s.network.healPartitions()
			s.network.partitionMachines(isolated, s.getOthers(isolated...))
			for _, m := range restored {
				if m.replaceDisk(m.backups[len(m.backups)-1]); testCase.empty {
					m.replaceDisk(memorykv.NewVolume())
				}
				m.setWitnessFault(witness.Fault{Offset: -2 * time.Hour})
				m.bootMachine()
			}
			s.streamChecks(isolated, 8*time.Second, s.expectUndecided)
			s.runFor(4 * time.Second)
			for _, m := range isolated {
				s.expectWriteFailure(m, newRevokeWrite(s.newOperationID(), target.GrantId), apierror.NoQuorum, apierror.Recovering)
			}
			s.runFor(4 * time.Second)

			s.network.healPartitions()
			s.requireReady(s.getOthers(restored...)...)
			s.expectReasonAt(s.getOthers(restored...), pb.Reason_REVOKED)
			s.setAllWitnessFaults(witness.Fault{})
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
			if retried := s.requireWrite(restored[0], revoke); !proto.Equal(retried, original) {
				t.Errorf("retry returned %v, expected %v", retried, original)
			}
			s.expectWriteFailure(restored[0], oldRequest, apierror.RetryWindowClosed)
		})
	}
}

// One of the three disks that have the revoke is rebooted and starts to rejoin.
// Two other disks are then lost, and every machine reboots.
func TestInterruptedRejoinKeepsTheLastCopy(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for delay := time.Duration(0); delay < 900*time.Millisecond; delay += 60 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			a1, staleNodes := s.getMachine("a1"), s.getMachines("b2", "c1")
			target := s.requireGrant(a1, time.Hour)
			s.network.partitionMachines(staleNodes, s.getOthers(staleNodes...))
			s.requireRevoke(a1, target)
			// b2 lets the leader commit the rejoin, and is one of the two disks that are lost.
			s.network.healPartitions()
			s.network.partitionMachines(staleNodes[1:], s.machines)
			s.getMachine("b1").bootMachine()
			s.runFor(delay)
			for _, m := range s.getMachines("a1", "b2") {
				m.replaceDisk(memorykv.NewVolume())
			}
			s.network.healPartitions()
			for _, m := range s.machines {
				m.bootMachine()
			}
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}

func TestRestartOfAllFiveLosesNothing(t *testing.T) {
	for name, testCase := range map[string]struct {
		start       func(*machine)
		keepsRaftID bool
	}{
		"processes": {(*machine).startProcess, true},
		"machines":  {(*machine).bootMachine, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			raftID := s.machines[0].getStatus().RaftId
			load := startWorkload(s.cluster)
			s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
			restartAll(s.cluster, testCase.start)()
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
			if keptRaftID := s.machines[0].getStatus().RaftId == raftID; keptRaftID != testCase.keepsRaftID {
				t.Errorf("kept the Raft ID: %v, expected %v", keptRaftID, testCase.keepsRaftID)
			}
			load.finishLoad(s.machines[0])
		})
	}
}

func TestProcessRestartResumesWhileASiteIsDown(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	for _, m := range s.getMachines("a1", "a2") {
		m.killProcess()
	}
	c1 := s.getMachine("c1")
	// Repeated crashes between a sync and its mark must not cost the Raft ID either.
	for range 3 {
		c1.process.crashBeforeMark = true
		s.runUntil(5*time.Second, func() bool { return c1.process == nil })
		c1.startProcess()
	}
	survivors := s.getMachines("b1", "b2", "c1")
	s.runFor(failoverTimeout)
	s.verifyService(survivors)
}

func TestNothingIsDecidedWithThreeReplicasDown(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	target, survivors := s.requireGrant(s.machines[0], time.Hour), s.getMachines("b1", "b2")
	for _, m := range s.getOthers(survivors...) {
		m.killProcess()
	}
	s.scheduleEvent(400*time.Millisecond, func() { s.streamChecks(survivors, 3*time.Second, s.expectUndecided) })
	for _, m := range survivors {
		s.expectWriteFailure(m, newRevokeWrite(s.newOperationID(), target.GrantId), unavailableReasons...)
	}
}

func TestThreeLostDisksNeedAnOperator(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireGrant(s.machines[0], time.Hour)
	for _, m := range s.machines[:3] {
		m.replaceDisk(memorykv.NewVolume())
		m.bootMachine()
	}
	s.runFor(5 * time.Second)
	s.streamChecks(s.machines, time.Second, s.expectUndecided)
	s.runFor(2 * time.Second)

	operator := s.machines[0].process
	recoveryCaller := newCaller(operator.node.GetStatus().RecoverySubject)
	token := &wire.Caller{Subject: recoveryCaller.Subject, NotAfterUnixNanos: recoveryCaller.NotAfterUnixNanos}
	for _, caller := range []*wire.Caller{
		newCaller("user:alice"), newCaller(adminSubject), token, newCaller(s.machines[1].getStatus().RecoverySubject),
	} {
		if failure := operator.node.AcceptDataLoss(caller); failure == nil || failure.Reason != apierror.PermissionDenied {
			t.Fatalf("AcceptDataLoss by {%v} returned %v, expected PERMISSION_DENIED", caller, failure)
		}
	}
	if failure := operator.node.AcceptDataLoss(recoveryCaller); failure != nil {
		t.Fatal(failure)
	}
	s.requireReady(s.machines...)
	for _, m := range s.machines {
		if status := m.getStatus(); !status.GrantsSuspended || !status.Quarantined {
			t.Errorf("the status after the accepted loss is {%v}, expected suspended grants and a quarantine", status)
		}
	}
}

// The first restore forks the disk's history. The second returns to the abandoned fork, which has more syncs.
func TestDiskFromAnotherForkCannotResume(t *testing.T) {
	runWithAndWithoutSavedCommit(t, restoreDiskFromAnotherFork)
}

// runWithAndWithoutSavedCommit is for a rule whose absence the log position in the saved mark would mask. Earlier releases save none.
func runWithAndWithoutSavedCommit(t *testing.T, test func(t *testing.T, editMark func(*machine))) {
	t.Run("with the commit", func(t *testing.T) { test(t, func(*machine) {}) })
	t.Run("without the commit", func(t *testing.T) { test(t, func(m *machine) { m.savedMark.Commit = model.LogPosition{} }) })
}

func restoreDiskFromAnotherFork(t *testing.T, editMark func(*machine)) {
	s := newScenario(t, Options{Seed: 1})
	c1 := s.getMachine("c1")
	target := s.requireGrant(c1, time.Hour)
	c1.backUpDisk()
	for _, backup := range c1.backups {
		c1.replaceDisk(backup)
		editMark(c1)
		c1.startProcess()
		s.requireReady(s.machines...)
		s.requireRevoke(c1, target)
	}
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

func TestReplicaWithOtherOutcomesStopsAndRejoins(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		s := newScenario(t, Options{Seed: 1})
		damaged := s.getLeader()
		if !isLeader {
			damaged = s.getOthers(damaged)[0]
		}
		intact := s.getOthers(damaged)
		s.requireGrant(damaged, time.Hour)
		query := model.Query{Subject: "user:bob", Action: action, Resource: "db/staging"}
		target := s.requireWrite(damaged, newGrantWrite(s.newOperationID(), query, time.Hour)).Grant
		id, _ := model.ParseID(target.GrantId)
		// With this damage, the replica refuses a renewal that the others execute.
		damaged.process.disk.GetMachine().GetIndex().Revoke(id, id.GetIndex())
		damaged.process.isStateDamaged = true
		renewal := &pb.RenewRequest{OperationId: s.newOperationID(), GrantId: target.GrantId, Ttl: durationpb.New(2 * time.Hour)}
		s.requireWrite(intact[0], &pb.Write{Operation: &pb.Write_Renew{Renew: renewal}})
		s.runFor(time.Second)
		if damaged.process != nil {
			t.Fatalf("%s still runs with a damaged state", damaged.name)
		}
		damaged.startProcess()
		s.requireReady(s.machines...)
		s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
	}
}
