package witness

import (
	"context"
	"runtime"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/replica/hostclock"
)

const heartbeatInterval = 250 * time.Millisecond

// runHeartbeat records in the page the stalls of the witness process, until ctx ends. Some hypervisors
// advance the clocks when they resume a memory image, and only such a stall then shows the gap.
func (p *page) runHeartbeat(ctx context.Context) {
	for {
		p.writeHeartbeat(hostclock.GetRawTime())
		if wait.Sleep(ctx, heartbeatInterval) != nil {
			return
		}
	}
}

// writeHeartbeat adds a stall longer than continuity.MaxGap to the total. It stores
// the total first, so that a concurrent reader never takes a stall for run time.
func (p *page) writeHeartbeat(rawTime time.Duration) {
	previous := time.Duration(p.layout.heartbeatAt.Load())
	if previous != 0 && rawTime-previous > continuity.MaxGap {
		p.layout.totalStall.Add(int64(rawTime - previous))
	}
	p.layout.heartbeatAt.Store(int64(rawTime))
	runtime.KeepAlive(p)
}

// readRunTime returns a clock that advances only by the witness's heartbeats, so it stops with a dead witness too.
func (p *page) readRunTime() time.Duration {
	defer runtime.KeepAlive(p)
	heartbeatAt := p.layout.heartbeatAt.Load()
	return time.Duration(heartbeatAt - p.layout.totalStall.Load())
}

// GetRunTime returns the total time for which the attached witnesses have run. It takes no lock.
func (c *Client) GetRunTime() time.Duration { return c.counter.Load().getRunTime() }

func (v *counterView) getRunTime() time.Duration {
	if v.page == nil {
		return v.runTimeOffset
	}
	return v.runTimeOffset + v.page.readRunTime()
}
