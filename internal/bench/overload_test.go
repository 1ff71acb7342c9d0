package bench

import (
	"math"
	"testing"
	"time"

	"polaris.example/grantd/internal/history"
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
	if err := driver.Connect(t.Context(), workload.Interface); err != nil {
		t.Fatal(err)
	}
	// The arrivals depend only on the seed, so the counts hold on a machine of any speed.
	result := driver.runOverloadPhases(t.Context(), 4000)
	for expected, count := range map[float64]uint64{3600: result.Peak.CheckCount, 600: result.Recovery.CheckCount} {
		if math.Abs(float64(count)-expected) > 4*math.Sqrt(expected) {
			t.Errorf("%d checks in 300 ms, expected about %.0f", count, expected)
		}
	}
}
