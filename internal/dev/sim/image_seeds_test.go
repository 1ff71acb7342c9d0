//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestImageSeeds starts each run with memory images, which TestSeeds injects only while no other clock or disk is faulty.
func TestImageSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{
				Seed: seed, MayFreeze: seed%5 != 0, RetainLog: seed%7 < 2, CheckReplicaCount: int(seed % 3 / 2),
				MaxFloorAge: time.Duration(seed%2) * shortFloorAge,
			})
			s.runOperator()
			load := startWorkload(s.cluster)
			s.runFor(s.drawDuration(0, time.Second))
			s.injectFault(fault{"memory image behind a partition", resumeImageBehindPartition}, s.drawTarget())
			for range s.random.IntN(4) {
				s.runFor(s.drawDuration(0, 4*time.Second))
				s.injectFault(drawElement(s.cluster, slices.Concat(nodeFaults, clusterFaults)), s.drawTarget())
			}
			s.waitForRepairs()
			s.requireReady(s.machines...)
			s.runFor(failoverTimeout)
			s.verifyService(s.machines)
			load.finishLoad(s.machines[0])
			load.stopped = true
		})
	}
}
