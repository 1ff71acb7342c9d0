package clock

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
)

// ObserveBaseline raises the lower bound by a round trip, which can exceed the interval's width.
func TestEstimateRepairsAnInheritedBaselineOfNegativeWidth(t *testing.T) {
	const trueTime, oneWayDelay = model.Time(time.Hour), 30 * time.Millisecond
	inherited := model.Interval{Earliest: trueTime.Add(oneWayDelay), Latest: trueTime.Add(-oneWayDelay)}
	hull := model.Interval{Earliest: trueTime.Add(-time.Millisecond), Latest: trueTime.Add(time.Millisecond)}
	tracker := &Tracker{baseline: baseline{isSet: true, interval: inherited}}
	tracker.narrowBaseline(hull, Reading{})
	if tracker.baseline.interval != hull {
		t.Errorf("the baseline is %v, expected the estimate %v", tracker.baseline.interval, hull)
	}
}
