package lease

import "testing"

func TestSilenceDoesNotCountTowardABackoff(t *testing.T) {
	var health nodeHealth
	health.recordStall(0)
	health.recordStall(0)
	health.observeRequest(initialBackoff, &lagMeter{progress: initialBackoff}, Request{HonoredDuration: MaxHonoredDuration})
	if !health.isBackingOff(initialBackoff) {
		t.Errorf("the back-off ended after a silence of %v, expected that it continues", initialBackoff)
	}
}
