//go:build integration

package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first random fault sequence")
	seedCount = flag.Uint64("seed-count", 6, "the number of random fault sequences of each kind")
)

// nodeFault is a pair of `dev fault` commands, in which NODE stands for the node and OTHERS for the other voters.
type nodeFault struct{ inject, repair string }

var (
	// crashFaults are safe on any number of nodes at once.
	crashFaults = []nodeFault{
		{"kill NODE", "start NODE"},
		{"stop NODE", "start NODE"},
		{"pause NODE", "resume NODE"},
		{"reboot NODE", "start NODE"},
		{"partition NODE OTHERS", "heal"},
		{"partition --one-way NODE OTHERS", "heal"},
		{"partition --one-way OTHERS NODE", "heal"},
	}
	// checkProcessFaults are crash faults of one of a replica's two processes.
	checkProcessFaults = []nodeFault{
		{"kill-checks NODE", "start NODE"},
		{"pause-checks NODE", "resume NODE"},
		{"pause-replica NODE", "resume NODE"},
	}
	// hostClockFaults are safe on a node whose witness is healthy.
	hostClockFaults = []nodeFault{
		{"host-clock --offset=1h NODE", "host-clock NODE"},
		{"host-clock --offset=-1h NODE", "host-clock NODE"},
		{"host-clock --rate=0 NODE", "host-clock NODE"},
		{"host-clock --rate=3 NODE", "host-clock NODE"},
	}
	// minorityFaults are safe on two nodes at once.
	minorityFaults = []nodeFault{
		{"restore-disk NODE", "start NODE"},
		{"wipe-disk NODE", "start NODE"},
		{"kill-witness NODE", "start NODE"},
		{"witness --offset=1h NODE", "witness NODE"},
		{"witness --offset=-2h NODE", "witness NODE"},
		{"witness --drift-ppm=50000 NODE", "witness NODE"},
		{"witness --drift-ppm=-50000 NODE", "witness NODE"},
		{"witness --mode=frozen NODE", "witness NODE"},
		{"witness --mode=replay NODE", "witness NODE"},
	}
)

func (s *scenario) injectTemplate(template, node string) {
	s.t.Helper()
	s.inject("%s", strings.NewReplacer("NODE", node, "OTHERS", strings.Join(listOtherVoters(node), ",")).Replace(template))
}

// runEachSeed fixes the faults and their delays. The scheduling of the processes still varies.
// Two in five seeds run a second time, with checkProcessFaults as about half of the crash faults.
func runEachSeed(t *testing.T, test func(s *scenario, random *rand.Rand, crashFaults []nodeFault)) {
	t.Parallel()
	runSeed := func(name string, seed uint64, faults []nodeFault, hasIndependentCallers, hasVMClock bool) {
		t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
			options := devcluster.Options{MayFreeze: seed%3 == 0, IndependentCallers: hasIndependentCallers, DisableLeases: seed%5 == 0}
			if hasVMClock {
				options.VMClockFile = harness.NewCallerClockOptions(t).VMClockFile
			}
			if seed%2 == 0 {
				options.RoundTrips = devcluster.DefaultRoundTrips
			}
			runScenario(t, scenarioOptions{cluster: options}, func(s *scenario) {
				s.injectEach("backup-disk", voters...)
				test(s, rand.New(rand.NewPCG(seed, 0)), faults)
			})
		})
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed("seed ", seed, crashFaults, true, false)
		if seed%3 == 0 {
			runSeed("undeclared callers seed ", seed, crashFaults, false, false)
			runSeed("vmclock seed ", seed, crashFaults, true, true)
		}
		if seed%5 == 2 || seed%5 == 3 {
			runSeed("check process seed ", seed, slices.Concat(crashFaults, checkProcessFaults, checkProcessFaults), true, false)
		}
	}
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func drawTwoVoters(random *rand.Rand) []string {
	order := random.Perm(len(voters))
	return []string{voters[order[0]], voters[order[1]]}
}

func TestAnyTwoFaultyNodesStopNoOther(t *testing.T) {
	const roundCount = 6
	runEachSeed(t, func(s *scenario, random *rand.Rand, crashFaults []nodeFault) {
		allFaults := slices.Concat(crashFaults, hostClockFaults, minorityFaults)
		for range roundCount {
			faulty := drawTwoVoters(random)
			faults := []nodeFault{drawElement(random, allFaults), drawElement(random, allFaults)}
			for index, node := range faulty {
				s.injectTemplate(faults[index].inject, node)
			}
			time.Sleep(time.Duration(random.Int64N(int64(expiryWait))))
			s.requireService(listOtherVoters(faulty...)...)
			for index, node := range faulty {
				s.injectTemplate(faults[index].repair, node)
			}
			s.requireService(voters...)
		}
	})
}

// Faults overlap on any number of nodes and interrupt each other's recovery, so service is required only at the end.
func TestOverlappingFaultsGiveNoWrongAnswer(t *testing.T) {
	const stepCount, maxStepDelay = 60, 500 * time.Millisecond
	runEachSeed(t, func(s *scenario, random *rand.Rand, crashFaults []nodeFault) {
		minority := drawTwoVoters(random)
		repairsByNode := map[string]string{}
		for range stepCount {
			node := drawElement(random, voters)
			if repair, isFaulty := repairsByNode[node]; isFaulty {
				s.injectTemplate(repair, node)
				delete(repairsByNode, node)
				continue
			}
			faults := slices.Concat(crashFaults, hostClockFaults)
			if slices.Contains(minority, node) {
				faults = slices.Concat(crashFaults, minorityFaults)
			}
			fault := drawElement(random, faults)
			s.injectTemplate(fault.inject, node)
			repairsByNode[node] = fault.repair
			time.Sleep(time.Duration(random.Int64N(int64(maxStepDelay))))
		}
		for _, node := range voters {
			if repair, isFaulty := repairsByNode[node]; isFaulty {
				s.injectTemplate(repair, node)
			}
		}
	})
}
