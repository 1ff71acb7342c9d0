package bench

import (
	"context"
	"fmt"
	"io"
	"runtime"
)

const (
	// The offered rates of the two phases, as multiples of the measured capacity.
	overloadFactor = 3
	recoveryFactor = 0.5
	// overloadStepCount is the length of each phase, in saturation steps.
	overloadStepCount = 3
)

// OverloadResult covers one replica at overloadFactor times its capacity, and directly afterwards at recoveryFactor times.
type OverloadResult struct {
	// Capacity is the result of the saturation search, in checks per second.
	Capacity float64      `json:"capacity"`
	Peak     *Measurement `json:"peak"`
	Recovery *Measurement `json:"recovery"`
}

func measureOverload(ctx context.Context, driver *Driver, progress io.Writer, result *Result) error {
	if err := measureSaturation(ctx, driver, progress, result); err != nil {
		return err
	}
	capacity := result.Saturation[0].ChecksPerSecond
	if capacity == 0 {
		return fmt.Errorf("the capacity is unknown: no step had a p99 under %v ms", saturationP99)
	}
	fmt.Fprintf(progress, "sending %.0f checks/s, then %.0f checks/s\n", overloadFactor*capacity, recoveryFactor*capacity)
	result.Overload = driver.runOverloadPhases(ctx, capacity)
	return nil
}

// runOverloadPhases gives neither phase a warm-up, so that both transitions are measured.
func (d *Driver) runOverloadPhases(ctx context.Context, capacity float64) *OverloadResult {
	duration := overloadStepCount * d.workload.Duration
	runtime.GC()
	peak := d.runLoadForDuration(ctx, overloadFactor*capacity, 0, duration)
	return &OverloadResult{capacity, peak, d.runLoadForDuration(ctx, recoveryFactor*capacity, 0, duration)}
}

func (r *OverloadResult) writeTable(w io.Writer) {
	fmt.Fprintln(w, "\nPHASE\tOFFERED/S\tANSWERED/S\tOF CAPACITY\tFAILED\tLEASE PATH\tWORST 1 S P99 MS\tSLOWEST REVOKE MS\tLATENESS P99 MS")
	names := []string{"overload", "recovery"}
	for i, m := range []*Measurement{r.Peak, r.Recovery} {
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.0f%%\t%d\t%.2f%%\t%.1f\t%.0f\t%.1f\n", names[i], computeRatio(float64(m.CheckCount), m.DurationSeconds), m.ChecksPerSecond,
			100*m.ChecksPerSecond/r.Capacity, m.FailedCheckCount, 100*m.LeaseShare, m.WorstSecondP99, m.RevokeMax, m.Generator.Lateness.P99)
	}
}
