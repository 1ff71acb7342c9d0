package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/dev/history"
)

func TestHistogramQuantilesAreTightUpperBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var h histogram
	latencies := make([]time.Duration, 10_000)
	for i := range latencies {
		latencies[i] = time.Duration(math.Exp(random.Float64() * 24))
		h.addCall(latencies[i], false)
	}
	slices.Sort(latencies)
	for rank := 1; rank <= len(latencies); rank += 101 {
		exact, actual := toMilliseconds(latencies[rank-1]), h.getQuantile((float64(rank)-0.5)/10_000, 10_000)
		if actual < exact || actual > exact*1.016+0.001 {
			t.Errorf("rank %d is %v ms, expected just above %v ms", rank, actual, exact)
		}
	}
}

func TestMeterClassifiesChecks(t *testing.T) {
	const millisecond = history.Time(time.Millisecond)
	meter := newSiteMeter("a", newWindow(0, time.Second, 2*time.Second))
	meter.addCheck(0, 0, "NO_QUORUM", false, uncontendedClass) // in the warm-up
	for offset := range history.Time(2000) {
		latency := time.Millisecond
		if offset >= 1500 && offset < 1515 {
			latency = checkDeadline + 1
		}
		meter.addCheck(meter.start+offset*millisecond, latency, "", true, uncontendedClass)
	}
	meter.addCheck(meter.start, time.Second, "", false, contendedClass)

	site := newSiteMeasurement(meter, &siteUsage{ResidentBytes: make([]uint64, 2)})
	if site.Checks.Count != 2001 || site.Checks.FailedCount != 16 || site.LongestOutage != 15 {
		t.Errorf("checks %+v with an outage of %v ms, expected 16 late ones, 15 of them consecutive", site.Checks, site.LongestOutage)
	}
	if site.Checks.P99 > 1.02 || !math.IsInf(float64(site.Checks.P999), 1) || !math.IsInf(float64(site.WorstSecondP99), 1) {
		t.Errorf("checks %+v with worst second %v, expected infinite p99.9 and worst second only", site.Checks, site.WorstSecondP99)
	}
	if l := site.NoDeadline; l.Count != 2001 || l.FailedCount != 0 || l.P999 < 200 || l.P999 > 204 || site.Series[1].NoDeadlineP99 != l.P999 {
		t.Errorf("checks without the deadline %+v, expected the late ones at 200 ms", l)
	}
	if site.Contended.Count != 1 || site.Contended.FailedCount != 1 || site.Uncontended.Count != 2000 {
		t.Errorf("contended checks %+v, expected one that missed checkDeadline", site.Contended)
	}
}

func TestCountersSurviveRestartsAndMissedSamples(t *testing.T) {
	last, total := uint64(100), uint64(0)
	for _, sample := range []uint64{150, 0, 170, 5, 25} {
		total += advanceCounter(&last, sample)
	}
	if total != 95 {
		t.Errorf("total = %d, expected 95", total)
	}
}

func TestStalledSendDoesNotShiftTheSchedule(t *testing.T) {
	getOffsets := func(stall time.Duration) (offsets []history.Time) {
		clock := runClock{time.Now()}
		start := clock.getTime()
		clock.paceArrivals(
			t.Context(),
			start,
			start+history.Time(20*time.Millisecond),
			10_000,
			rand.New(rand.NewPCG(1, 2)),
			func(scheduled, now history.Time) {
				if now < scheduled {
					t.Errorf("sent %s early", time.Duration(scheduled-now))
				}
				if offsets = append(offsets, scheduled-start); len(offsets) == 1 {
					time.Sleep(stall)
				}
			},
		)
		return offsets
	}
	if steady, stalled := getOffsets(0), getOffsets(30*time.Millisecond); len(steady) < 150 || !slices.Equal(steady, stalled) {
		t.Errorf("%d arrivals without a stall and %d with one, expected the same schedule of about 200", len(steady), len(stalled))
	}
}

func TestPreloadedGrantsExpireAtTheSteadyStateRate(t *testing.T) {
	workload, _ := NewWorkload(Polaris)
	random, expiredCount := rand.New(rand.NewPCG(1, 2)), 0
	const sampleCount, period = 300_000, 10 * time.Minute
	for range sampleCount {
		if workload.drawRemainingLifetime(random).Duration < period {
			expiredCount++
		}
	}
	expiryRate := float64(expiredCount) / sampleCount * float64(workload.GrantCount) / period.Seconds()
	if issueRate := workload.WriteRate * (1 - retryLimit); math.Abs(expiryRate/issueRate-1) > 0.03 {
		t.Errorf("%.0f grants expire per second, expected the %.0f that are issued", expiryRate, issueRate)
	}
}
