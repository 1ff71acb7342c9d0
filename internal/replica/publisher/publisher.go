// Package publisher runs the threads with which a replica feeds its agents: the timer of
// the subleases, a sender for each stream, and the scans for snapshots. Package sublease makes the decisions.
package publisher

import (
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// MaxAgentCount is the number of streams that one replica serves.
const MaxAgentCount = 2048

var errTooManyAgents = apierror.New(apierror.Overloaded, "this replica already feeds the limit of %d agents", MaxAgentCount)

// Node is the replica that a Publisher serves. Its methods are safe for concurrent use.
type Node interface {
	GetSummary() *tables.Summary
	// OfferSublease returns the present offer, which has terms only if isRequested.
	OfferSublease(isRequested bool) *sublease.Offer
	// ObserveHeartbeat passes heartbeat to subscription.
	ObserveHeartbeat(subscription *sublease.Subscription, heartbeat *wire.FeedHeartbeat)
}

// Publisher feeds the agents of one replica. It runs no goroutine while it has none.
type Publisher struct {
	node      Node
	snapshots snapshotQueue
	offer     atomic.Pointer[sublease.Offer]

	mutex       sync.Mutex
	subscribers map[*subscriber]struct{}
	isOffering  bool
}

// New returns a Publisher without agents.
func New(node Node) *Publisher {
	p := &Publisher{node: node, subscribers: map[*subscriber]struct{}{}}
	p.snapshots.runScan = p.writeSnapshots
	return p
}

// GetAgentCount returns the number of open streams.
func (p *Publisher) GetAgentCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.subscribers)
}

func (p *Publisher) addSubscriber(added *subscriber) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.subscribers) == MaxAgentCount {
		return errTooManyAgents
	}
	p.subscribers[added] = struct{}{}
	if !p.isOffering {
		p.isOffering = true
		go p.runOffers()
	}
	return nil
}

func (p *Publisher) removeSubscriber(removed *subscriber) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.subscribers, removed)
}

// appendSubscribers appends all subscribers to list. If there is none, runOffers must end.
func (p *Publisher) appendSubscribers(list []*subscriber) []*subscriber {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isOffering = len(p.subscribers) > 0; !p.isOffering {
		// The offer would keep the check index of a state that the replica later replaces.
		p.offer.Store(nil)
	}
	for current := range p.subscribers {
		list = append(list, current)
	}
	return list
}

// runOffers takes the node's thread once for each interval, however many agents there are.
func (p *Publisher) runOffers() {
	ticker := time.NewTicker(sublease.Interval)
	defer ticker.Stop()
	for subscribers := p.appendSubscribers(nil); len(subscribers) > 0; subscribers = p.appendSubscribers(subscribers[:0]) {
		isRequested := false
		for _, current := range subscribers {
			isRequested = current.advanceTimers() || isRequested
		}
		p.offer.Store(p.node.OfferSublease(isRequested))
		for _, current := range subscribers {
			current.signalOffer()
		}
		<-ticker.C
	}
}
