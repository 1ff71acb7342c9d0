package wait

import (
	"testing"
	"time"
)

func TestBackoffDoublesWithinItsLimits(t *testing.T) {
	var backoff Backoff
	for index, expected := range []time.Duration{10, 20, 40, 50, 50} {
		if actual := backoff.GetNextDelay(10, 50); actual != expected {
			t.Errorf("delay %d is %v, expected %v", index, actual, expected)
		}
	}
}
