package bench

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/history"
)

// reissuedLifetime is that of the grant that replaces one of a storm.
const reissuedLifetime = 15 * time.Minute

// stormSchedule places a storm in the measured time. Its grants are issued for length from start.
type stormSchedule struct{ start, length, lifetime time.Duration }

// getStormSchedule starts the storm at an eighth of the run, and its expiries at five eighths. It lasts a minute, or less in a short run.
func (w *Workload) getStormSchedule() stormSchedule {
	return stormSchedule{start: w.Duration / 8, length: min(time.Minute, w.Duration/4), lifetime: w.Duration / 2}
}

// writeQueue is a FIFO queue that is safe for concurrent use.
type writeQueue struct {
	mutex  sync.Mutex
	writes []*pb.Write
}

func (q *writeQueue) pushWrite(write *pb.Write) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writes = append(q.writes, write)
}

// popWrite returns nil if the queue is empty.
func (q *writeQueue) popWrite() (write *pb.Write) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) > 0 {
		write, q.writes = q.writes[0], q.writes[1:]
	}
	return write
}

// startStorm adds to pacers the one that issues site's part of the storm. In the workload StormOutage, the result receives each write.
func (d *Driver) startStorm(ctx context.Context, pacers *sync.WaitGroup, site *siteLoad) *writeQueue {
	storm, random := d.workload.getStormSchedule(), d.newRandom()
	issued := &writeQueue{}
	start, end := site.meter.getTime(storm.start), site.meter.getTime(storm.start+storm.length)
	pacers.Go(func() {
		d.sendWrites(ctx, site, start, end, d.workload.StormRate*site.share, random, func(now history.Time) *plannedWrite {
			write := d.planGrant(Lifetime{Duration: storm.lifetime}, now, random)
			if write != nil && d.workload.Name == StormOutage {
				issued.pushWrite(proto.CloneOf(write.request))
			}
			return write
		})
	})
	return issued
}

// startReissue adds to pacers the one that issues the storm's grants again, in their order and while they expire.
func (d *Driver) startReissue(ctx context.Context, pacers *sync.WaitGroup, site *siteLoad, issued *writeQueue) {
	storm, random := d.workload.getStormSchedule(), d.newRandom()
	start := site.meter.getTime(storm.start + storm.lifetime)
	pacers.Go(func() {
		d.sendWrites(ctx, site, start, site.meter.end, d.workload.StormRate*site.share, random, func(history.Time) *plannedWrite {
			return planReissue(issued.popWrite())
		})
	})
}

// planReissue modifies write, which created a grant, to create another with the same access. It returns nil for nil.
func planReissue(write *pb.Write) *plannedWrite {
	switch operation := write.GetOperation().(type) {
	case *pb.Write_Grant:
		operation.Grant.OperationId, operation.Grant.Ttl = client.NewOperationID(), durationpb.New(reissuedLifetime)
	case *pb.Write_Delegate:
		operation.Delegate.OperationId, operation.Delegate.ExpiresAt = client.NewOperationID(), nil
	default:
		return nil
	}
	return &plannedWrite{request: write, class: grantClass}
}
