package sim

import (
	"errors"
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

// retransmissionInterval is how often a message that cannot be delivered is tried again.
const retransmissionInterval = 5 * time.Millisecond

// feedStream is the connection between an agent and one process of its parent. Partitions
// between replicas leave it intact, so that an isolated parent keeps its agents.
type feedStream struct {
	agent             *agent
	parent            *process
	subscription      *sublease.Subscription
	toAgent, toParent orderedQueue
}

// orderedQueue is one direction of a stream. It delays messages, but neither loses nor reorders them.
type orderedQueue struct {
	deliveries []delivery
}

type delivery struct {
	at      time.Duration
	deliver func()
}

func (s *feedStream) isClosed() bool { return s.agent.stream != s }

func (s *feedStream) sendMessage(queue *orderedQueue, deliver func()) {
	c := s.agent.cluster
	delay := c.getDelay(s.agent.name, s.parent.name) + c.drawDuration(0, time.Millisecond+s.agent.extraDelay)
	if queue.deliveries = append(queue.deliveries, delivery{c.now + delay, deliver}); len(queue.deliveries) == 1 {
		c.scheduleEvent(delay, func() { s.deliverMessage(queue) })
	}
}

func (s *feedStream) deliverMessage(queue *orderedQueue) {
	c, next := s.agent.cluster, queue.deliveries[0]
	switch {
	case s.isClosed():
	case s.agent.isCutOff || s.agent.isPaused && queue == &s.toAgent:
		c.scheduleEvent(retransmissionInterval, func() { s.deliverMessage(queue) })
	default:
		if queue.deliveries = queue.deliveries[1:]; len(queue.deliveries) > 0 {
			c.scheduleEvent(max(0, queue.deliveries[0].at-c.now), func() { s.deliverMessage(queue) })
		}
		next.deliver()
	}
}

func (a *agent) connectToParent(m *machine) {
	p := m.process
	if a.stream = nil; p == nil || a.isCutOff {
		return
	}
	request, heartbeat := a.mirror.StartStream()
	subscription, failure := sublease.NewSubscription(newCaller(a.subject), request)
	if failure != nil {
		a.cluster.recordFailure("%s cannot subscribe: %v", a.name, failure)
		return
	}
	a.cluster.recordEvent("agent: connects", a.name, m.name)
	a.stream = &feedStream{agent: a, parent: p, subscription: subscription}
	a.stream.sendHeartbeat(heartbeat)
	p.feeds = append(p.feeds, a.stream)
	if !p.isOffering {
		p.isOffering = true
		p.runPeriodically(sublease.Interval, p.offerSubleases)
	}
}

func (s *feedStream) sendHeartbeat(heartbeat *wire.FeedHeartbeat) {
	s.sendMessage(&s.toParent, func() {
		s.parent.postEvent(func() { s.parent.node.GetParent().ObserveHeartbeat(s.subscription, heartbeat) })
	})
}

func (p *process) offerSubleases() {
	p.feeds = slices.DeleteFunc(p.feeds, (*feedStream).isClosed)
	isRequested := slices.ContainsFunc(p.feeds, func(s *feedStream) bool { return s.subscription.NeedsSublease() })
	offer := p.node.GetParent().OfferSublease(isRequested)
	for _, s := range p.feeds {
		if err := s.sendUpdates(offer); err != nil {
			s.sendMessage(&s.toAgent, func() { s.agent.stream = nil })
		}
	}
}

func (s *feedStream) sendUpdates(offer *sublease.Offer) error {
	for {
		update, hasMore, err := s.subscription.BuildUpdate(offer)
		if errors.Is(err, sublease.ErrSnapshotNeeded) {
			s.agent.cluster.recordEvent("agent: gets a snapshot", s.agent.name, s.parent.name)
			request := s.subscription.NewSnapshotRequest(func(update *wire.FeedUpdate) error { s.sendUpdate(update); return nil })
			sublease.WriteSnapshots(offer.Machine, []*sublease.SnapshotRequest{request}, func() {})
			return s.subscription.FinishSnapshot(request)
		}
		if update != nil {
			s.sendUpdate(update)
		}
		if !hasMore {
			return err
		}
	}
}

func (s *feedStream) sendUpdate(update *wire.FeedUpdate) {
	s.sendMessage(&s.toAgent, func() {
		if err := s.agent.mirror.HandleUpdate(update); err != nil {
			s.agent.cluster.recordFailure("%s cannot apply an update: %v", s.agent.name, err)
		}
	})
}
