package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func (s scenario) requireCondition(description string, condition func() bool) {
	s.t.Helper()
	if !s.runUntil(recoveryTimeout, condition) {
		s.t.Fatalf("timed out after %v waiting for %s", recoveryTimeout, description)
	}
}

// waitForFounder returns the first machine to start Raft in a cold start.
func (s scenario) waitForFounder() *machine {
	s.t.Helper()
	isCurrent := func(m *machine) bool { return m.getStatus().GetRaftId() != "" }
	s.requireCondition("a founder", func() bool { return slices.ContainsFunc(s.machines, isCurrent) })
	return s.machines[slices.IndexFunc(s.machines, isCurrent)]
}

func TestIsolatedFounderDecidesNothing(t *testing.T) {
	// The disk is lost while the write is pending, or after its timeout.
	for _, waitDuration := range []time.Duration{time.Second, callTimeout} {
		t.Run(waitDuration.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			target := s.requireGrant(s.machines[0], time.Hour)
			for _, m := range s.machines {
				m.bootMachine()
			}
			founder := s.waitForFounder()
			s.network.partitionMachines([]*machine{founder}, s.machines)
			s.runFor(2 * time.Second)
			// If the founder acknowledged this revoke, it is lost with the disk.
			s.clients.sendWrite(founder, adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
			s.runFor(waitDuration)
			founder.replaceDisk(memorykv.NewVolume())
			founder.bootMachine()
			s.network.healPartitions()
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
		})
	}
}

// The four other disks are each between a download and its installation when the founder's disk is lost.
func TestInterruptedColdStartKeepsEveryCopy(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 300 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
			for _, m := range s.machines {
				m.bootMachine()
			}
			founder := s.waitForFounder()
			for _, m := range s.getOthers(founder) {
				m.process.minTaskDelay = 400 * time.Millisecond
			}
			s.runFor(delay)
			founder.replaceDisk(memorykv.NewVolume())
			for _, m := range s.machines {
				m.bootMachine()
			}
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}

// Three replicas stay current, but only two of them belong to the outgoing half of the membership.
func TestColdStartEndsAJointMembershipWithoutAMajority(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireRevoke(s.machines[0], s.requireGrant(s.machines[0], time.Hour))
	leader := s.getLeader()
	s.getMachine("c1").bootMachine()
	s.requireCondition("a joint membership", func() bool { return membership.IsJoint(s.getMachine("a2").getMembership()) })
	leader.bootMachine()
	s.getMachine("a1").bootMachine()
	s.runFor(time.Second)
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

func TestRestoredVoterFormsNoMajority(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	runWithAndWithoutVMClock(t, restoreVoterBehindAPartition)
}

func restoreVoterBehindAPartition(t *testing.T, hasVMClock bool) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		for backupIndex, name := range []string{"image from init", "image from before the revoke"} {
			t.Run(name, func(t *testing.T) {
				s := newScenario(t, Options{Seed: seed, RetainLog: true, HasVMClock: hasVMClock})
				a1, restored, staleNodes := s.getMachine("a1"), s.getMachine("b1"), s.getMachines("b2", "c1")
				target := s.requireGrant(a1, time.Hour)
				s.runFor(200 * time.Millisecond)
				restored.backUpDisk()
				s.network.partitionMachines(staleNodes, s.getOthers(staleNodes...))
				s.requireRevoke(a1, target)

				isolated := append([]*machine{restored}, staleNodes...)
				s.network.healPartitions()
				s.network.partitionMachines(isolated, s.getOthers(isolated...))
				restored.replaceDisk(restored.backups[backupIndex])
				restored.bootMachine()
				s.streamChecks(isolated, 4*time.Second, ignoreCheck)
				s.runFor(5 * time.Second)
			})
		}
	})
}

// Two clusters with one cluster ID and one seed have the same terms at the same indexes, but other entries.
func TestRejoinDiscardsAForeignHistory(t *testing.T) { rejoinWithAForeignDisk(t, nil) }

// Earlier releases send no outcome hash, which would otherwise stop a replica that has kept the foreign entries.
func TestRejoinDiscardsAForeignHistoryWithoutOutcomeHashes(t *testing.T) {
	rejoinWithAForeignDisk(t, func(_ link, envelope *wire.Envelope) bool {
		if progress := getProgress(envelope); progress != nil {
			progress.OutcomeHash = 0
		}
		return false
	})
}

func getProgress(envelope *wire.Envelope) *wire.Progress {
	return cmp.Or(envelope.GetProgress(), envelope.GetLeaseRequest().GetProgress(), envelope.GetLeaseReply().GetProgress())
}

func rejoinWithAForeignDisk(t *testing.T, intercept func(link, *wire.Envelope) bool) {
	var foreignDisk *memorykv.Volume
	t.Run("foreign cluster", func(t *testing.T) {
		s := newScenario(t, Options{Seed: 1, RetainLog: true})
		s.requireGrant(s.machines[0], time.Hour)
		s.runFor(500 * time.Millisecond)
		foreignDisk = s.getMachine("c1").volume.Clone()
	})
	for _, isRetained := range []bool{true, false} {
		t.Run(fmt.Sprint("log retained ", isRetained), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: isRetained})
			s.network.intercept = intercept
			s.runFor(2 * time.Second)
			c1 := s.getMachine("c1")
			c1.replaceDisk(foreignDisk)
			c1.bootMachine()
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_NO_GRANT)
		})
	}
}

func TestMachinesFromBeforeTheFirstBootFoundNoCluster(t *testing.T) {
	for name, options := range map[string]Options{
		"default":                {Seed: 1, MayRestoreSnapshots: true},
		"max_unconfirmed_outage": {Seed: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, options)
			s.requireGrant(s.machines[0], time.Hour)
			var currentSnapshots []snapshot
			for _, m := range s.machines {
				currentSnapshots = append(currentSnapshots, m.takeSnapshot())
				m.restoreSnapshot(snapshot{volume: m.backups[0]}, true)
			}
			s.requireBlockedColdStart("first boot")
			a1 := s.machines[0]
			failure := a1.process.node.AcceptDataLoss(newCaller(a1.getStatus().RecoverySubject))
			if failure == nil || failure.Reason != apierror.FailedPrecondition {
				t.Fatalf("AcceptDataLoss returned %v, expected FAILED_PRECONDITION", failure)
			}
			for index, m := range s.machines {
				m.restoreSnapshot(currentSnapshots[index], true)
			}
			if options.MayRestoreSnapshots {
				s.requireConfirmation()
			}
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
		})
	}
}
