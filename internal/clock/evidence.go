package clock

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"polaris.example/grantd/internal/wire"
)

// EvidenceLifetime is the age at which an observation is dead.
const EvidenceLifetime = time.Second

// signatureDomain keeps a witness signature from being valid for any other message type.
const signatureDomain = "grantd observation v1\x00"

// Verifier reports whether signature is publicKey's signature of message.
type Verifier func(publicKey, message, signature []byte) bool

// VerifyEd25519 is the production Verifier.
func VerifyEd25519(publicKey, message, signature []byte) bool {
	return len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, message, signature)
}

// EncodeSignedFields returns the message that a witness signs: an injective encoding of
// every field but the signature. Protobuf does not define a canonical one.
func EncodeSignedFields(observation *wire.Observation) []byte {
	message := append(make([]byte, 0, 192), signatureDomain...)
	message = appendLengthPrefixed(message, observation.GetClusterId())
	message = appendLengthPrefixed(message, observation.GetNode())
	message = appendLengthPrefixed(message, observation.GetNonce())
	for _, value := range [...]uint64{
		observation.GetBootId(),
		observation.GetSequence(),
		uint64(observation.GetEarliestUnixNanos()),
		uint64(observation.GetLatestUnixNanos()),
		uint64(observation.GetCounterNanos()),
	} {
		message = binary.BigEndian.AppendUint64(message, value)
	}
	return message
}

func appendLengthPrefixed[T string | []byte](message []byte, field T) []byte {
	return append(binary.AppendUvarint(message, uint64(len(field))), field...)
}

// Poll is one exchange with the local witness.
type Poll struct {
	Nonce []byte
	// BootID is that of the attached page.
	BootID uint64
	// SentAt is read before the nonce is sent, and ReceivedAt after the answer arrives.
	SentAt, ReceivedAt Reading
	Observation        *wire.Observation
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
	s.minAge = addSaturating(s.minAge, now.MinElapsedSince(s.reading))
	s.maxAge = addSaturating(s.maxAge, now.MaxElapsedSince(s.reading))
	s.reading = now
	return s
}

func (s sample) isLive() bool { return s.observation != nil && s.maxAge < EvidenceLifetime }

// getInterval returns the witness's claim about the time at s.reading.
func (s sample) getInterval() Interval {
	return getSignedInterval(s.observation).advance(s.minAge, s.maxAge)
}

func (s sample) toEvidence() *wire.Evidence {
	return &wire.Evidence{Observation: s.observation, MinAgeNanos: int64(s.minAge), MaxAgeNanos: int64(s.maxAge)}
}

// parseEvidence returns the unverified sample in evidence, or false if evidence is malformed.
func parseEvidence(evidence *wire.Evidence) (sample, bool) {
	result := sample{
		observation: evidence.GetObservation(),
		minAge:      time.Duration(evidence.GetMinAgeNanos()),
		maxAge:      time.Duration(evidence.GetMaxAgeNanos()),
	}
	return result, result.observation != nil && 0 <= result.minAge && result.minAge <= result.maxAge
}

func getSignedInterval(observation *wire.Observation) Interval {
	return Interval{Earliest: Time(observation.GetEarliestUnixNanos()), Latest: Time(observation.GetLatestUnixNanos())}
}
