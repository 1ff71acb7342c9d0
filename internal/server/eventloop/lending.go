package eventloop

import "time"

// A confirmed check arrives at its own loop, and its confirmation at the first. Waking the first thread for one and a second
// thread for the other costs more than the check. A loop with little work therefore lends itself to the first loop's thread,
// and takes its own thread back as soon as it has a backlog. journal/decisions/confirmation.md has the measurements.

const (
	// maxLentPassDuration is how long after its poll the first thread serves lent loops.
	maxLentPassDuration = 2 * turnDuration
	// lendingDelay is how long a loop keeps its own thread after a backlog.
	lendingDelay = 5 * time.Millisecond
)

// ShareFirstThread makes the thread of the first loop also run each other loop, while that leaves no backlog.
func (g *Group) ShareFirstThread() {
	for _, l := range g.loops[1:] {
		l.postTask(task{run: func() { l.borrower = g }})
	}
}

// lendToFirstThread returns once the loop has a backlog, stops, or is due for a sweep. Until then, the first thread owns its fields.
func (l *loop) lendToFirstThread() {
	isSweepDue, returned := false, make(chan struct{})
	sweep := time.AfterFunc(sweepInterval, func() { l.postTask(task{run: func() { isSweepDue = true }}) })
	defer sweep.Stop()
	l.borrower.watchDescriptor(l.poller.getDescriptor(), (*poller).suspendDescriptor, func(hasEnded bool) bool {
		l.pollSockets(0)
		for deadline := l.borrower.loops[0].now + maxLentPassDuration; l.now < deadline && !l.scheduler.isIdle(); {
			l.runTurns()
		}
		return !hasEnded && !l.isStopping && !isSweepDue && l.prepareToSleep()
	}, func() { close(returned) })
	<-returned
	l.now = ReadClock()
	l.lendableAt = l.now + lendingDelay
}
