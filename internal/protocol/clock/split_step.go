package clock

import "polaris.example/grantd/internal/model"

// combineAllVotes is combineVotes, except after a step of three of six witnesses. Either half then is a quorum, and
// either can be right: all machines can have been frozen. The estimate counts the local witness's half, and covers the other.
func (t *Tracker) combineAllVotes(votes []vote, now Reading, floor model.Time) Estimate {
	refusal := t.combineVotes(votes, now, floor)
	if refusal.err != errDisagreement {
		return refusal
	}
	local := t.local.latest.advanceTo(now)
	var agreeing []vote
	hull, maxAge, steppedCount := local.getInterval(), local.maxAge, 0
	for _, remote := range votes {
		if remote.interval.Overlaps(local.getInterval()) {
			agreeing = append(agreeing, remote)
		}
		if remote.origin.hasStep {
			steppedCount++
		}
		hull, maxAge = joinIntervals(hull, remote.interval), max(maxAge, remote.maxAge)
	}
	if steppedCount < narrowingVoterCount || t.combineVotes(agreeing, now, floor).err != nil {
		return refusal
	}
	// An accepted time would replace the baselines that show the step, although the halves would still disagree.
	t.acceptance = baseline{}
	result := t.combineVotes(agreeing, now, floor)
	result.coverInterval(hull, t.config.MaxUncertainty)
	if result.err != nil || result.hull.GetWidth() > result.maxUncertainty {
		return refusal
	}
	result.isSplit, result.maxAge, result.round = true, maxAge, votes[len(votes)-1].origin.round
	return result
}
