//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// drawOverlappingPartition connects two groups of voters that share only the node bridge, or all voters.
func (s scenario) drawOverlappingPartition(bridge string) {
	if s.drawChance(0.25) {
		s.network.healPartitions()
		return
	}
	others := slices.DeleteFunc(s.options.listNodeNames(), func(name string) bool { return name == bridge })
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	size := drawElement(s.cluster, []int{2, 3, 3, 3, 4})
	first, second := append([]string{bridge}, others[:size]...), others[size:]
	if s.drawChance(0.2) {
		second = append(second, bridge)
	}
	s.connectOnly(first, second)
}

// runUntilMembershipChange returns shortly after any replica has applied a change, or after a random time.
func (s scenario) runUntilMembershipChange() {
	getIndex := func() (index uint64) {
		for _, m := range s.machines {
			index = max(index, m.getStatus().GetMembership().GetIndex())
		}
		return index
	}
	previousIndex, end := getIndex(), s.now+s.drawDuration(0, reductionTimeout+time.Second)
	for s.now < end && getIndex() <= previousIndex {
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(s.drawDuration(0, drawElement(s.cluster, []time.Duration{time.Millisecond, 200 * time.Millisecond, time.Second})))
}

// TestResizeSeeds changes the partition in the middle of reductions, expansions and promotions, around one
// undetectable image and one restore.
func TestResizeSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := newSixVoterOptions(seed)
			options.RetainLog, options.StartsWithFiveVoters, options.ConfirmerCount = seed%3 != 0, seed%5 == 0, int(seed%2)
			s := newScenario(t, options)
			order, load := s.random.Perm(len(s.machines)), startWorkload(s.cluster)
			image, restored := s.machines[order[0]], s.machines[order[1]]
			if options.StartsWithFiveVoters {
				s.schedulePromotion(0)
				s.runFor(s.drawDuration(0, 500*time.Millisecond))
			}
			runSteps := func(count int) {
				for range count {
					s.drawOverlappingPartition(image.name)
					s.runUntilMembershipChange()
				}
			}
			runSteps(s.random.IntN(3))
			resume, earlier := takeConcealedImage(image), restored.takeSnapshot()
			runSteps(1 + s.random.IntN(3))
			s.connectOnly()
			s.runFor(drainDuration)
			if resume(); s.drawChance(0.5) {
				restored.restoreSnapshot(earlier, true)
			}
			runSteps(1 + s.random.IntN(3))
			s.network.healPartitions()
			image.repairImageClocks()
			if options.StartsWithFiveVoters {
				s.runOperator()
			}
			s.runFor(failoverTimeout)
			s.requireSixReadyVoters()
			load.finishLoad(s.machines[0])
			load.stopped = true
		})
	}
}
