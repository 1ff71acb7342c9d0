package lease

<<<<<<< HEAD
import "testing"

func TestSilenceDoesNotCountTowardABackoff(t *testing.T) {
	var health nodeHealth
	health.recordStall(0)
	health.recordStall(0)
	health.observeRequest(initialBackoff, &lagMeter{progress: initialBackoff}, Request{HonoredDuration: MaxHonoredDuration})
	if !health.isBackingOff(initialBackoff) {
		t.Errorf("the back-off ended after a silence of %v, expected that it continues", initialBackoff)
=======
import (
	"testing"
	"time"
)

// The node has caught up by each request, so no lag restarts the back-off in place of the silence.
func TestSilenceRestartsTheBackoff(t *testing.T) {
	for requestInterval, expected := range map[time.Duration]bool{50 * time.Millisecond: false, time.Second: true} {
		var health nodeHealth
		var meter lagMeter
		health.recordStall(0)
		health.recordStall(0)
		for meter.progress < 2*initialBackoff {
			meter.progress += requestInterval
			health.observeRequest(meter.progress, &meter, Request{HonoredDuration: MaxHonoredDuration})
		}
		if actual := health.isBackingOff(meter.progress); actual != expected {
			t.Errorf("with a request every %v, isBackingOff is %v, expected %v", requestInterval, actual, expected)
		}
>>>>>>> 9b74f70 (Make two clock tests fail without their rule)
	}
}
