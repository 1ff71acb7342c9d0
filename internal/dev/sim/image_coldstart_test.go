package sim

import (
	"fmt"
	"testing"
	"testing/cryptotest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// appendRevocations makes image append entries, for which it needs no clock.
func (s scenario) appendRevocations(image *machine) {
	for range 20 {
		request := &pb.RevokeSubjectRequest{OperationId: s.newOperationID(), Subject: "user:bob"}
		s.clients.sendWrite(image, adminSubject, &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}, ignoreWrite)
		s.runFor(25 * time.Millisecond)
	}
}

// The image meets condition 3 of docs/guarantees.md. Before the counters
// expose it, it appends more entries in its term than the original did.
func TestDetectedImageOfALeaderWinsNoColdStart(t *testing.T) {
	s, target, resume := takeImageOfLeader(t)
	leader := s.getLeader()
	followers := s.getOthers(leader)
	s.requireRevoke(followers[0], target)
	s.runFor(500 * time.Millisecond)
	leader.killProcess()
	for _, m := range followers[:maxFaultyCount] {
		m.bootMachine()
	}
	s.isolateNodes(leader.name)
	resume()
	image := s.getMachine(leader.name)
	s.appendRevocations(image)
	s.network.healPartitions()
	s.requireCondition("the detection of the image", func() bool {
		return image.process.disk.GetMetadata().Condition == wire.DiskCondition_DISK_OLD
	})
	s.requireRevokeSurvives()
}

// requireDataLossReport fails unless every voter waits for accept-data-loss, and that command restores service.
func (s scenario) requireDataLossReport() {
	s.t.Helper()
	s.runFor(10 * time.Second)
	for _, m := range s.machines {
		if status := m.getStatus(); status.Ready || status.RecoverySubject == "" || status.DisksUnverified {
			s.t.Fatalf("%s is %s and waits for %q, expected a wait for accept-data-loss", m.name, status.Phase, status.WaitingFor)
		}
	}
	s.failures = nil
	s.requireQuarantine()
}

// This image is outside the model, and forms a majority with site a. Site b has the revoke, and no Raft IDs to announce the fork under.
func TestRejoiningVotersReportAFork(t *testing.T) {
	// newScenario would verify the history.
	cryptotest.SetGlobalRandom(t, 1)
	s := scenario{cluster: newCluster(Options{Seed: 1, MayFreeze: true, RetainLog: true, HasVMClock: true}), t: t}
	s.requireReady(s.machines...)
	siteB := s.getMachines("b1", "b2")
	target := s.requireGrant(siteB[0], time.Hour)
	s.isolateNodes("a1", "a2")
	resume := takeConcealedImage(s.getMachine("c1"))
	s.requireRevoke(siteB[0], target)
	s.runFor(time.Second)
	s.isolateNodes("b1", "b2")
	for _, m := range siteB {
		m.bootMachine()
	}
	resume()
	s.runFor(3 * time.Second)
	s.network.healPartitions()
	s.requireDataLossReport()
}

// The image fails to mark its disk as old, and restarts.
func TestImageIsDetectedAgainAfterAHungSync(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	image := s.getMachine("c1")
	target := s.requireGrant(image, time.Hour)
	resume := takeConcealedImage(image)
	s.requireRevoke(s.machines[0], target)
	s.runFor(time.Second)
	image.process.minTaskDelay = time.Hour
	resume()
	s.runFor(time.Second)
	// A heartbeat of the leader would expose the image too.
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.to == image.name && envelope.GetRaft() != nil
	}
	restartProcesses(image)
	s.requireCondition("the detection of the image", func() bool {
		return image.process.disk.GetMetadata().Condition == wire.DiskCondition_DISK_OLD
	})
	s.requireRevokeSurvives()
}

// The images confirm each other, so only a stall or the remaining voter shows that they have missed time.
func TestMajorityOfMemoryImagesWaitsForAnOperator(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for _, test := range []struct {
		imageCount     int
		advancesClocks bool
	}{{3, false}, {4, false}, {3, true}, {4, true}, {5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			target := s.requireGrant(s.machines[0], time.Hour)
			var resumes []func()
			for _, m := range s.machines[:test.imageCount] {
				resumes = append(resumes, takeMemoryImage(m, test.advancesClocks), m.repairClocks)
			}
			s.requireReady(s.machines...)
			s.network.partitionMachines(s.machines[:3], s.machines[3:])
			s.requireRevoke(s.machines[0], target)
			// Stopped replicas cost no simulation time.
			for _, m := range s.machines[:test.imageCount] {
				m.killProcess()
			}
			s.runFor(longOutage)
			s.network.healPartitions()
			for _, resume := range resumes {
				resume()
			}
			if test.imageCount == voterCount {
				s.requireBlockedColdStart("nothing shows that these disks are current")
				return
			}
			// The counters of a remaining voter prove the rollback, so no operator may deny it.
			s.requireBlockedColdStart("are old or empty")
			if failure := s.confirmDisks(s.machines[0]); failure == nil || failure.Reason != apierror.FailedPrecondition {
				t.Errorf("ConfirmDisks returned %v, expected FAILED_PRECONDITION", failure)
			}
		})
	}
}
