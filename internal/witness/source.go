package witness

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/clock"
)

// The values of Options.Source.
const (
	// SourceKernel is the kernel's disciplined clock and its error bound.
	SourceKernel = "kernel"
	// SourceSimulated takes the wall clock for true time. It is for clusters on one machine.
	SourceSimulated = "simulated"
)

const (
	simulatedUncertainty = time.Millisecond
	// kernelErrorMargin covers the growth of maxerror, which the kernel raises by 500 µs
	// only once a second, and the truncation of the time to microseconds.
	kernelErrorMargin = time.Millisecond
)

var errUnsynchronized = errors.New("the kernel clock is unsynchronized: check the NTP or PTP daemon")

// timeSource returns an interval that contains true time at some instant during the call.
type timeSource func() (clock.Interval, error)

func findTimeSource(name string) (timeSource, error) {
	switch name {
	case SourceKernel:
		return readKernelTime, nil
	case SourceSimulated:
		return readSimulatedTime, nil
	default:
		return nil, fmt.Errorf("witness source %q is not %q or %q", name, SourceKernel, SourceSimulated)
	}
}

func readSimulatedTime() (clock.Interval, error) {
	return newInterval(time.Now(), simulatedUncertainty), nil
}

func readKernelTime() (clock.Interval, error) {
	var timex unix.Timex // Modes is 0, so the call changes nothing.
	state, err := unix.Adjtimex(&timex)
	if err != nil {
		return clock.Interval{}, fmt.Errorf("adjtimex: %w", err)
	}
	return convertTimex(state, &timex)
}

func convertTimex(state int, timex *unix.Timex) (clock.Interval, error) {
	if state == unix.TIME_ERROR || timex.Status&unix.STA_UNSYNC != 0 {
		return clock.Interval{}, errUnsynchronized
	}
	fraction := time.Duration(timex.Time.Usec)
	if timex.Status&unix.STA_NANO == 0 {
		fraction *= time.Microsecond
	}
	seconds, _ := timex.Time.Unix()
	return newInterval(time.Unix(seconds, 0).Add(fraction), time.Duration(timex.Maxerror)*time.Microsecond+kernelErrorMargin), nil
}

func newInterval(midpoint time.Time, radius time.Duration) clock.Interval {
	center := clock.FromTime(midpoint)
	return clock.Interval{Earliest: center.Add(-radius), Latest: center.Add(radius)}
}
