package continuity

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
)

// A node also checks itself for missed time. The peers' rules do not depend on this, but voters that were frozen for as
// long as the image is old measure no silence. Only the witnesses show that gap.

const (
	// confirmingVoterCount is how many of the other voters must agree that this node has missed time, or that it has not.
	// Two can have wrong clocks. A write that this node acknowledged and forgot is on two of
	// four others or on three of five, so one of those is included. See countIndependentVoters for a reduced membership.
	confirmingVoterCount = model.MinAgreeingVoterCount
	// aheadLifetime is how long a node that has a quorum counts a voter as ahead.
	aheadLifetime = 1000 / clock.MillisecondsPerTick
)

// witnessStep is the state of a forward step of the local witness.
type witnessStep struct {
	isActive bool
	// startRound is the latest lease round at start.
	start      clock.Reading
	startRound uint64
	// isExplained is true once confirmingVoterCount voters have shown no missed time: the witness is wrong, or all were frozen together.
	isExplained bool
}

// SetWitnessAhead records whether the local witness is over MaxGap ahead of the time that follows from the timebases.
func (t *Table) SetWitnessAhead(isAhead bool, sentRound uint64) {
	if isAhead != t.step.isActive && !t.config.HasGenerationCounter {
		t.step = witnessStep{isActive: isAhead, start: t.timer.total.Timebases, startRound: sentRound}
	}
}

// HasUnexplainedStep reports whether the node ignores all peers, because its witness shows time that it may have missed.
func (t *Table) HasUnexplainedStep() bool { return t.step.isActive && !t.step.isExplained }

// HasMissedTime reports whether the machine did not run for over MaxGap. The node must then give up its Raft ID.
// That takes confirmingVoterCount voters, because with fewer it could not rejoin, and no operator could end the outage.
func (t *Table) HasMissedTime() bool {
	if t.config.HasGenerationCounter {
		return false
	}
	aheadCount := t.countVoters(func(l *link) bool { return l.aheadAt != 0 })
	return aheadCount >= confirmingVoterCount || aheadCount > 0 && t.canEvaluateStep()
}

// IsNearlyAhead reports whether node is another voter that has run about MaxGap more than this node, or longer.
// Each link measures from its own last heartbeat, so a gap of just over MaxGap exceeds it on only some links.
func (t *Table) IsNearlyAhead(node string) bool {
	l := t.links[node]
	return l != nil && l.nearlyAheadAt != 0
}

// canEvaluateStep reports whether confirmingVoterCount voters have answered since an unexplained step.
func (t *Table) canEvaluateStep() bool {
	return t.HasUnexplainedStep() && t.countVoters(t.hasAnsweredSinceStep) >= confirmingVoterCount
}

// hasAnsweredSinceStep omits the first increment, which may have been in the image's socket buffers.
func (t *Table) hasAnsweredSinceStep(l *link) bool {
	return l.State != Interrupted && l.IncrementedAt[1].MaxElapsedSince(t.step.start) > 0
}

// canExplainStep reports whether a voter that has answered would show a gap. Two images and a voter that was frozen too would not.
func (t *Table) canExplainStep() bool {
	canConfirm := func(l *link) bool { return t.hasAnsweredSinceStep(l) && !l.latestReading.hasUnexplainedStep }
	return t.canEvaluateStep() &&
		(t.countIndependentVoters(canConfirm) >= confirmingVoterCount || t.countIndependentVoters(t.hasAnsweredSinceStep) > confirmingVoterCount)
}

// countIndependentVoters is countVoters, except that the voters outside a reduced membership count as one.
// A write of that membership is on two of the three other members, and so again on two of the four that count.
func (t *Table) countIndependentVoters(matches func(*link) bool) int {
	var memberCount, removedCount int
	for index, l := range t.voterLinks {
		switch {
		case !matches(l):
		case slices.Contains(t.nonvotingNodes, t.peerNames[index]):
			removedCount = 1
		default:
			memberCount++
		}
	}
	return memberCount + removedCount
}

// ConfirmContinuity records an operator's statement that no machine had resumed from a memory image by the time of sentRound.
func (t *Table) ConfirmContinuity(sentRound uint64) {
	t.TrustPeers(sentRound)
	if t.step.startRound <= sentRound {
		t.step.isExplained = true
	}
}

// AcceptMissedTime ends HasMissedTime, once the node has given up its Raft ID. The counters continue, so they can still prove a rollback.
func (t *Table) AcceptMissedTime() {
	for _, l := range t.voterLinks {
		l.aheadAt, l.nearlyAheadAt, l.isGapAccepted = 0, 0, true
	}
	t.step.isExplained = true
}

func (t *Table) countVoters(matches func(*link) bool) (count int) {
	for _, l := range t.voterLinks {
		if matches(l) {
			count++
		}
	}
	return count
}

// expireAheadTick returns 0 once the node has had a quorum for aheadLifetime since aheadAt.
func (t *Table) expireAheadTick(aheadAt clock.Ticks, hasQuorum bool) clock.Ticks {
	switch {
	case aheadAt != 0 && !hasQuorum:
		return t.tick
	case t.tick-aheadAt > aheadLifetime:
		return 0
	default:
		return aheadAt
	}
}

func (t *Table) evaluateMissedTime(hasQuorum bool) {
	for _, l := range t.voterLinks {
		l.aheadAt, l.nearlyAheadAt = t.expireAheadTick(l.aheadAt, hasQuorum), t.expireAheadTick(l.nearlyAheadAt, hasQuorum)
	}
	if t.canExplainStep() && !t.HasMissedTime() {
		t.step.isExplained = true
	}
}
