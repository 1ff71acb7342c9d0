//go:build integration

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

// Site a cannot rule out that c1 is an image from before the writes of site b.
func TestKnownIssuePinOutlastsTwoOfItsMembers(t *testing.T) {
	s, split := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}), imageSplits[0]
	s.connectOnly(split.getWriters(), split.staleNames)
	s.runFor(failoverTimeout)
	s.killReplicas(split.holderNames...)
	s.network.healPartitions()
	s.expectFencedMajority(s.getMachines(split.getRivals()...))
}

// The three have served without sync leases, so they have no pin that distinguishes them from their rival.
func TestKnownIssueStartOfSyncLeasesStopsThreeVoters(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.stopVoters("a1", "a2")
	s.verifyService(s.getMachines(survivorNames...))
	s.enableSyncLeases()
	testutil.ExpectFailure(t, "a fourth voter", func() error {
		if b1 := s.getMachine("b1"); !s.runUntil(recoveryTimeout, b1.isReady) {
			return errors.New(b1.getStatus().WaitingFor)
		}
		return nil
	})
}

// Neither version was committed, but after a reboot no holder knows that it has not cleared its own.
func TestKnownIssueRebootedHoldersOfTwoVersionsNeedAnOperator(t *testing.T) {
	s, resume := takeExactImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}, scenario.getLeader)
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
		m.bootMachine()
	}
	s.runOperator()
	s.runFor(recoveryTimeout)
	testutil.ExpectFailure(t, "contradict each other", func() error {
		if status := s.getMachine("a1").getStatus(); !status.Ready {
			return errors.New(status.WaitingFor)
		}
		return nil
	})
}

// The pin of the three voters ends only with a write of their own, and a cold start permits only one stalled disk.
func TestKnownIssueTwoHungDisksOfThreePinnedVotersStopWrites(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.stopVoters("a1", "a2")
	s.verifyService(s.getMachines(survivorNames...))
	for _, m := range s.getMachines("b1", "b2") {
		m.process.isDiskHung = true
	}
	s.runFor(failoverTimeout)
	restartReplicas(s.getMachines("a1", "a2"))
	s.runFor(slowRecoveryTimeout)
	_, failure := s.writeAndWait(s.getMachine("c1"), newGrantWrite(s.newOperationID(), productionQuery, time.Hour))
	testutil.ExpectFailure(t, "the write failed", func() error {
		if failure != nil {
			return fmt.Errorf("the write failed: %w", failure)
		}
		return nil
	})
}
