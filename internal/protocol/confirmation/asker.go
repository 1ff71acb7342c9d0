package confirmation

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const (
	// ProbeInterval is how often a round goes to every confirmer, which shows whether it is live and how near it is.
	ProbeInterval = 100 * time.Millisecond
	// pipelineInterval is how long after an unanswered round a call may start the next. On a
	// fast network one round is thus in flight at a time, and between distant zones several are.
	pipelineInterval = 300 * time.Microsecond
)

// Sender carries out the requests of an Asker.
type Sender interface {
	// DrawNonce returns a random number that the machine does not repeat after it has resumed from a memory image.
	DrawNonce() uint64
	// SendRequest may lose the request. It must not call the Asker.
	SendRequest(to *Confirmer, nonce uint64)
}

// Asker runs the confirmation rounds of one process. All waiting calls share the next round.
// It is not safe for concurrent use. Every call that changes it must be followed by Flush.
type Asker struct {
	zone           string
	confirmerCount int
	sender         Sender
	// confirmers is in ascending order of the round trips as of the last probe.
	confirmers []*Confirmer
	// selected is the reused result of selectConfirmers.
	selected []*Confirmer

	// latest is the last round that was started. hasJoinedCalls is true if a call waits for the next one.
	latest         request
	hasJoinedCalls bool
	nextProbeAt    time.Duration
	result         Result
	// flushedAt is the argument of the last Flush.
	flushedAt time.Duration
}

// NewAsker returns an Asker without confirmers for a replica in zone. confirmerCount must be positive.
func NewAsker(zone string, confirmerCount int, sender Sender) *Asker {
	return &Asker{zone: zone, confirmerCount: confirmerCount, sender: sender}
}

// AddConfirmer adds a newly connected replica of the same site, which has stated zone. It replaces an earlier one of node.
func (a *Asker) AddConfirmer(node, zone string) *Confirmer {
	added := &Confirmer{Node: node, Zone: zone, state: pb.ConfirmerStatus_UNREACHABLE}
	switch zone {
	case "":
		added.state = pb.ConfirmerStatus_NO_ZONE
	case a.zone:
		added.state = pb.ConfirmerStatus_SAME_ZONE
	}
	a.confirmers = append(slices.DeleteFunc(a.confirmers, func(c *Confirmer) bool { return c.Node == node }), added)
	a.nextProbeAt = 0
	return added
}

// RemoveConfirmer forgets a confirmer whose connection has ended.
func (a *Asker) RemoveConfirmer(removed *Confirmer) {
	a.confirmers = slices.DeleteFunc(a.confirmers, func(c *Confirmer) bool { return c == removed })
}

// JoinRound returns the first round that can serve a call which has arrived. No call joins a round that has been started.
func (a *Asker) JoinRound() uint64 {
	a.hasJoinedCalls = true
	return a.latest.round + 1
}

// HandleReply records an authenticated reply.
func (a *Asker) HandleReply(now time.Duration, from *Confirmer, nonce uint64, reply Reply) {
	from.observeReply(now, nonce, reply)
	for _, candidate := range a.confirmers {
		if candidate.answeredRound > a.result.Round {
			a.combineReplies(candidate.answeredRound, candidate.reply.HistoryID)
		}
	}
}

// combineReplies makes round the result if enough confirmers have answered it, or a later round, in the history historyID.
func (a *Asker) combineReplies(round, historyID uint64) {
	answered := a.selectConfirmers(func(c *Confirmer) bool { return c.answeredRound >= round && c.reply.HistoryID == historyID })
	if len(answered) < a.confirmerCount {
		return
	}
	combined := answered[0].reply
	for _, c := range answered[1:a.confirmerCount] {
		combined.ReadIndex = max(combined.ReadIndex, c.reply.ReadIndex)
		combined.Interval = combined.CoverInterval(c.reply.Interval, model.MinTime)
	}
	a.result.Round, a.result.Reply = round, combined
}

// selectConfirmers returns the nearest confirmer of each zone that isSuitable accepts. The result is valid until the next call.
func (a *Asker) selectConfirmers(isSuitable func(*Confirmer) bool) []*Confirmer {
	a.selected = a.selected[:0]
	for _, c := range a.confirmers {
		if isSuitable(c) && !slices.ContainsFunc(a.selected, func(other *Confirmer) bool { return other.Zone == c.Zone }) {
			a.selected = append(a.selected, c)
		}
	}
	return a.selected
}

// Flush sends the requests that are due. It returns what the waiting calls may assume, and when it must be called again.
func (a *Asker) Flush(now time.Duration) (result Result, nextFlushAt time.Duration) {
	a.flushedAt = now
	for _, c := range a.confirmers {
		if deadline, hasDeadline := c.getDeadline(); hasDeadline && now >= deadline {
			c.state = pb.ConfirmerStatus_UNREACHABLE
		}
	}
	isProbe := now >= a.nextProbeAt
	if isProbe {
		a.nextProbeAt = now + ProbeInterval
		slices.SortStableFunc(a.confirmers, func(left, right *Confirmer) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	}
	if isProbe || a.hasJoinedCalls && (a.result.Round == a.latest.round || now >= a.latest.sentAt+pipelineInterval) {
		// Every call of this round has arrived before its nonce exists, so no memory image has the nonce without those calls.
		a.latest, a.hasJoinedCalls = request{round: a.latest.round + 1, nonce: a.sender.DrawNonce(), sentAt: now}, false
	}
	live := a.selectConfirmers((*Confirmer).isLive)
	a.result.HasConfirmers = len(live) >= a.confirmerCount
	nearest := live[:min(len(live), a.confirmerCount)]
	nextFlushAt = a.nextProbeAt
	// On a fast network the reply comes before a timer would, and starts the next round.
	if a.hasJoinedCalls && len(nearest) > 0 && nearest[len(nearest)-1].roundTrip >= 2*pipelineInterval {
		nextFlushAt = min(nextFlushAt, a.latest.sentAt+pipelineInterval)
	}
	for _, c := range a.confirmers {
		// A confirmer that has answered late is needed again as soon as it answers in time.
		isRetried := !a.result.HasConfirmers && c.state == pb.ConfirmerStatus_UNREACHABLE && len(c.pending) == 0
		if max(c.requestedRound, a.result.Round) < a.latest.round && (isProbe || isRetried || slices.Contains(nearest, c)) {
			c.addRequest(request{round: a.latest.round, nonce: a.latest.nonce, sentAt: now})
			a.sender.SendRequest(c, a.latest.nonce)
		}
		if deadline, hasDeadline := c.getDeadline(); hasDeadline {
			nextFlushAt = min(nextFlushAt, deadline)
		}
	}
	return a.result, nextFlushAt
}

// DescribeConfirmers completes the elements of status.Confirmers that are connected, and counts the live zones.
func (a *Asker) DescribeConfirmers(status *pb.ProofStatus) {
	isReportedLive := func(c *Confirmer) bool { return c.getReportedState(a.flushedAt) == pb.ConfirmerStatus_LIVE }
	status.LiveConfirmerCount = uint32(len(a.selectConfirmers(isReportedLive)))
	for _, described := range status.GetConfirmers() {
		if position := slices.IndexFunc(a.confirmers, func(c *Confirmer) bool { return c.Node == described.GetNode() }); position >= 0 {
			c := a.confirmers[position]
			if described.Zone, described.State = c.Zone, c.getReportedState(a.flushedAt); c.roundTrip > 0 {
				described.RoundTrip = durationpb.New(c.roundTrip)
			}
		}
	}
}
