package publisher

import (
	"context"
	"errors"
	"time"

	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

const (
	// queuedUpdateCount bounds the memory of one snapshot to about 400 KiB.
	queuedUpdateCount = 4
	// keepaliveInterval is well below the silence after which an agent tries another parent.
	keepaliveInterval = 250 * time.Millisecond
)

// snapshotJob carries the updates of one snapshot from the scan to the agent's sender.
type snapshotJob struct {
	ctx     context.Context
	subject string
	// restartCount is how often the agent has fallen behind a scan. Only jobs with equal counts share one.
	restartCount int
	request      *sublease.SnapshotRequest
	// updates is closed when the scan has ended, and lagged when it has dropped the job with errLaggingReader.
	updates chan *wire.FeedUpdate
	lagged  chan struct{}

	// The remaining fields belong to scan.
	scan           *snapshotScan
	isDropped      bool
	blockingBudget time.Duration
	// lagDebt grows while the job alone keeps the scan from an idle one, and shrinks at other times, as of lagDebtAt.
	lagDebt   time.Duration
	lagDebtAt time.Time
}

func newSnapshotJob(ctx context.Context, subject string, restartCount int) *snapshotJob {
	return &snapshotJob{
		ctx: ctx, subject: subject, restartCount: restartCount, blockingBudget: initialBlockingBudget,
		updates: make(chan *wire.FeedUpdate, queuedUpdateCount), lagged: make(chan struct{}),
	}
}

// forwardUpdates passes the job's updates to send until its scan has ended.
func (j *snapshotJob) forwardUpdates(send func(*wire.FeedUpdate) error) (err error) {
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	for err == nil {
		select {
		case <-j.ctx.Done():
			err = context.Cause(j.ctx)
		case <-j.lagged:
			err = errLaggingReader
		case <-keepalive.C:
			err = send(&wire.FeedUpdate{})
		case update, isOpen := <-j.updates:
			if !isOpen && j.lagDebt > maxLagDebt {
				return errLaggingReader
			}
			if !isOpen {
				return nil
			}
			err = send(update)
		}
	}
	return err
}

// sendSnapshot waits for a scan, and sends its updates. If the agent falls behind the others in that scan, it starts again in a slower one.
func (s *subscriber) sendSnapshot(ctx context.Context) error {
	for restartCount := 0; ; restartCount++ {
		job := newSnapshotJob(ctx, s.subject, restartCount)
		job.request = s.subscription.NewSnapshotRequest(job.queueUpdate)
		s.publisher.snapshots.addJob(job)
		err := job.forwardUpdates(s.sendUpdate)
		if err == nil {
			return s.finishSnapshot(job.request)
		}
		if !errors.Is(err, errLaggingReader) {
			return err
		}
	}
}

func (s *subscriber) finishSnapshot(request *sublease.SnapshotRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.subscription.FinishSnapshot(request)
}

// writeSnapshots is the work of one scan.
func (p *Publisher) writeSnapshots(scan *snapshotScan) {
	requests := make([]*sublease.SnapshotRequest, len(scan.jobs))
	for index, job := range scan.jobs {
		requests[index] = job.request
	}
	// After a refusal the agents still have no cursor, and the next offer ends their streams or queues them again.
	if offer := p.node.OfferSublease(false); offer.Refusal == nil {
		sublease.WriteSnapshots(offer.Machine, requests, scan.paceWork)
	}
}
