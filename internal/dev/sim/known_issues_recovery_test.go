package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/witness"
)

const revokedGrantIsAllowed = "allows the revoked grant"

// newUnverifiedScenario is newScenario without the final verification of the history, and with one grant.
func newUnverifiedScenario(t *testing.T, options Options) (scenario, *pb.Grant) {
	cryptotest.SetGlobalRandom(t, options.Seed)
	s := scenario{cluster: newCluster(options), t: t}
	s.requireReady(s.machines...)
	s.runFor(5 * time.Second)
	return s, s.requireGrant(s.getMachine("b1"), time.Hour)
}

// expectRevivedGrant marks the known issue that m allows productionQuery, whose grant is revoked.
func (s scenario) expectRevivedGrant(m *machine) {
	testutil.ExpectFailure(s.t, revokedGrantIsAllowed, func() error {
		s.runFor(failoverTimeout)
		if s.checkAndWait(m, productionQuery, modeQuorum).Decision.Reason == pb.Reason_ALLOWED {
			return fmt.Errorf("%s %s", m.name, revokedGrantIsAllowed)
		}
		return nil
	})
}

// expectFencedMajority marks the known issue that the healthy and connected survivors do not serve.
// It requires that the confirmation which their status names ends that wait.
func (s scenario) expectFencedMajority(survivors []*machine) {
	s.runFor(recoveryTimeout)
	var outage error
	for _, m := range survivors {
		if status := m.getStatus(); !status.Ready {
			outage = fmt.Errorf("%s waits for %s", m.name, status.WaitingFor)
			if failure := s.confirmDisks(m); failure != nil || !strings.Contains(status.OperatorAction, "confirm-disks") {
				s.t.Fatalf("%s advises %q, and ConfirmDisks returned %v", m.name, status.OperatorAction, failure)
			}
			s.requireReady(survivors...)
		}
	}
	testutil.ExpectFailure(s.t, "may have resumed from a memory image", func() error { return outage })
}

func (s scenario) killReplicas(names ...string) {
	for _, m := range s.getMachines(names...) {
		m.killProcess()
	}
}

// Machines that are declared continuous have no sync leases.
func TestKnownIssueYoungImageOfAContinuousMachine(t *testing.T) {
	for _, hasReboots := range []bool{false, true} {
		t.Run(fmt.Sprint("it hears rebooted voters: ", hasReboots), func(t *testing.T) {
			s, target := newUnverifiedScenario(t, Options{Seed: 1, RetainLog: true})
			s.isolateNodes("a1", "a2")
			resume := takeConcealedImage(s.getMachine("c1"))
			s.requireRevoke(s.getMachine("b1"), target)
			s.isolateNodes("b1", "b2")
			resume()
			if hasReboots {
				s.getMachine("b1").bootMachine()
				s.getMachine("b2").bootMachine()
				s.isolateNodes("a1", "a2")
				s.runFor(time.Second)
				s.isolateNodes("b1", "b2")
			}
			s.expectRevivedGrant(s.machines[0])
		})
	}
}

// resumeTwoYoungImages connects all voters but b2, which alone has the revoke.
func resumeTwoYoungImages(t *testing.T) scenario {
	s, target := newUnverifiedScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	s.isolateNodes("a1", "a2")
	s.runFor(pinTimeout)
	resumeB1, resumeC1 := takeConcealedImage(s.getMachine("b1")), takeConcealedImage(s.getMachine("c1"))
	s.requireRevoke(s.getMachine("b2"), target)
	s.network.partitionMachines(s.machines, s.machines)
	s.isolateNodes("b2")
	resumeB1()
	resumeC1()
	return s
}

func TestKnownIssueTwoYoungImages(t *testing.T) {
	s := resumeTwoYoungImages(t)
	s.expectRevivedGrant(s.machines[0])
}

func TestKnownIssueOldImageMeetsFrozenVoters(t *testing.T) {
	s, target := newUnverifiedScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, MaxFloorAge: testLinkTimeout})
	s.isolateNodes("a1", "a2")
	for _, m := range s.machines[:2] {
		m.process.paused = true
		m.stopTimebases()
	}
	frozenAt, resume := s.now, takeMemoryImage(s.getMachine("c1"), false)
	s.requireRevoke(s.getMachine("b1"), target)
	s.runFor(longSilence)
	s.isolateNodes("b1", "b2")
	resume()
	for _, m := range s.machines[:2] {
		m.startTimebases()
		m.setWitnessFault(witness.Fault{Offset: frozenAt - s.now})
		m.process.resumeExecution()
	}
	s.expectRevivedGrant(s.machines[0])
}

func TestKnownIssueThreeImagesServeTheirOldState(t *testing.T) {
	s, target := newUnverifiedScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	var resumeFunctions []func()
	for _, m := range slices.Clone(s.machines[2:]) {
		resumeFunctions = append(resumeFunctions, takeMemoryImage(m, false))
	}
	s.requireRevoke(s.machines[0], target)
	s.runFor(minImageAge)
	s.network.partitionMachines(s.machines, s.machines)
	s.isolateNodes("a1", "a2")
	for _, resume := range resumeFunctions {
		resume()
	}
	s.expectRevivedGrant(s.getMachine("b1"))
}

func TestKnownIssueFalseConfirmationRevivesAGrant(t *testing.T) {
	s, target := newUnverifiedScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
	s.requireRevoke(s.machines[0], target)
	for index, restored := range s.revokeAfterSnapshots(s.machines, 0) {
		s.machines[index].restoreSnapshot(restored, true)
	}
	s.requireBlockedColdStart("last written")
	if failure := s.confirmDisks(s.machines[0]); failure != nil {
		t.Fatal(failure)
	}
	s.expectRevivedGrant(s.machines[0])
}

func TestKnownIssueVoterThatMissedRebootsIsDistrusted(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	s.killReplicas("c1")
	for _, m := range s.getMachines("b1", "b2") {
		m.bootMachine()
		s.requireReady(s.machines[:4]...)
	}
	s.killReplicas("a1", "a2")
	s.getMachine("c1").startProcess()
	s.expectFencedMajority(s.machines[2:])
}

func TestKnownIssueLongBrokenLinkIsDistrustedAfterASiteFails(t *testing.T) {
	s := newShortTimeoutScenario(t)
	survivors := s.getMachines("a1", "a2", "c1")
	s.network.partitionMachines(survivors[:2], survivors[2:])
	s.runFor(longSilence)
	s.killReplicas("b1", "b2")
	s.network.healPartitions()
	s.expectFencedMajority(survivors)
}
