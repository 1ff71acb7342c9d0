package witness

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

// NewHoldoverCounter returns the counter of a replica that has no witness: it continues from
// value at the rate of CLOCK_MONOTONIC_RAW, from which a witness derives its counter too.
// A counter that stopped would leave the host clock alone to measure held and granted leases.
func NewHoldoverCounter(value, rawTime time.Duration) clock.LinearClock {
	return clock.LinearClock{BaseReference: rawTime, BaseValue: value, Rate: 1}
}
