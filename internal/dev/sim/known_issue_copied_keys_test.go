//go:build integration

package sim

import (
	"testing"

	"polaris.example/grantd/internal/storage/memorykv"
)

// The disk and the marks of the first machine agree, and the two surviving voters have never heard the second one.
func TestKnownIssueSecondMachineWithTheSameKeysHidesAThirdLostDisk(t *testing.T) {
	s, target := newUnverifiedScenario(t, Options{Seed: 1})
	clonedMachine, emptyDisk := s.getMachine("c1"), snapshot{volume: memorykv.NewVolume()}
	clonedMachine.killProcess()
	firstDisk, firstWitness := clonedMachine.takeSnapshot(), clonedMachine.witness
	s.connectOnly([]string{"a1", "b1", "b2"}, []string{"b1", "b2", "c1"})
	clonedMachine.restoreSnapshot(emptyDisk, true)
	s.requireReady(clonedMachine)
	s.isolateNodes("a1", "a2")
	s.requireRevoke(s.getMachine("b1"), target)
	for _, m := range s.getMachines("b1", "b2") {
		m.restoreSnapshot(emptyDisk, true)
	}
	clonedMachine.replaceDisk(firstDisk.volume)
	// A message in flight to the second machine would expose the first.
	s.runFor(drainDuration)
	clonedMachine.savedMark, clonedMachine.witness = firstDisk.savedMark, firstWitness
	clonedMachine.startProcess()
	s.network.healPartitions()
	s.runFor(recoveryTimeout)
	s.expectRevivedGrant(s.machines[0])
}
