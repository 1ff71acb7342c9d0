package clock_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

func TestStreamWithoutCallerNanosIsNotMeasuredWhileTheHostClockIsFrozen(t *testing.T) {
	for stampStep, expected := range map[time.Duration]bool{0: false, roundInterval: true} {
		var timebase clock.CallerTimebase
		now := clock.Reading{Host: time.Hour}
		for round := uint64(1); round <= 10; round++ {
			now.Counter += roundInterval
			timebase.Observe(int64(round)*int64(stampStep), now, round, round)
		}
		stamp := timebase.GetStamp()
		if actual := stamp.GetUnobserved(now, 10).IsMeasured; actual != expected {
			t.Errorf("with a stamp step of %v, IsMeasured = %v, expected %v", stampStep, actual, expected)
		}
	}
}
