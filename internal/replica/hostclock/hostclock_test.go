package hostclock

import (
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func getBootTime(host *Clock) time.Duration {
	bootTime, _ := host.ReadClocks()
	return bootTime
}

func TestClocksMatchKernel(t *testing.T) {
	host := New()
	for range 1000 {
		before := readKernelClock(unix.CLOCK_BOOTTIME)
		bootTime := getBootTime(host)
		after := readKernelClock(unix.CLOCK_BOOTTIME)
		if bootTime < before-time.Second || bootTime > after+time.Millisecond {
			t.Fatalf("boot time = %v between kernel values %v and %v", bootTime, before, after)
		}
	}
}

func TestBootTimeCountsSuspend(t *testing.T) {
	monotonic, wall, suspended := time.Second, 1000*time.Hour, time.Duration(0)
	var preemption time.Duration
	callCount := 0
	reader := bootTimeReader{readBootTime: func() (time.Duration, time.Duration) {
		callCount++
		return monotonic + suspended, monotonic + preemption
	}}
	requireBootTime := func(step string, expected time.Duration, expectedCallCount int) {
		t.Helper()
		if actual := reader.getBootTime(monotonic, wall); actual != expected || callCount != expectedCallCount {
			t.Fatalf("%s: getBootTime = %v after %d calls, expected %v after %d", step, actual, callCount, expected, expectedCallCount)
		}
	}
	requireBootTime("first read", monotonic, 1)
	monotonic, wall = monotonic+time.Millisecond, wall+time.Millisecond
	requireBootTime("cached read", monotonic, 1)
	wall -= time.Hour
	requireBootTime("wall clock step", monotonic, 2)
	wall, suspended, preemption = wall+time.Minute, time.Minute, time.Second
	requireBootTime("preempted refresh", monotonic+suspended-preemption, 3)
	preemption = 0
	requireBootTime("suspend", monotonic+suspended, 4)
	monotonic, wall, suspended = monotonic+cacheLifetime, wall+cacheLifetime, time.Hour
	requireBootTime("suspend masked by a step", monotonic+suspended, 5)
}

func TestFaultsDistortOnlyTheView(t *testing.T) {
	host := New()
	host.SetFault(Fault{})
	frozen, monotonic := host.ReadClocks()
	time.Sleep(20 * time.Millisecond)
	if bootTime, laterMonotonic := host.ReadClocks(); bootTime != frozen || laterMonotonic <= monotonic {
		t.Errorf("frozen clock: boot time moved by %v, monotonic by %v", bootTime-frozen, laterMonotonic-monotonic)
	}

	start := time.Now()
	host.SetFault(Fault{Offset: -time.Hour, Rate: 1})
	if progress := getBootTime(host) + time.Hour - frozen; progress < 0 || progress > time.Since(start)+time.Millisecond {
		t.Errorf("boot time moved by %v apart from the offset", progress)
	}

	host.SetFault(Fault{Rate: MaxRate})
	before := getBootTime(host)
	time.Sleep(10 * time.Millisecond)
	if progress := getBootTime(host) - before; progress < 9*time.Second {
		t.Errorf("10 ms at rate %d moved the boot time by %v", MaxRate, progress)
	}
}

func TestValidateFault(t *testing.T) {
	for fault, expected := range map[Fault]bool{
		{}: true, {Offset: -MaxOffset, Rate: MaxRate}: true,
		{Rate: -1}: false, {Rate: math.NaN()}: false, {Rate: math.Inf(1)}: false, {Offset: math.MinInt64}: false,
	} {
		if err := fault.Validate(); (err == nil) != expected {
			t.Errorf("Validate(%+v) = %v", fault, err)
		}
	}
}

func BenchmarkReadClocks(b *testing.B) {
	host := New()
	for b.Loop() {
		host.ReadClocks()
	}
}

func BenchmarkBootTimeSystemCall(b *testing.B) {
	for b.Loop() {
		readKernelClock(unix.CLOCK_BOOTTIME)
	}
}

func TestRawTimeMatchesKernel(t *testing.T) {
	host := New()
	for range 1000 {
		before := readKernelClock(unix.CLOCK_MONOTONIC_RAW)
		_, rawTime := host.ReadClocks()
		after := readKernelClock(unix.CLOCK_MONOTONIC_RAW)
		if rawTime < before-cacheTolerance || rawTime > after+cacheTolerance {
			t.Fatalf("raw time = %v between kernel values %v and %v", rawTime, before, after)
		}
	}
}

func TestRawTimeIgnoresSlewsAndPreemptedMeasurements(t *testing.T) {
	for _, slewRate := range []float64{-0.1, 0, 0.1} {
		var trueTime, monotonic time.Duration
		callCount := 0
		reader := rawClockReader{measureOffset: func() (offset, maxError time.Duration) {
			if callCount++; callCount%3 == 0 {
				return trueTime - monotonic + time.Second, time.Second
			}
			return trueTime - monotonic, time.Microsecond
		}}
		for ; trueTime < time.Second; trueTime += 10 * time.Microsecond {
			monotonic = time.Hour + time.Duration(float64(trueTime)*(1+slewRate))
			if actual := reader.getRawTime(monotonic); (actual - trueTime).Abs() > cacheTolerance {
				t.Fatalf("getRawTime = %v at slew rate %v, expected %v", actual, slewRate, trueTime)
			}
		}
		if callCount > 2000 {
			t.Errorf("100,000 readings at slew rate %v took %d measurements, expected at most 2000", slewRate, callCount)
		}
	}
}
