package sim

import (
	"fmt"
	"slices"
	"time"

	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/state/feed"
)

// agent is a machine with two timebases, on which a mirror.Mirror answers checks.
type agent struct {
	cluster *cluster
	// name starts with the site.
	name, subject      string
	scope              feed.Scope
	hostClock, counter clock.LinearClock

	// mirror is nil while the process is dead, and stream while it has no parent.
	mirror *mirror.Mirror
	stream *feedStream

	isPaused, isCutOff bool
	// extraDelay is the most that the network adds to a message of the stream.
	extraDelay time.Duration
	// clockPause, if positive, pauses the next check before it reads the clocks.
	clockPause time.Duration
}

// addAgent starts an agent in site.
func (c *cluster) addAgent(site, pattern string) *agent {
	a := &agent{
		cluster: c, name: fmt.Sprintf("%s-agent%d", site, len(c.agents)), subject: adminSubject, scope: feed.Scope{model.NewPattern(pattern)},
	}
	c.agents = append(c.agents, a)
	a.startTimebases()
	a.startProcess()
	c.scheduleEvent(c.drawDuration(0, mirror.TickInterval), a.runTicker)
	return a
}

func (a *agent) startTimebases() {
	for _, timebase := range []*clock.LinearClock{&a.hostClock, &a.counter} {
		a.setRate(timebase, 1+maxHonestDrift*(2*a.cluster.random.Float64()-1))
	}
}

func (a *agent) setRate(timebase *clock.LinearClock, rate float64) {
	*timebase = timebase.ChangeRate(a.cluster.now, rate)
}

func (a *agent) readClocks() clock.Reading {
	c := a.cluster
	if pause := a.clockPause; pause > 0 {
		c.recordEvent("fault: pause inside a local check", a.name)
		a.clockPause, c.clients.pausing = 0, true
		c.runFor(pause)
		c.clients.pausing = false
	}
	return clock.Reading{Host: a.hostClock.GetValue(c.now), Counter: a.counter.GetValue(c.now)}
}

func (a *agent) startProcess() {
	if a.mirror == nil {
		a.mirror = mirror.New(a.scope, a.readClocks)
	}
}

func (a *agent) killProcess() { a.mirror, a.stream = nil, nil }

func (a *agent) isRunning() bool { return a.mirror != nil && !a.isPaused }

func (a *agent) hasSublease() bool {
	return a.mirror != nil && a.mirror.GetStatus().Cause == mirror.CauseNone
}

func (a *agent) runTicker() {
	a.cluster.scheduleEvent(mirror.TickInterval+a.cluster.drawDuration(0, time.Millisecond), a.runTicker)
	if !a.isRunning() {
		return
	}
	switch heartbeat := a.mirror.Tick(); {
	case a.stream == nil || a.mirror.IsStalled():
		a.connectToParent(drawElement(a.cluster, a.listParents()))
	case heartbeat != nil:
		a.stream.sendHeartbeat(heartbeat)
	}
}

// listParents includes the stale machines of the site.
func (a *agent) listParents() []*machine {
	return slices.DeleteFunc(a.cluster.listAllMachines(), func(m *machine) bool { return m.name[0] != a.name[0] })
}

// checkLocally records a local answer in the history. A forwarded check would be one more call of a replica, so it is only counted.
func (a *agent) checkLocally(query model.Query) (model.Decision, mirror.Cause) {
	c := a.cluster
	if !a.isRunning() {
		a.clockPause = 0
		return model.Decision{}, mirror.CauseNoSublease
	}
	start := c.getTrueTime()
	var decisions [1]model.Decision
	var causes [1]mirror.Cause
	proof := a.mirror.DecideQueries([]model.Query{query}, decisions[:], causes[:])
	a.clockPause = 0
	if causes[0] != mirror.CauseNone {
		c.counts["agent: forwards, "+string(causes[0])]++
		return model.Decision{}, causes[0]
	}
	c.counts["agent: answers "+decisions[0].Reason.String()]++
	if now := c.getTrueTime(); !proof.Interval.Contains(now) {
		c.recordFailure("%s decided a check with an interval that misses true time by %v", a.name,
			max(proof.Interval.Earliest.Sub(now), now.Sub(proof.Interval.Latest)))
	}
	extent := history.Call{Start: history.Time(start), End: history.Time(c.getTrueTime()), Node: a.name}
	c.clients.recordCheck(extent, protocol.Check{Query: query, Decision: decisions[0], Index: proof.ReleasedIndex, Interval: proof.Interval})
	return decisions[0], mirror.CauseNone
}

// verifySubleases holds a replica's released index against every running sublease, whether or not a check would show it.
func (c *cluster) verifySubleases(name string, releasedIndex uint64) {
	for _, a := range c.agents {
		if a.hasSublease() && a.mirror.GetStatus().Index < releasedIndex {
			c.recordFailure("%s released index %d during a sublease of %s at index %d", name, releasedIndex, a.name, a.mirror.GetStatus().Index)
		}
	}
}
