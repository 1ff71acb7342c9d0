package clock

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// An earlier release raises the lower bound by a round trip, which can exceed the interval's width.
func TestEstimateRepairsAnInheritedBaselineOfNegativeWidth(t *testing.T) {
	const trueTime, oneWayDelay = model.Time(time.Hour), 30 * time.Millisecond
	inherited := &wire.Baseline{EarliestUnixNanos: int64(trueTime.Add(oneWayDelay)), LatestUnixNanos: int64(trueTime.Add(-oneWayDelay))}
	hull := model.Interval{Earliest: trueTime.Add(-time.Millisecond), Latest: trueTime.Add(time.Millisecond)}
	tracker := &Tracker{baseline: baseline{isSet: true, interval: decodeBaseline(inherited)}}
	tracker.narrowBaseline(&Estimate{witnessed: hull})
	if tracker.baseline.interval != hull {
		t.Errorf("the baseline is %v, expected the estimate %v", tracker.baseline.interval, hull)
	}
}

func TestProvisionalBaselineLastsWhileThreeVotersMayHaveOne(t *testing.T) {
	for _, test := range []struct {
		voterCount, rebootedCount int
		expected                  bool
	}{{5, 2, false}, {5, 3, true}, {6, 3, false}, {6, 4, true}} {
		tracker := &Tracker{local: source{isVoter: true}}
		for index := 1; index < test.voterCount; index++ {
			tracker.remotes = append(tracker.remotes, source{isVoter: true, isProvisional: index < test.rebootedCount})
		}
		if actual := tracker.haveMostVotersRebooted(); actual != test.expected {
			t.Errorf("haveMostVotersRebooted() = %t after %d of %d voters rebooted", actual, test.rebootedCount, test.voterCount)
		}
	}
}
