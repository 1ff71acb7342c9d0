package protocol

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

// timerMarginDivisor lengthens a timer by more than the drift that the lease clock subtracts.
const timerMarginDivisor = 500

// A memory image can have forgotten a report while its lease still runs, and would then promise an index below the released one.
var errResumableParent = apierror.New(apierror.FailedPrecondition,
	`local answers need a replica that cannot resume from a memory image unnoticed, and this one has host_clock "may-freeze" `+
		"with neither a VMClock device nor saved_mark_beyond_restore")

// Parent is the side of a Node that grants subleases. It outlives a change of the Raft ID, as its promises do.
type Parent struct {
	node   *Node
	ledger sublease.Ledger
}

// GetParent returns the Node's side toward its agents.
func (n *Node) GetParent() *Parent { return &n.parent }

// OfferSublease returns the applied state and, if isRequested, promises a sublease on it.
// Like a method of the Node, it must be followed by Flush.
func (p *Parent) OfferSublease(isRequested bool) *sublease.Offer {
	if p.node.config.mayResume() {
		return &sublease.Offer{Refusal: errResumableParent}
	}
	view := p.node.GetView()
	if view.Refusal != nil {
		return &sublease.Offer{Refusal: view.Refusal}
	}
	now := p.node.environment.ReadClocks()
	duration := min(sublease.MaxDuration, view.GetLeaseRemaining(now))
	// Counting the whole duration as unobserved time makes the interval and the evidence hold until its end.
	interval, failure := view.Estimate.GetInterval(now, duration, view.Summary.Floor)
	offer := &sublease.Offer{Machine: view.Machine, Summary: view.Summary}
	if failure != nil || view.ClockFailure != nil {
		offer.TimeBounds = new(p.node.GetTimeBounds())
	}
	// With a faulty timebase, a promise could block writes for much longer than its duration.
	offer.HasLease = duration > 0 && failure == nil && view.ClockFailure == nil && !p.node.clocks.timebases.HasDisagreement()
	if offer.HasLease && isRequested {
		offer.Terms = &sublease.Terms{
			StartedAt: now, Duration: duration, Round: view.GetAnchorRound(), ReleasedIndex: view.ReleasedIndex, Interval: interval,
			MaxFinalExpiry: view.MaxFinalExpiry,
		}
		p.ledger.AddPromise(p.node.clocks.timebases.GetDeadline(p.node.clocks.getLeaseClock(), duration), view.Summary.Index, offer.Terms)
		p.node.environment.ScheduleEvent(duration+duration/timerMarginDivisor, func() {})
	}
	return offer
}

// ObserveHeartbeat passes an agent's heartbeat to its subscription. Any thread may call it.
func (p *Parent) ObserveHeartbeat(subscription *sublease.Subscription, heartbeat *wire.FeedHeartbeat) {
	subscription.HandleHeartbeat(heartbeat, p.node.environment.ReadClocks(), p.node.GetView().SentRound)
}

// expirePromises falls back on the witnesses' time if a slow timebase delays the lease clock.
func (p *Parent) expirePromises() {
	if p.ledger.IsEmpty() {
		return
	}
	earliest := model.MinTime
	if p.node.clocks.timebases.HasDisagreement() {
		if interval, failure := p.node.clocks.getEstimate().GetInterval(
			p.node.environment.ReadClocks(),
			0,
			p.node.summary.Floor,
		); failure == nil {
			earliest = interval.Earliest
		}
	}
	p.ledger.ExpirePromises(p.node.clocks.getLeaseClock(), earliest)
}

// limitReport returns the highest index up to appliedIndex that the running subleases let this replica report.
func (p *Parent) limitReport(appliedIndex uint64) uint64 {
	return min(appliedIndex, p.ledger.GetReportLimit())
}
