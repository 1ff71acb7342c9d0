package background

import (
	"testing"
	"time"
)

func TestPauseFollowsTheContention(t *testing.T) {
	isUrgent := false
	pacer := Pacer{IsUrgent: func() bool { return isUrgent }}
	for _, phase := range []struct {
		name string
		// One in period yields lets another thread run.
		period             int
		isUrgent           bool
		minPause, maxPause time.Duration
	}{
		{"saturated", 1, false, maxPause * 9 / 10, maxPause},
		{"saturated and urgent", 1, true, 0, 0},
		{"lightly loaded", 10, false, 1, maxPause / 5},
		{"idle", 1000, false, 0, 0},
	} {
		isUrgent = phase.isUrgent
		var pause time.Duration
		for count := 1; count <= 100; count++ {
			yieldDuration := time.Microsecond
			if count%phase.period == 0 {
				yieldDuration = workSlice
			}
			pause = pacer.computePause(yieldDuration)
		}
		if pause < phase.minPause || pause > phase.maxPause {
			t.Errorf("%s: the last pause is %s, expected %s to %s", phase.name, pause, phase.minPause, phase.maxPause)
		}
	}
}
