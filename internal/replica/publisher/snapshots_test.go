package publisher

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

const (
	// A scan of the tests has testUpdateCount updates, each of one slice of work. Alone it takes loneScanDuration.
	testUpdateCount  = 1000
	loneScanDuration = 2 * testUpdateCount * scanSliceDuration
	// slowReadInterval is just within the minimum rate.
	slowReadInterval = blockingBudgetPerUpdate * 9 / 10
)

// scanFixture is a snapshotQueue on a simulated clock.
type scanFixture struct {
	*testing.T
	queue  snapshotQueue
	agents sync.WaitGroup
}

func runWithScans(t *testing.T, test func(*scanFixture)) {
	testutil.RunInBubble(t, func(t *testing.T) {
		f := &scanFixture{T: t, queue: snapshotQueue{runScan: writeTestUpdates}}
		test(f)
		f.agents.Wait()
		time.Sleep(time.Minute)
		f.queue.mutex.Lock()
		defer f.queue.mutex.Unlock()
		testutil.RequireEqual(t, "remaining scans and jobs", len(f.queue.running)+len(f.queue.waiting), 0)
	})
}

func writeTestUpdates(scan *snapshotScan) {
	jobs := slices.Clone(scan.jobs)
	for index := 0; index < testUpdateCount && len(jobs) > 0; index++ {
		time.Sleep(scanSliceDuration)
		update := &wire.FeedUpdate{Changes: [][]byte{nil}}
		jobs = slices.DeleteFunc(jobs, func(job *snapshotJob) bool { return job.queueUpdate(update) != nil })
		scan.paceWork()
	}
}

// readSnapshot returns the number of changes in the last attempt of an agent that takes readInterval for each.
func (f *scanFixture) readSnapshot(subject string, readInterval time.Duration) (changeCount, restartCount int) {
	for ; ; restartCount++ {
		job := newSnapshotJob(f.Context(), subject, restartCount)
		f.queue.addJob(job)
		changeCount = 0
		err := job.forwardUpdates(func(update *wire.FeedUpdate) error {
			changeCount += len(update.Changes)
			time.Sleep(readInterval * time.Duration(len(update.Changes)))
			return nil
		})
		if !errors.Is(err, errLaggingReader) {
			return changeCount, restartCount
		}
	}
}

// startAgent starts an agent that must get its whole snapshot within maxDuration of simulated time.
func (f *scanFixture) startAgent(subject string, readInterval, maxDuration time.Duration) {
	f.agents.Go(func() {
		start := time.Now()
		changeCount, restartCount := f.readSnapshot(subject, readInterval)
		if duration := time.Since(start); changeCount != testUpdateCount || duration > maxDuration || restartCount > 1 {
			f.Errorf("%s got %d changes in %s after %d restarts, expected %d within %s and 1 restart",
				subject, changeCount, duration, restartCount, testUpdateCount, maxDuration)
		}
	})
	synctest.Wait()
}

func TestScanDropsOnlyASlowReader(t *testing.T) {
	for readInterval, expected := range map[time.Duration]error{blockingBudgetPerUpdate / 2: nil, 2 * blockingBudgetPerUpdate: errSlowReader} {
		runWithScans(t, func(f *scanFixture) {
			var err error
			f.queue.runScan = func(scan *snapshotScan) {
				for updateCount := 0; updateCount < testUpdateCount && err == nil; updateCount++ {
					err = scan.jobs[0].queueUpdate(&wire.FeedUpdate{Changes: [][]byte{nil}})
				}
			}
			f.readSnapshot("agent", readInterval)
			testutil.RequireEqual(f.T, "error with a read every "+readInterval.String(), err, expected)
		})
	}
}

func TestSlowReaderDelaysNoLaterAgent(t *testing.T) {
	runWithScans(t, func(f *scanFixture) {
		f.startAgent("fleet", slowReadInterval, time.Minute)
		f.startAgent("fleet", 0, loneScanDuration*3/2)
	})
}

func TestSlowReadersDelayNoAgentOfTheirScan(t *testing.T) {
	runWithScans(t, func(f *scanFixture) {
		f.startAgent("first", 0, loneScanDuration)
		for index := range 30 {
			f.startAgent(fmt.Sprint("slow", index), slowReadInterval, time.Minute)
		}
		f.startAgent("fast", 0, 3*loneScanDuration)
	})
}

func TestOneSubjectCannotOccupyAllScans(t *testing.T) {
	runWithScans(t, func(f *scanFixture) {
		for range 2 * maxScanCount {
			f.startAgent("slow", slowReadInterval, 2*time.Minute)
			time.Sleep(2 * maxExclusiveBlocking)
		}
		f.startAgent("fast", 0, 2*loneScanDuration)
	})
}
