package protocol

import (
	"fmt"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/storage"
)

// timekeeper feeds the replica's timebases and its clock.Tracker, and saves the baseline.
type timekeeper struct {
	config      Config
	environment Environment
	disk        *storage.Disk
	links       *continuity.Table
	incarnation uint64

	timebases clock.Timebases
	tracker   *clock.Tracker
	// floor is the time floor of the applied state.
	floor model.Time
	// estimate is nil when it must be recomputed.
	estimate   *clock.Estimate
	timeBounds atomic.Pointer[model.TimeBounds]

	witnessBootID uint64
	// probedSequence is the latest probe that the local evidence postdates.
	probedSequence uint64
	// polledAt is the tick of the local witness's last answer.
	polledAt clock.Ticks
	// hasFrozen is true once the voters have shown a freeze that Config.MayFreeze denies.
	hasFrozen bool
	// hasSavedFreeze is hasFrozen in the baseline that this process last saved.
	hasSavedFreeze bool
	// stepRecoverySubject is the recovery subject in the status while the tracker has an unconfirmed step.
	stepRecoverySubject string
	// isSavingBaseline is true while that task runs.
	isSavingBaseline bool
	// baselineBootID is the witness boot in the baseline that this process last saved.
	baselineBootID uint64
}

func newTimekeeper(options NodeOptions, links *continuity.Table) *timekeeper {
	savedBaseline, err := options.Disk.LoadBaseline()
	if err != nil {
		options.Logger.Warn("cannot load the clock's baseline; taking another voter's", "error", err)
	}
	return &timekeeper{
		config: options.Config, environment: options.Environment, disk: options.Disk, links: links, incarnation: options.Incarnation,
		hasFrozen: savedBaseline.GetFreezeDetected() && !options.MayFreeze,
		tracker: clock.NewTracker(clock.TrackerConfig{
			ClusterID: options.ClusterID, Node: options.Node, MaxUncertainty: options.MaxUncertainty, Verify: options.Verify,
			SavedBaseline: savedBaseline, MinImageAge: options.getMinImageAge(),
		}),
	}
}

// advanceTimers is called once in each tick. sentRound is the highest lease round of this process.
func (k *timekeeper) advanceTimers(tick clock.Ticks, sentRound uint64) {
	k.timebases.Tick(k.environment.ReadClocks(), TickInterval)
	k.estimate = nil
	k.tickBaseline(tick)
	k.expireWitnessAnswer(tick, sentRound)
}

func (k *timekeeper) observePoll(poll clock.Poll, tick clock.Ticks, sentRound uint64) {
	k.witnessBootID, k.polledAt = poll.BootID, tick
	k.tracker.LoadBaseline(k.environment.GetWitnessBoot())
	// Until the voters have explained a step, the old baseline is what shows it.
	if !k.links.HasUnexplainedStep() {
		k.tracker.AdoptReplacement()
	}
	k.probedSequence = k.tracker.ObserveLocal(poll, k.floor)
	k.updateWitnessAhead(sentRound)
	k.estimate = nil
}

func (k *timekeeper) observeProbe(poll clock.Poll) {
	k.probedSequence = k.tracker.ObserveLocal(poll, k.floor)
	k.estimate = nil
}

func (k *timekeeper) invalidateEstimate() { k.estimate = nil }

func (k *timekeeper) getEstimate() *clock.Estimate {
	if k.estimate == nil {
		k.estimate = k.tracker.GetEstimate(k.environment.ReadClocks(), k.floor)
	}
	return k.estimate
}

// getLeaseClock returns the clock that granted leases run on.
func (k *timekeeper) getLeaseClock() time.Duration {
	return k.timebases.Advance(k.environment.ReadClocks())
}

var errTimebasesDead = apierror.New(apierror.ClockEvidenceStale, "the host clock and the witness counter have both stopped")

// getClockFailure returns nil if the replica has a decision interval now.
func (k *timekeeper) getClockFailure() *apierror.Error {
	if k.timebases.IsDead() {
		return errTimebasesDead
	}
	_, failure := k.getEstimate().GetInterval(k.environment.ReadClocks(), 0, k.floor)
	return failure
}

// mayFreeze reports whether time can pass without either local timebase showing it.
func (k *timekeeper) mayFreeze() bool {
	return k.config.MayFreeze || k.hasFrozen || k.timebases.HasDisagreement()
}

// updateStepRecoverySubject gives each step a subject that no certificate had before it.
func (k *timekeeper) updateStepRecoverySubject() {
	if now := k.environment.ReadClocks(); !k.tracker.HasUnconfirmedStep(now) {
		k.stepRecoverySubject = ""
	} else if interval, _ := k.tracker.GetWitnessInterval(now); k.stepRecoverySubject == "" {
		k.stepRecoverySubject = fmt.Sprintf("recovery:%016x-%d", k.incarnation, int64(interval.Latest))
	}
}
