package statetest

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// newEvidence returns that of five witnesses, each of which signs an observation every 100 ms.
func newEvidence(now model.Time) (evidence []*wire.Evidence) {
	const pollInterval = model.Time(100 * time.Millisecond)
	for number := range 5 {
		age := (now + model.Time(number)*pollInterval/5) % pollInterval
		signedAt := int64(now - age)
		signature := sha512.Sum512(fmt.Append(nil, number, signedAt))
		nonce := sha256.Sum256(signature[:])
		evidence = append(evidence, &wire.Evidence{MinAgeNanos: int64(age), MaxAgeNanos: int64(age) + 1e6, Observation: &wire.Observation{
			ClusterId:         "polaris-0123456789abcdef",
			Node:              fmt.Sprint("a", number),
			BootId:            1,
			Sequence:          uint64(signedAt) / 1e8 % 1e6,
			Nonce:             nonce[:16],
			EarliestUnixNanos: signedAt,
			LatestUnixNanos:   signedAt + 1e6,
			CounterNanos:      signedAt % 1e15,
			Signature:         signature[:],
		}})
	}
	return evidence
}
