package authn

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// A host is paced while it has abandoned one in answersPerAbandonment first checks, over one or two abandonmentWindow.
	answersPerAbandonment = 8
	abandonmentWindow     = 5 * time.Second
	// pacedHandshakeShare is the part of the processors that the handshakes of all paced hosts get.
	pacedHandshakeShare = 0.25
	// maxHandshakeCost bounds a sample, which can include a pause of the process.
	maxHandshakeCost = 20 * time.Millisecond
	// One in turnsPerOldestWaiter turns goes to the oldest waiter, which has outlasted the checks and can be a revocation.
	turnsPerOldestWaiter = 16
)

// reconnectPacer limits the handshakes of the hosts whose checks time out. Over HTTP/1.1 a timeout closes its
// connection, and unlimited handshakes would delay the checks on the other connections until those time out too.
// The zero value is ready for use.
type reconnectPacer struct {
	mutex                  sync.Mutex
	windowStart            time.Time
	counts, previousCounts map[string]answerCounts
	// interval is the time between two paced handshakes.
	interval time.Duration
	// waiters holds each handshakeWaiter, the newest last. It is empty unless isInInterval.
	waiters      list.List
	isInInterval bool
	turnCount    int
}

type handshakeWaiter struct {
	turn           chan struct{}
	isDisconnected func() bool
}

type answerCounts struct{ totalCount, abandonedCount int }

// ObserveAnswer must precede the response to the first check of an HTTP/1.1 connection.
func (c *Connection) ObserveAnswer() {
	if c.authenticator.Trust != nil && !c.IsAnonymous() {
		c.listener.reconnects.observeAnswer(c.hostSubject, isDisconnected(c.Conn))
	}
}

func (p *reconnectPacer) observeAnswer(host string, isAbandoned bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceWindow()
	counts := p.counts[host]
	if counts.totalCount++; isAbandoned {
		counts.abandonedCount++
	}
	p.counts[host] = counts
}

func (p *reconnectPacer) advanceWindow() {
	age := time.Since(p.windowStart)
	if age >= 2*abandonmentWindow {
		p.counts = nil
	}
	if age >= abandonmentWindow {
		p.windowStart, p.previousCounts, p.counts = time.Now(), p.counts, map[string]answerCounts{}
	}
}

// observeHandshake takes the elapsed time of a handshake's steps, which grows with a shortage of processor time.
func (p *reconnectPacer) observeHandshake(cost time.Duration, coreCount float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample := time.Duration(float64(min(cost, maxHandshakeCost)) / (pacedHandshakeShare * coreCount))
	p.interval += (sample - p.interval) / 16
}

// waitForTurn returns when a handshake of host may start, or isDisconnected. The newest normally goes first, as in admitHandshake.
func (p *reconnectPacer) waitForTurn(ctx context.Context, host string, isDisconnected func() bool) error {
	p.mutex.Lock()
	p.advanceWindow()
	current, previous := p.counts[host], p.previousCounts[host]
	if (current.abandonedCount+previous.abandonedCount)*answersPerAbandonment <= current.totalCount+previous.totalCount {
		p.mutex.Unlock()
		return nil
	}
	turn := make(chan struct{})
	waiter := p.waiters.PushBack(handshakeWaiter{turn: turn, isDisconnected: isDisconnected})
	if !p.isInInterval {
		p.startInterval()
	}
	p.mutex.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.waiters.Remove(waiter)
		return ctx.Err()
	}
}

// releaseWaiter gives a connected waiter its turn, if there is one. The disconnected ones before it take no turn. It needs the mutex.
func (p *reconnectPacer) releaseWaiter() (isTurnTaken bool) {
	getNext := p.waiters.Back
	if p.turnCount++; p.turnCount%turnsPerOldestWaiter == 0 {
		getNext = p.waiters.Front
	}
	for !isTurnTaken && p.waiters.Len() > 0 {
		waiter := p.waiters.Remove(getNext()).(handshakeWaiter)
		isTurnTaken = !waiter.isDisconnected()
		close(waiter.turn)
	}
	return isTurnTaken
}

// startInterval needs the mutex.
func (p *reconnectPacer) startInterval() {
	if p.isInInterval = p.releaseWaiter(); !p.isInInterval {
		return
	}
	time.AfterFunc(p.interval, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.startInterval()
	})
}
