package bench

import (
	"math"
	"testing"
	"time"

	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

func TestOverloadPhasesOfferMultiplesOfTheCapacity(t *testing.T) {
	workload := newTestOptions(t, Overload).Workload
	workload.Duration = 100 * time.Millisecond
	driver, err := NewDriver(t.Context(), newFakeTarget(), workload, history.New(history.Options{}))
	if err != nil {
		t.Fatal(err)
	}
	defer driver.Close()
	if err := driver.LoadGrants(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	if err := driver.Connect(t.Context(), InterfaceSDK); err != nil {
		t.Fatal(err)
	}
	// The arrivals depend only on the seed, so the counts hold on a machine of any speed.
	result := runOverloadPhases(t.Context(), driver, 4000, checkDeadline, func(phase *phaseMeter, rate float64) func() *Measurement {
		return driver.startLoad(t.Context(), phase.window, rate, phase)
	})
	for expected, count := range map[float64]uint64{6000: result.Peak.Successes.Count, 1000: result.Recovery.Successes.Count} {
		if math.Abs(float64(count)-expected) > 4*math.Sqrt(expected) {
			t.Errorf("%d checks in 500 ms, expected about %.0f", count, expected)
		}
	}
}

func TestGoodputCountsOnlyTimelySuccessesWithinThePhase(t *testing.T) {
	const millisecond = history.Time(time.Millisecond)
	meter := &phaseMeter{window: newWindow(0, 0, time.Second), deadline: checkDeadline}
	meter.addCall(0, time.Millisecond, "")
	meter.addCall(700*millisecond, checkDeadline+1, "")
	meter.addCall(999*millisecond, 2*time.Millisecond, "")
	for _, failure := range []string{apierror.Overloaded, generatorLimit, apierror.NoQuorum} {
		meter.addCall(100*millisecond, 0, failure)
	}
	phase := meter.summarizePhase()
	expected := OverloadPhase{
		OfferedRate: 6,
		Throughput:  2,
		Goodput:     1,
		UnsentCount: 1,
		ErrorCount:  1,
		LastFailure: 700,
		Successes:   phase.Successes,
		Refusals:    phase.Refusals,
	}
	if phase != expected || phase.Successes.Count != 3 || phase.Refusals.Count != 1 {
		t.Errorf("phase = %+v, expected %+v with 3 successes and 1 refusal", phase, expected)
	}
}
