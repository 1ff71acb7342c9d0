package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// Poll is one exchange with the local witness.
type Poll struct {
	Nonce []byte
	// BootID is that of the attached page.
	BootID uint64
	// SentAt is read before the nonce is sent, and ReceivedAt after the answer arrives.
	SentAt, ReceivedAt Reading
	Observation        *wire.Observation
	// Round is the highest lease round that was closed to new calls before the nonce was drawn.
	Round uint64
	// Sequence is that of the latest probe that was requested before the nonce was drawn.
	Sequence uint64
	// IsProbe is true for an exchange that a lease round requested, and false for a periodic one.
	IsProbe bool
}

// sample is a verified observation and the bounds of its age at one reading.
// The zero value is no sample.
type sample struct {
	observation    *wire.Observation
	key            []byte // the public key that verified observation
	reading        Reading
	minAge, maxAge time.Duration
}

// advanceTo returns the same observation with its age as of now.
func (s sample) advanceTo(now Reading) sample {
	s.minAge = model.AddSaturating(s.minAge, now.MinElapsedSince(s.reading))
	s.maxAge = model.AddSaturating(s.maxAge, now.MaxElapsedSince(s.reading))
	s.reading = now
	return s
}

func (s sample) isLive() bool { return s.observation != nil && s.maxAge < evidence.Lifetime }

// getInterval returns the witness's claim about the time at s.reading.
func (s sample) getInterval() model.Interval {
	return getSignedInterval(s.observation).Advance(s.minAge, s.maxAge)
}

func (s sample) toEvidence() *wire.Evidence {
	return &wire.Evidence{Observation: s.observation, MinAgeNanos: int64(s.minAge), MaxAgeNanos: int64(s.maxAge)}
}

// parseEvidence returns the unverified sample in evidence, or false if evidence is malformed.
func parseEvidence(signed *wire.Evidence) (sample, bool) {
	result := sample{
		observation: signed.GetObservation(),
		minAge:      time.Duration(signed.GetMinAgeNanos()),
		maxAge:      time.Duration(signed.GetMaxAgeNanos()),
	}
	return result, evidence.IsWellFormed(signed)
}

func getSignedInterval(observation *wire.Observation) model.Interval {
	return model.Interval{Earliest: model.Time(observation.GetEarliestUnixNanos()), Latest: model.Time(observation.GetLatestUnixNanos())}
}
