package witness

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
)

const (
	simulatedUncertainty = time.Millisecond
	// kernelErrorMargin covers the growth of maxerror, which the kernel raises by 500 µs
	// only once a second, and the truncation of the time to microseconds.
	kernelErrorMargin = time.Millisecond
	// maxErrorGrowth is what the kernel adds to maxerror each second, in microseconds.
	maxErrorGrowth = 500
	// maxPreciseError is the highest esterror, in microseconds, of a chrony whose next bound may be below 1 µs.
	maxPreciseError = 10
	// maxPreciseUpdateInterval is in seconds. chrony's default for a reference clock is 16, and systemd-timesyncd's least is 32.
	maxPreciseUpdateInterval = 20
)

var (
	errUnsynchronized = errors.New("the kernel clock is unsynchronized: check the NTP or PTP daemon")
	errNoErrorBound   = errors.New("the time daemon resets the kernel's maxerror to 0 instead of reporting an error bound, " +
		"as systemd-timesyncd and phc2sys do: run chrony instead")
)

// timeSource returns an interval that contains true time at some instant during the call.
type timeSource func() (model.Interval, error)

func findTimeSource(name string) (timeSource, error) {
	switch name {
	case clock.SourceKernel:
		return new(kernelSource).readTime, nil
	case clock.SourceSimulated:
		return readSimulatedTime, nil
	default:
		return nil, fmt.Errorf("witness source %q is not %q or %q", name, clock.SourceKernel, clock.SourceSimulated)
	}
}

func readSimulatedTime() (model.Interval, error) {
	return newInterval(time.Now(), simulatedUncertainty), nil
}

// kernelSource signs only under a daemon that reports an error bound. It is not safe for concurrent use.
//
// systemd-timesyncd and phc2sys write maxerror = 0 whatever their error is, after which the value is always a
// multiple of maxErrorGrowth. A measured bound rarely is one, except that chrony truncates a bound below 1 µs to 0.
// isPreciseChrony tells that case from the two other daemons.
type kernelSource struct {
	// hasErrorBound is true if maxerror was measured, and cannot have been reset since.
	hasErrorBound bool
	// lastSecond and lastMaxError are the kernel's time and maxerror at the previous reading.
	lastSecond, lastMaxError int64
	// wasPrecise is the result of isPreciseChrony for the previous reading.
	wasPrecise bool
}

func (s *kernelSource) readTime() (model.Interval, error) {
	var timex unix.Timex // Modes is 0, so the call changes nothing.
	state, err := unix.Adjtimex(&timex)
	if err != nil {
		return model.Interval{}, fmt.Errorf("adjtimex: %w", err)
	}
	return s.observeTimex(state, &timex)
}

func (s *kernelSource) observeTimex(state int, timex *unix.Timex) (model.Interval, error) {
	second, _ := timex.Time.Unix()
	elapsedSeconds, maxError := second-s.lastSecond, int64(timex.Maxerror) //nolint:unconvert // It is an int32 on 32-bit platforms.
	interval, err := convertTimex(state, timex)
	mayBeReset := elapsedSeconds < 0 || maxError <= elapsedSeconds*maxErrorGrowth
	wasReset := elapsedSeconds >= 0 && elapsedSeconds <= 1 && maxError < s.lastMaxError+elapsedSeconds*maxErrorGrowth
	// systemd-timesyncd looks like a precise chrony from a step of the clock until its next poll, so an update must lie
	// between two such readings. That daemon polls less often than maxPreciseUpdateInterval.
	isPrecise := err == nil && isPreciseChrony(timex)
	isMeasured := maxError%maxErrorGrowth != 0 || isPrecise && s.wasPrecise && (wasReset || s.hasErrorBound)
	s.hasErrorBound = err == nil && (isMeasured || s.hasErrorBound && !mayBeReset)
	s.lastSecond, s.lastMaxError, s.wasPrecise = second, maxError, isPrecise
	if err == nil && !s.hasErrorBound {
		return model.Interval{}, errNoErrorBound
	}
	return interval, err
}

// isPreciseChrony reports whether timex is what chrony leaves with a precise reference clock. systemd-timesyncd
// sets STA_PLL whenever it slews, and phc2sys leaves esterror at the kernel's initial 16 s.
func isPreciseChrony(timex *unix.Timex) bool {
	return timex.Status&unix.STA_PLL == 0 && timex.Esterror <= maxPreciseError && timex.Maxerror <= maxPreciseUpdateInterval*maxErrorGrowth
}

func convertTimex(state int, timex *unix.Timex) (model.Interval, error) {
	if state == unix.TIME_ERROR || timex.Status&unix.STA_UNSYNC != 0 {
		return model.Interval{}, errUnsynchronized
	}
	unit := time.Microsecond
	if timex.Status&unix.STA_NANO != 0 {
		unit = time.Nanosecond
	}
	// Offset is the correction that the kernel has yet to slew, which maxerror need not include.
	radius := time.Duration(timex.Maxerror)*time.Microsecond + (time.Duration(timex.Offset) * unit).Abs() + kernelErrorMargin
	seconds, _ := timex.Time.Unix()
	return newInterval(time.Unix(seconds, 0).Add(time.Duration(timex.Time.Usec)*unit), radius), nil
}

func newInterval(midpoint time.Time, radius time.Duration) model.Interval {
	center := model.NewTime(midpoint)
	return model.Interval{Earliest: center.Add(-radius), Latest: center.Add(radius)}
}
