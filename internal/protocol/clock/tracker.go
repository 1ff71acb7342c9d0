package clock

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxFalsetickerCount is the number of witnesses that may sign wrong time.
	maxFalsetickerCount = model.MaxFaultyVoterCount
	// quorumSize is the smallest number of witnesses that includes an honest one.
	quorumSize = model.MinAgreeingVoterCount

	// DefaultMaxUncertainty is the default of TrackerConfig.MaxUncertainty.
	DefaultMaxUncertainty = 500 * time.Millisecond
)

// TrackerConfig configures a Tracker.
type TrackerConfig struct {
	ClusterID, Node string
	// MaxUncertainty is the width above which an interval is refused. 0 selects the default.
	MaxUncertainty time.Duration
	// MinImageAge is the age below which no memory image is resumed, by an operator's declaration.
	MinImageAge time.Duration
	// Verify checks witness signatures. nil selects evidence.VerifyEd25519.
	Verify evidence.Verifier
	// SavedBaseline is from GetSavedBaseline of the previous process, or nil.
	SavedBaseline *wire.SavedBaseline
}

// source is one node's witness.
type source struct {
	node string
	keys [][]byte
	// isVoter is true if the witness counts toward the quorum interval.
	isVoter bool
	latest  sample
	// round is the lease round whose reply carried latest. Unused for the local witness.
	round uint64
	// inheritedAge is by how much an earlier reply with the same observation has raised the maxAge of latest.
	inheritedAge time.Duration
	// retained is latest, or an earlier sample with a lower upper bound. Unused for the local witness.
	retained      sample
	retainedRound uint64
	// baseline is the one in the latest reply. Unused for the local witness.
	baseline   baseline
	hasReplied bool
	// sentBaseline is baseline as the voter sent it. hasStep is true if latest contradicted it then.
	sentBaseline model.Interval
	hasStep      bool
	// isProvisional is wire.Baseline.Provisional of the node's baseline.
	isProvisional bool
	// minRoundTrip is that of the fastest reply with a baseline, or 0.
	minRoundTrip time.Duration
	// backwardStep is the one in the latest reply. Unused for the local witness.
	backwardStep backwardStep
	// These describe the latest reply, even if it came too late to count.
	hasEvidence, lacksBaseline bool
}

// sourceList holds the sources of the other nodes.
type sourceList []source

// Tracker holds the latest evidence of each witness. It is not safe for concurrent use.
type Tracker struct {
	config  TrackerConfig
	local   source
	remotes sourceList

	// localError says why local.latest is empty; nil otherwise.
	localError *apierror.Error
	probe      probe
	// lastAnswer is the local witness's last authentic answer, even if its time was rejected.
	lastAnswer *wire.Observation
	// A local observation must continue baseline, unless it overlaps acceptance.
	baseline, acceptance baseline
	refusal              stepRefusal
	coveredStep          coveredStep
	backwardStep         backwardStep
	sharedBound          sharedBound
	appliedAcceptance    appliedAcceptance
	// commonStep is the offset of the last step that other voters have seen too, until it is undone or accepted.
	commonStep stepOffset
	// confirmedStep is the local witness's time at ConfirmStep, until that step ends.
	confirmedStep baseline
	// maxWitnessLead is the most by which the local witness's upper bound has exceeded that of baseline since the two last overlapped.
	maxWitnessLead time.Duration
	// isCoveringStep is true if the last valid estimate, of this process or the previous one, had to be widened for the baseline.
	isCoveringStep bool
	// hasIsolatedStep is true if the local witness has a step, and those of quorumSize other voters have confirmed baseline since.
	hasIsolatedStep bool
	// hasDiscardedBaseline keeps the rebooted voters from taking provisional baselines again in turn.
	hasDiscardedBaseline bool
	// narrowedWidth is the width of baseline when the witnesses last agreed with it.
	narrowedWidth time.Duration
	// tickedTime is an earlier lower bound of baseline, advanced by the ticks since.
	tickedTime model.Time
	// timebaseError is the difference between the timebases' progress from the previous answer to that at answeredAt.
	timebaseError time.Duration
	answeredAt    Reading
	// replacement is a voter's baseline that admitted the forward step that the local witness still shows.
	replacement baseline
	freeze      freezeDetector
	// firstReplyAt is when the first lease reply of another node arrived, if hasReply is true.
	hasReply     bool
	firstReplyAt Reading
	// ExtraDelay is how much longer a replica without a baseline waits for those of distant voters. The caller updates it.
	ExtraDelay time.Duration

	// votes is the buffer of collectVotes.
	votes []vote
}

// NewTracker returns a Tracker that accepts no evidence before SetNodes.
func NewTracker(config TrackerConfig) *Tracker {
	config.MaxUncertainty = cmp.Or(config.MaxUncertainty, DefaultMaxUncertainty)
	if config.Verify == nil {
		config.Verify = evidence.VerifyEd25519
	}
	return &Tracker{
		config: config, local: source{node: config.Node}, localError: errLocalMissing,
		refusal: stepRefusal{isActive: config.SavedBaseline.GetRefusingStep()}, isCoveringStep: config.SavedBaseline.GetCoveringStep(),
		freeze: newFreezeDetector(config.SavedBaseline),
		commonStep: stepOffset{
			lower: time.Duration(config.SavedBaseline.GetMinStepOffsetNanos()), upper: time.Duration(config.SavedBaseline.GetMaxStepOffsetNanos()),
		},
	}
}

// SetNodes sets the witness keys, and discards evidence whose key is no longer listed.
// Voters that share a key share a witness, so only the first of them counts.
func (t *Tracker) SetNodes(nodes []*pb.Node) {
	local := source{node: t.config.Node}
	var remotes []source
	var countedKeys [][]byte
	for _, node := range nodes {
		next := source{node: node.GetName(), keys: node.GetWitnessKeys()}
		next.isVoter = node.GetVoter() &&
			!slices.ContainsFunc(next.keys, func(key []byte) bool { return containsKey(countedKeys, key) })
		if next.isVoter {
			countedKeys = append(countedKeys, next.keys...)
		}
		previous := t.findSource(next.node)
		if previous != nil && containsKey(next.keys, previous.latest.key) {
			next.latest, next.round = previous.latest, previous.round
			next.baseline, next.sentBaseline, next.hasStep = previous.baseline, previous.sentBaseline, previous.hasStep
			next.isProvisional, next.backwardStep = previous.isProvisional, previous.backwardStep
		}
		if next.node == t.config.Node {
			local = next
		} else {
			remotes = append(remotes, next)
		}
	}
	local.isProvisional = t.local.isProvisional
	t.local, t.remotes = local, remotes
	if local.latest.observation == nil && t.localError == nil {
		t.localError = errBadSignature
	}
}

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(candidate []byte) bool { return bytes.Equal(candidate, key) })
}

func (t *Tracker) findSource(node string) *source {
	if node == t.config.Node {
		return &t.local
	}
	for index := range t.remotes {
		if t.remotes[index].node == node {
			return &t.remotes[index]
		}
	}
	return nil
}

// ObserveLocal records the local witness's answer. A rejected answer also discards the
// previous one: the replica refuses, with the reason, until an answer is accepted.
// The result is the latest Poll.Sequence that GetProbedEvidence postdates.
func (t *Tracker) ObserveLocal(poll Poll, floor model.Time) (probedSequence uint64) {
	switch {
	case poll.Observation == nil:
	case poll.IsProbe:
		if answer, err := t.config.authenticatePoll(&t.local, poll); err == nil {
			t.probe.observeAnswer(answer, t.local.latest, poll)
		}
	default:
		t.local.latest, t.localError = t.admitLocal(poll, floor)
		t.probe = probe{round: poll.Round, sequence: poll.Sequence}
	}
	return t.probe.sequence
}

// authenticatePoll returns the sample in poll, if the attached witness has signed it for the nonce of poll.
func (c *TrackerConfig) authenticatePoll(local *source, poll Poll) (sample, *apierror.Error) {
	observation := poll.Observation
	key, err := c.verifyObservation(local, observation)
	switch {
	case err != nil:
		return sample{}, err
	case !bytes.Equal(observation.GetNonce(), poll.Nonce):
		return sample{}, errWrongNonce
	case observation.GetBootId() != poll.BootID:
		return sample{}, errWrongBoot
	}
	return sample{observation: observation, key: key, reading: poll.ReceivedAt, maxAge: poll.ReceivedAt.MaxElapsedSince(poll.SentAt)}, nil
}

func (t *Tracker) admitLocal(poll Poll, floor model.Time) (sample, *apierror.Error) {
	observation := poll.Observation
	result, err := t.config.authenticatePoll(&t.local, poll)
	if err != nil {
		return sample{}, err
	}
	if host, counter := poll.ReceivedAt.getElapsed(t.answeredAt); t.lastAnswer != nil {
		t.timebaseError = (host - counter).Abs()
		t.coveredStep.addTimebaseError(host, counter)
	}
	t.answeredAt = poll.ReceivedAt
	if err := t.recordAnswer(observation); err != nil {
		return sample{}, err
	}
	stepError := t.checkContinuity(result.getInterval(), poll.ReceivedAt)
	if local, now := result.getInterval(), poll.ReceivedAt; stepError == nil && t.baseline.isSet {
		t.baseline = t.sharedBound.repairBaseline(t.baseline, local, t.narrowedWidth, t.commonStep.isStep(), now)
		t.backwardStep.observeAnswer(local, t.baseline.getInterval(now), t.narrowedWidth, t.remotes, now)
		if !t.appliedAcceptance.isSpreading(now) {
			t.backwardStep.followVoterSteps(local, t.remotes, now)
		}
		if t.backwardStep.exceedsLimit() && !t.isAccepted(local, now) {
			stepError, t.refusal.isActive = errSteppedBack, true
		}
	}
	// floor may postdate a poll that waited in a queue, so this test grants the observation
	// its whole lifetime. Every estimate repeats the test with the actual age.
	if getSignedInterval(observation).Latest.Add(max(result.maxAge, evidence.Lifetime)) < floor {
		return sample{}, evidence.ErrBelowFloor
	}
	if stepError != nil {
		return sample{}, stepError
	}
	return result, nil
}

// verifyObservation returns the key of origin that signed observation.
func (c *TrackerConfig) verifyObservation(origin *source, observation *wire.Observation) ([]byte, *apierror.Error) {
	if observation.GetClusterId() != c.ClusterID || observation.GetNode() != origin.node {
		return nil, errWrongOrigin
	}
	if getSignedInterval(observation).GetWidth() < 0 {
		return nil, evidence.ErrMalformed
	}
	message := evidence.EncodeSignedFields(observation)
	for _, key := range origin.keys {
		if c.Verify(key, message, observation.GetSignature()) {
			return key, nil
		}
	}
	return nil, errBadSignature
}

// recordAnswer requires the sequence and the counter to increase within one boot.
func (t *Tracker) recordAnswer(observation *wire.Observation) *apierror.Error {
	previous := t.lastAnswer
	isSameBoot := previous != nil && previous.GetBootId() == observation.GetBootId()
	if isSameBoot && observation.GetSequence() <= previous.GetSequence() {
		return errSequenceRolledBack
	}
	t.lastAnswer = observation
	if isSameBoot && observation.GetCounterNanos() <= previous.GetCounterNanos() {
		return errCounterStopped
	}
	return nil
}

// ObserveRemote records the evidence in node's reply to a lease round. Round numbers must
// increase over the life of the Tracker. Evidence that is nil or invalid is ignored.
func (t *Tracker) ObserveRemote(node string, signed *wire.Evidence, round uint64, roundSentAt, now Reading) {
	origin := t.findSource(node)
	if origin == nil || origin == &t.local {
		return
	}
	origin.hasReplied, origin.hasEvidence = true, signed != nil
	if !t.hasReply {
		t.hasReply, t.firstReplyAt = true, now
	}
	next, isWellFormed := parseEvidence(signed)
	if !isWellFormed || round <= origin.round {
		return
	}
	hasStep := origin.baseline.isSet && !next.getInterval().Overlaps(origin.sentBaseline)
	// The sender measured the age at some instant of the round trip.
	next.reading = now
	next.maxAge = model.AddSaturating(next.maxAge, now.MaxElapsedSince(roundSentAt))

	previous, reportedAge := origin.latest, next.maxAge
	isSameBoot := previous.observation != nil && previous.observation.GetBootId() == next.observation.GetBootId()
	switch {
	case isSameBoot && next.observation.GetSequence() < previous.observation.GetSequence():
		return
	case isSameBoot && next.observation.GetSequence() == previous.observation.GetSequence():
		// Forwarded again: it needs no second verification, and must not get younger.
		next.observation, next.key = previous.observation, previous.key
		next.maxAge = max(next.maxAge, previous.advanceTo(now).maxAge)
	default:
		key, err := t.config.verifyObservation(origin, next.observation)
		if err != nil {
			return
		}
		next.key = key
	}
	origin.latest, origin.round = next, round
	origin.hasStep, origin.inheritedAge = hasStep, next.maxAge-reportedAge
	origin.updateRetained()
}

// GetLocalEvidence returns the evidence of the local witness, or nil unless it is accepted and live.
func (t *Tracker) GetLocalEvidence(now Reading) *wire.Evidence {
	t.inheritBaseline(now)
	local := t.local.latest.advanceTo(now)
	// After a reboot, nothing has tested the witness against the step limits yet.
	if !local.isLive() || t.config.SavedBaseline != nil && t.isAwaitingBaseline(now) || t.isAwaitingLostBaseline(local.getInterval(), now) {
		return nil
	}
	return local.toEvidence()
}

// GetNodeInterval returns node's evidence advanced to now, or false unless it is live.
func (t *Tracker) GetNodeInterval(node string, now Reading) (model.Interval, bool) {
	origin := t.findSource(node)
	if origin == nil {
		return model.Interval{}, false
	}
	latest := origin.latest.advanceTo(now)
	if !latest.isLive() {
		return model.Interval{}, false
	}
	return latest.getInterval(), true
}
