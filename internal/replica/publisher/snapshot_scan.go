package publisher

import (
	"errors"
	"slices"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	// A scan sleeps after each scanSliceDuration of work.
	scanSliceDuration = time.Millisecond
	// An agent may block its scan for initialBlockingBudget in all, plus
	// blockingBudgetPerUpdate for each update. That admits one that reads 3 MiB/s.
	initialBlockingBudget   = 2 * time.Second
	blockingBudgetPerUpdate = 20 * time.Millisecond
	// A blocked scan examines its jobs once in each lagPollInterval. It drops those whose lagDebt
	// exceeds maxLagDebt, unless they have already started again maxRestartCount times.
	lagPollInterval = time.Millisecond
	maxLagDebt      = 500 * time.Millisecond
	maxRestartCount = 3
	// maxExclusiveBlocking is how long a scan may wait for its agents in all before the next one starts beside it.
	maxExclusiveBlocking = 250 * time.Millisecond
)

var (
	errSlowReader    = apierror.New(apierror.Overloaded, "the agent reads its snapshot at less than 3 MiB/s")
	errLaggingReader = errors.New("the agent reads its snapshot at less than half the rate of another in its scan")
)

// snapshotScan is one pass over the state for several agents. It belongs to one goroutine, except that jobs is constant.
type snapshotScan struct {
	queue *snapshotQueue
	jobs  []*snapshotJob
	// sliceStart moves forward by the time that the scan is blocked, so it measures only work.
	sliceStart      time.Time
	blockedDuration time.Duration
}

// paceWork sleeps once a slice of work is complete.
func (s *snapshotScan) paceWork() {
	if workDuration := time.Since(s.sliceStart); workDuration >= scanSliceDuration {
		time.Sleep(s.queue.chargeWork(workDuration))
		s.sliceStart = time.Now()
	}
}

func (j *snapshotJob) queueUpdate(update *wire.FeedUpdate) error {
	j.blockingBudget = min(j.blockingBudget+blockingBudgetPerUpdate, initialBlockingBudget)
	for !j.isDropped {
		if j.blockingBudget <= 0 {
			j.isDropped = true
			return errSlowReader
		}
		if err := j.ctx.Err(); err != nil || j.waitToQueueUpdate(update) {
			return err
		}
	}
	return errLaggingReader
}

// waitToQueueUpdate reports whether the job had room for update within lagPollInterval.
func (j *snapshotJob) waitToQueueUpdate(update *wire.FeedUpdate) (isQueued bool) {
	if !j.isFull() {
		j.updates <- update
		return true
	}
	start := time.Now()
	select {
	case j.updates <- update:
		isQueued = true
	case <-time.After(lagPollInterval):
	}
	blockedDuration := time.Since(start)
	j.blockingBudget -= blockedDuration
	j.scan.recordBlocking(start, blockedDuration)
	return isQueued
}

func (j *snapshotJob) isFull() bool { return len(j.updates) == cap(j.updates) }

func (j *snapshotJob) isIdle() bool { return len(j.updates) == 0 && !j.isDropped && j.ctx.Err() == nil }

// recordBlocking charges duration to every full job at once, so many slow agents delay an idle one no longer than one does.
func (s *snapshotScan) recordBlocking(start time.Time, duration time.Duration) {
	s.sliceStart = s.sliceStart.Add(duration)
	s.blockedDuration += duration
	if s.blockedDuration >= maxExclusiveBlocking {
		s.queue.admitNextScan(s)
	}
	if !slices.ContainsFunc(s.jobs, (*snapshotJob).isIdle) {
		return
	}
	for _, job := range s.jobs {
		if job.isDropped || !job.isFull() || job.restartCount == maxRestartCount {
			continue
		}
		job.lagDebt = max(job.lagDebt-start.Sub(job.lagDebtAt), 0) + duration
		job.lagDebtAt = start.Add(duration)
		if job.lagDebt > maxLagDebt {
			job.isDropped = true
			close(job.lagged)
		}
	}
}
