package witness

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/model"
)

func TestKernelIntervalCoversThePendingOffset(t *testing.T) {
	for _, timex := range []unix.Timex{
		{Time: unix.Timeval{Sec: 100}, Offset: 390_000, Status: unix.STA_PLL},
		{Time: unix.Timeval{Sec: 100}, Offset: 390_000_000, Status: unix.STA_PLL | unix.STA_NANO},
	} {
		interval, err := convertTimex(unix.TIME_OK, &timex)
		if trueTime := model.Time(100_390 * time.Millisecond); err != nil || !interval.Contains(trueTime) || interval.GetWidth() > time.Second {
			t.Errorf("convertTimex(%+v) = %v, %v; expected an interval of under 1s around %v", timex, interval, err, trueTime)
		}
	}
}

func TestKernelSourceSignsOnlyWithAMeasuredErrorBound(t *testing.T) {
	type reading struct {
		second, maxError int64
		expectedError    error
	}
	for name, readings := range map[string][]reading{
		"systemd-timesyncd": {{100, 8000, errNoErrorBound}, {116, 0, errNoErrorBound}, {117, 500, errNoErrorBound}},
		"phc2sys":           {{100, 0, errNoErrorBound}, {101, 500, errNoErrorBound}, {101, 0, errNoErrorBound}},
		"chrony":            {{100, 2317, nil}, {101, 2817, nil}, {101, 2500, nil}, {102, 3000, nil}, {102, 500, nil}},
		"chrony replaced":   {{100, 2317, nil}, {100, 0, errNoErrorBound}, {105, 2500, errNoErrorBound}, {106, 2317, nil}},
		"unobserved reset":  {{100, 2317, nil}, {110, 4000, errNoErrorBound}},
		"reset with a step": {{100, 2317, nil}, {90, 500, errNoErrorBound}},
	} {
		source := &kernelSource{}
		for _, next := range readings {
			timex := &unix.Timex{Time: unix.Timeval{Sec: next.second}, Maxerror: next.maxError}
			if name == "phc2sys" {
				timex.Esterror = 16_000_000
			} else if next.expectedError != nil {
				timex.Status = unix.STA_PLL
			}
			_, err := source.observeTimex(unix.TIME_OK, timex)
			if !errors.Is(err, next.expectedError) {
				t.Errorf("%s: observeTimex(%+v) fails with %v", name, next, err)
			}
		}
	}
}

func TestKernelSourceTellsAPreciseChronyFromAStepOfSystemdTimesyncd(t *testing.T) {
	type reading struct {
		second, maxError, estimatedError int64
		expectedError                    error
	}
	for name, readings := range map[string][]reading{
		"chrony reaches 0":      {{100, 3, 1, nil}, {101, 503, 1, nil}, {102, 0, 0, nil}, {103, 500, 0, nil}, {104, 0, 0, nil}},
		"chrony starts at 0":    {{100, 0, 0, errNoErrorBound}, {101, 500, 0, errNoErrorBound}, {101, 0, 0, nil}, {101, 0, 0, nil}},
		"chrony polls for 16 s": {{115, 7500, 0, errNoErrorBound}, {116, 0, 0, nil}, {131, 7500, 0, nil}, {132, 0, 0, nil}},
		"timesyncd steps twice": {{100, 0, 0, errNoErrorBound}, {131, 15_500, 0, errNoErrorBound}, {132, 0, 0, errNoErrorBound}},
		"timesyncd takes over":  {{100, 2317, 400, nil}, {101, 0, 0, errNoErrorBound}, {102, 500, 0, errNoErrorBound}},
	} {
		source := &kernelSource{}
		for _, next := range readings {
			timex := &unix.Timex{Time: unix.Timeval{Sec: next.second}, Maxerror: next.maxError, Esterror: next.estimatedError}
			if _, err := source.observeTimex(unix.TIME_OK, timex); !errors.Is(err, next.expectedError) {
				t.Errorf("%s: observeTimex(%+v) fails with %v", name, next, err)
			}
		}
	}
}
