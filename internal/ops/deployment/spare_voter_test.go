package deployment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

var errVoterStopped = errors.New("the voter is stopped")

func TestUpdateNeedsASpareVoter(t *testing.T) {
	voters := []string{"grantd-0", "grantd-1", "grantd-2", "grantd-3", "grantd-4", "grantd-5"}
	for _, voterCount := range []int{5, 6} {
		for stoppedCount := range 4 {
			synctest.Test(t, func(t *testing.T) {
				err := waitForSpareVoter(t.Context(), "grantd", voters[:voterCount], nil, func(voter string) error {
					if slices.Contains(voters[:stoppedCount], voter) {
						return errVoterStopped
					}
					return nil
				})
				testutil.RequireEqual(t, fmt.Sprintf("permission with %d of %d stopped", stoppedCount, voterCount), err == nil, stoppedCount < 2)
			})
		}
	}
}

func TestConcurrentUpdatesOfThreeReleasesKeepTheQuorum(t *testing.T) {
	voters := []string{"central-0", "central-1", "east-0", "east-1", "west-0", "west-1"}
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			stopped := map[string]bool{}
			setStopped := func(voter string, isStopped bool) {
				mutex.Lock()
				defer mutex.Unlock()
				if stopped[voter] = true; !isStopped {
					delete(stopped, voter)
				} else if len(stopped) > 2 {
					t.Errorf("seed %d: %v are stopped at once, expected at most two", seed, stopped)
				}
			}
			checkReadiness := func(voter string) error {
				mutex.Lock()
				defer mutex.Unlock()
				return map[bool]error{true: errVoterStopped}[stopped[voter]]
			}
			var workers sync.WaitGroup
			for index, release := range []string{"central", "east", "west"} {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				sleepSeconds := func(low, high int) { time.Sleep(time.Duration(low+random.IntN(high-low)) * time.Second) }
				workers.Go(func() {
					sleepSeconds(0, 1+int(seed))
					for waitForSpareVoter(t.Context(), release, voters, nil, checkReadiness) != nil {
						sleepSeconds(0, 10)
					}
					for _, voter := range []string{release + "-1", release + "-0"} {
						sleepSeconds(3, 15)
						setStopped(voter, true)
						sleepSeconds(2, 120)
						setStopped(voter, false)
					}
				})
			}
			workers.Wait()
		})
	}
}

func TestUpdateWaitsWhileAnotherRestartsItsCheckReplica(t *testing.T) {
	voters := []string{"east-0", "east-1", "north-0", "north-1", "west-0"}
	for restartTime := 5 * time.Second; restartTime < 110*time.Second; restartTime += 9 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			startTime, downtimesByNode := time.Now().Add(time.Hour), map[string][2]time.Duration{
				"east-2": {5 * time.Second, 5*time.Second + restartTime}, "east-1": {13*time.Second + restartTime, time.Hour},
			}
			checkReadiness := func(node string) error {
				elapsed, period := time.Since(startTime), downtimesByNode[node]
				return map[bool]error{true: errVoterStopped}[node == "west-0" || period[0] <= elapsed && elapsed < period[1]]
			}
			testutil.RequireNoError(t, waitForSpareVoter(t.Context(), "east", voters, []string{"east-2"}, checkReadiness))
			startTime = time.Now()
			err := waitForSpareVoter(t.Context(), "north", voters, []string{"east-2"}, checkReadiness)
			testutil.RequireEqual(t, fmt.Sprint("permission during a restart of ", restartTime), err == nil, false)
		})
	}
}

func TestAbsentCheckReplicasBlockNoUpdate(t *testing.T) {
	voters, checkReplicas := []string{"east-0", "east-1", "north-0", "north-1", "west-0"}, []string{"east-2", "north-2", "west-1"}
	synctest.Test(t, func(t *testing.T) {
		for _, release := range []string{"west", "north", "east"} {
			testutil.RequireNoError(t, waitForSpareVoter(t.Context(), release, voters, checkReplicas, func(node string) error {
				return map[bool]error{true: errVoterStopped}[slices.Contains(checkReplicas, node)]
			}))
		}
	})
}
