package check

import (
	"cmp"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/tables"
)

// maxLeaseAge is the age of its last lease at which a replica is not ready.
const maxLeaseAge = 800 * time.Millisecond

// ErrNoQuorum refuses the calls of a replica whose rounds get no quorum.
var ErrNoQuorum = apierror.New(apierror.NoQuorum, "no majority of voters has confirmed that this replica is current")

// View is a snapshot of what checks and reads need from a replica. It is immutable once it is published.
type View struct {
	// Refusal is set while the replica can decide nothing, and ClockFailure
	// while it can decide only what needs no clock.
	Refusal, ClockFailure *apierror.Error
	// Delay refuses checks, which another replica would answer sooner. Reads and writes wait.
	Delay *apierror.Error

	// Machine is nil while an image of the state is installed.
	Machine *state.Machine
	Summary *tables.Summary
	// CheckIndex reads the index of Machine. It and AccessHistory are set unless Refusal is.
	CheckIndex    index.Reader
	AccessHistory *AccessHistory
	Estimate      *clock.Estimate
	// EncodedRetirements is a result of trust.EncodeLatestRetirements. It changes only with DiscoveryDigest.
	EncodedRetirements string
	ProofState
}

// ProofState is the part of a View that holds no address.
type ProofState struct {
	// LoadedIndex is the lowest index as of which CheckIndex can answer. Checks under a lease are decided as of ReadIndex.
	// max(LoadedIndex, ReleasedIndex) <= ReadIndex <= AppliedIndex.
	LoadedIndex, ReleasedIndex, ReadIndex, AppliedIndex uint64
	// HistoryID identifies the log that these indexes refer to.
	HistoryID uint64
	Floor     model.Time
	// MaxFinalExpiry is the latest expiry that no renewal after ReleasedIndex can extend.
	MaxFinalExpiry model.Time

	// No round above SentRound was sent before this View was replaced. A quorum has answered
	// ConfirmedRound, and granted a lease in LeaseRound, which is 0 without a lease.
	SentRound, ConfirmedRound, LeaseRound uint64
	// RoundBarrierIndex is applied, and includes everything that was released before ConfirmedRound was sent.
	RoundBarrierIndex uint64
	LeaseSentAt       clock.Reading
	Durations         lease.Durations
	// ExtraDelay is peers.ExtraDelays.Cluster.
	ExtraDelay time.Duration
	// DiscoveryDigest describes the nodes and the retirements in the replica's status.
	DiscoveryDigest trust.DiscoveryDigest
	// MayFreeze is true if the local timebases alone cannot be trusted to end a lease.
	MayFreeze bool
	// HasIndependentCallers is true if a caller timebase can be trusted to end it.
	HasIndependentCallers bool
	// HasConfirmers is true if the settings let other replicas of the site confirm it.
	HasConfirmers bool

	// accessGeneration is positive, and rises whenever the newest access policy may have changed.
	accessGeneration uint64
}

// GetSummary returns the applied state.
func (v *View) GetSummary() *tables.Summary { return v.Summary }

// GetMachine returns the state machine, or nil while an image is installed.
func (v *View) GetMachine() *state.Machine { return v.Machine }

// GetReleasedIndex returns 0 while the replica can decide nothing.
func (v *View) GetReleasedIndex() uint64 { return v.ReleasedIndex }

// GetRefusal returns why the replica can decide nothing, or nil.
func (v *View) GetRefusal() *apierror.Error { return v.Refusal }

// GetFailure returns why no check can be decided, or nil.
func (v *View) GetFailure() *apierror.Error { return cmp.Or(v.Refusal, v.ClockFailure, v.Delay) }

// GetProvenRound returns the newest round that confirms both the state and the clock estimate.
func (v *View) GetProvenRound() uint64 { return min(v.ConfirmedRound, v.Estimate.GetRound()) }

// GetAnchorRound returns the round before which the clock of a caller or an agent needs its anchor.
func (v *View) GetAnchorRound() uint64 { return min(v.LeaseRound, v.Estimate.GetRound()) }

// GetLeaseRemaining returns a positive duration while the lease runs.
func (s *ProofState) GetLeaseRemaining(now clock.Reading) time.Duration {
	if s.LeaseRound == 0 {
		return 0
	}
	return s.Durations.Held - now.MaxElapsedSince(s.LeaseSentAt)
}

// GetLeaseReadiness returns nil unless the last lease is old. A process that resumes from
// a pause still accepts checks, but they would wait for it to reconnect and to catch up.
func (s *ProofState) GetLeaseReadiness(now clock.Reading) *apierror.Error {
	if s.Durations.Held-s.GetLeaseRemaining(now) < maxLeaseAge {
		return nil
	}
	return ErrNoQuorum
}

func (v *View) observeCaller(timebase *clock.CallerTimebase, stamp int64, now clock.Reading) clock.Stamp {
	timebase.Observe(stamp, now, v.SentRound, v.GetAnchorRound())
	result := timebase.GetStamp()
	result.IsRequired = v.MayFreeze && v.HasIndependentCallers
	result.ExtraDelay, result.DiscoveryDigest = v.ExtraDelay, v.DiscoveryDigest
	return result
}
