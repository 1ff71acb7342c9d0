package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// One voter can have the only correct lower bound, after the others were down or frozen. Its lead then shows
// in its first reply, or as a step. A lead that grows gradually comes from fast timebases, unless a second voter has it too.

// minBoundStep is the gain between two replies above which a voter's lower bound has stepped.
const minBoundStep = time.Second

// reportedBound follows the lower bound in one voter's lease replies.
type reportedBound struct {
	// latest is the bound in the latest reply, widened by that reply's round trip.
	latest baseline
	// limit is the bound in the first reply, advanced by the local timebases and by the steps since. Its lower bound is unused.
	limit baseline
}

// recordReply returns the part of lowerBound that needs no second voter.
func (r *reportedBound) recordReply(lowerBound model.Time, roundTrip time.Duration, now Reading) model.Time {
	next := newBaseline(model.Interval{Earliest: lowerBound, Latest: lowerBound.Add(roundTrip)}, now)
	if !r.latest.isSet {
		r.limit = next
	} else if expected := r.latest.getInterval(now); getOffset(next.interval, expected) > minBoundStep {
		r.limit.interval = r.limit.interval.Advance(0, lowerBound.Sub(expected.Earliest))
	}
	r.latest = next
	return min(lowerBound, r.limit.getInterval(now).Latest)
}

// ObserveLowerBound raises the saved lower bound to that in node's reply to the lease round sent at roundSentAt.
// That makes up for a lost disk, a stop or a slow timebase, and outlasts the voters that still have a baseline.
func (t *Tracker) ObserveLowerBound(node string, reply *wire.LeaseReply, roundSentAt, now Reading) {
	origin := t.findSource(node)
	if origin == nil || !origin.isVoter || t.baseline.isSet && !t.local.isProvisional {
		return
	}
	lowerBound := model.Time(reply.GetLowerBoundUnixNanos())
	if sent := reply.GetBaseline(); sent != nil && !sent.GetProvisional() {
		lowerBound = decodeBaseline(sent).Earliest
	}
	if lowerBound == 0 {
		origin.reportedBound = reportedBound{}
		return
	}
	lowerBound = origin.reportedBound.recordReply(lowerBound, now.MaxElapsedSince(roundSentAt), now)
	lowerBound = max(lowerBound, t.getConfirmedLowerBound(now))
	t.LoadLowerBound(now)
	if lowerBound > t.GetSavedLowerBound(now) {
		t.savedLowerBound = newBaseline(model.Interval{Earliest: lowerBound, Latest: lowerBound}, now)
	}
}

// getConfirmedLowerBound returns the highest lower bound that the recent replies of narrowingVoterCount voters imply, or 0.
func (t *Tracker) getConfirmedLowerBound(now Reading) model.Time {
	var bounds quorumBounds
	for index := range t.remotes {
		latest := &t.remotes[index].reportedBound.latest
		if t.remotes[index].isVoter && latest.isSet && now.MaxElapsedSince(latest.reading) < evidence.Lifetime {
			bounds.addInterval(latest.getInterval(now))
		}
	}
	return bounds.lowerBounds[narrowingVoterCount-1]
}
