package eventloop

// WatchDescriptor makes the first loop call onEvent while descriptor has input or has ended, ahead of the callers' turns.
// onEvent must be short. Once it returns false, or if the descriptor cannot be watched,
// the loop calls onEnd, which may close the descriptor. Only the poller of Linux can watch one.
func (g *Group) WatchDescriptor(descriptor int, onEvent func(hasEnded bool) (isOpen bool), onEnd func()) {
	g.watchDescriptor(descriptor, (*poller).removeDescriptor, onEvent, onEnd)
}

// watchDescriptor is WatchDescriptor with the function that ends the poller's events.
func (g *Group) watchDescriptor(descriptor int, stopEvents func(*poller, int), onEvent func(hasEnded bool) bool, onEnd func()) {
	l := g.loops[0]
	l.postTask(task{run: func() {
		if l.isStopping || l.poller.watchDescriptor(descriptor) != nil {
			onEnd()
			return
		}
		l.watchers[int32(descriptor)] = func(events uint32) {
			if !onEvent(events&(inputEndEvent|closeEvents) != 0) {
				stopEvents(l.poller, descriptor)
				delete(l.watchers, int32(descriptor))
				onEnd()
			}
		}
	}})
}

// endWatchers reports the end of each watched descriptor, because the loop stops.
func (l *loop) endWatchers() {
	for _, handleEvents := range l.watchers {
		handleEvents(closeEvents)
	}
}
