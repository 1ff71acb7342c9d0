package check

import (
	"sync/atomic"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
)

// Checker answers the checks and reads of a replica from the latest View. It is safe for concurrent use.
type Checker struct {
	readClocks func() clock.Reading
	view       atomic.Pointer[View]
	requests   *RoundRequests
	counts     freshness.Counts
}

// GetView returns the latest View.
func (c *Checker) GetView() *View { return c.view.Load() }

// TryChecks decides every check of batch that needs no wait, and reports
// whether all are decided. If not, call it again once batch.Wait is over.
func (c *Checker) TryChecks(batch *Batch) bool {
	return c.GetView().tryChecks(batch, CallerRights{}, c.readClocks, c.GetView, &c.counts)
}

// ObserveCaller records the caller's clock in one stream message, and returns the Stamp of its checks.
func (c *Checker) ObserveCaller(timebase *clock.CallerTimebase, stamp int64) clock.Stamp {
	return c.GetView().observeCaller(timebase, stamp, c.readClocks())
}

// RequestRound asks for round ahead of the timer, unless it has been sent. It reports
// whether the caller must arrange a Flush of the replica.
func (c *Checker) RequestRound(round uint64) bool {
	return c.requests.RequestRound(round, c.GetView().SentRound)
}

// GetReadiness returns nil if clients should send checks here.
func (c *Checker) GetReadiness() *apierror.Error {
	view := c.GetView()
	if failure := view.GetFailure(); failure != nil {
		return failure
	}
	return view.GetLeaseReadiness(c.readClocks())
}

// GetCheckCount returns the number of checks that c has decided with a proof of kind.
func (c *Checker) GetCheckCount(kind freshness.ProofKind) uint64 { return c.counts[kind].Load() }

// Publisher supplies the views of a Checker. It belongs to the replica's thread.
type Publisher struct {
	checker *Checker
	// share may be nil.
	share func(*View)
}

// NewChecker returns a Checker that is usable after the first call of PublishView. readClocks must be safe for concurrent use.
func NewChecker(readClocks func() clock.Reading, requests *RoundRequests) (*Checker, *Publisher) {
	checker := &Checker{readClocks: readClocks, requests: requests}
	return checker, &Publisher{checker: checker}
}

// PublishView makes a copy of view the latest View. The replica must call it before it sends any message that follows from view.
func (p *Publisher) PublishView(view *View) {
	latest := p.checker.GetView()
	view.accessGeneration = getAccessGeneration(latest, view.AccessHistory)
	if latest == nil || *view != *latest {
		p.checker.view.Store(new(*view))
	}
	if p.share != nil {
		p.share(p.checker.GetView())
	}
}

// ShareViews passes the latest View to share, and makes each later PublishView do the same.
func (p *Publisher) ShareViews(share func(*View)) {
	p.share = share
	share(p.checker.GetView())
}

// CloseRound makes every call that arrives from now on wait for a later round than round.
func (p *Publisher) CloseRound(round uint64) {
	view := *p.checker.GetView()
	view.SentRound = round
	p.PublishView(&view)
}
