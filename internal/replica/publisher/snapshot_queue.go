package publisher

import (
	"slices"
	"sync"
	"time"
)

const (
	// Each scan holds a snapshot of the store.
	maxScanCount, maxScanCountPerSubject = 16, 4
	// These two bound the snapshots in progress to about 300 and 100 MiB.
	maxJobCount, maxJobCountPerSubject = 768, 256
)

// snapshotQueue starts one scan for all the agents that are waiting. The next starts when that one has ended, or
// has begun to wait for its agents and so leaves the processor idle. journal/decisions/bounded-work.md has the alternatives.
type snapshotQueue struct {
	runScan func(*snapshotScan)

	mutex   sync.Mutex
	waiting []*snapshotJob
	running []*snapshotScan
	// exclusive, unless nil, is the element of running that the next scan waits for.
	exclusive *snapshotScan
	// workRepaidAt is when half a core will have covered the work of all scans so far.
	workRepaidAt time.Time
}

func (q *snapshotQueue) addJob(job *snapshotJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, job)
	q.startScan()
}

// admitNextScan ends the exclusivity of scan, if it still has it.
func (q *snapshotQueue) admitNextScan(scan *snapshotScan) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.exclusive == scan {
		q.exclusive = nil
		q.startScan()
	}
}

// startScan requires q.mutex. It does nothing unless a job may start.
func (q *snapshotQueue) startScan() {
	q.waiting = slices.DeleteFunc(q.waiting, func(job *snapshotJob) bool { return job.ctx.Err() != nil })
	if q.exclusive != nil || len(q.running) == maxScanCount {
		return
	}
	scan := &snapshotScan{queue: q, jobs: q.selectJobs(), sliceStart: time.Now()}
	if len(scan.jobs) == 0 {
		return
	}
	for _, job := range scan.jobs {
		job.scan = scan
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(job *snapshotJob) bool { return job.scan != nil })
	q.running = append(q.running, scan)
	q.exclusive = scan
	go func() {
		q.runScan(scan)
		q.finishScan(scan)
	}()
}

// selectJobs returns the oldest waiting job that is within the limits, and the others with its restartCount.
func (q *snapshotQueue) selectJobs() (selected []*snapshotJob) {
	scanCounts, jobCounts := map[string]int{}, map[string]int{}
	freeJobCount := maxJobCount
	for _, scan := range q.running {
		subjects := map[string]bool{}
		for _, job := range scan.jobs {
			subjects[job.subject] = true
			jobCounts[job.subject]++
		}
		for subject := range subjects {
			scanCounts[subject]++
		}
		freeJobCount -= len(scan.jobs)
	}
	for _, job := range q.waiting {
		hasRoom := len(selected) < freeJobCount &&
			scanCounts[job.subject] < maxScanCountPerSubject && jobCounts[job.subject] < maxJobCountPerSubject
		if hasRoom && (len(selected) == 0 || job.restartCount == selected[0].restartCount) {
			selected = append(selected, job)
			jobCounts[job.subject]++
		}
	}
	return selected
}

func (q *snapshotQueue) finishScan(scan *snapshotScan) {
	for _, job := range scan.jobs {
		close(job.updates)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.running = slices.DeleteFunc(q.running, func(other *snapshotScan) bool { return other == scan })
	if q.exclusive == scan {
		q.exclusive = nil
	}
	q.startScan()
}

// chargeWork returns how long a scan must sleep after workDuration, so that all scans together take half a core.
func (q *snapshotQueue) chargeWork(workDuration time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// A longer slice was preempted, and used no more processor time.
	workDuration = min(workDuration, 2*scanSliceDuration)
	now := time.Now()
	delay := max(q.workRepaidAt.Sub(now), -workDuration) + 2*workDuration
	q.workRepaidAt = now.Add(delay)
	return delay
}
