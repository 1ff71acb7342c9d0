package bench

import (
	"context"
	"math"
)

const (
	saturationP99 = Milliseconds(10)
	maxStepCount  = 24
	// The search ends when the lowest failing rate is within this factor of the highest passing one.
	saturationPrecision = 1.08
)

var saturationInterfaces = []Interface{InterfaceGRPC, InterfaceJSON, InterfaceSDK, InterfaceBatch}

// SaturationResult is the highest check rate of one interface with p99 under 10 ms.
type SaturationResult struct {
	Interface       Interface        `json:"interface"`
	ChecksPerSecond float64          `json:"checks_per_second"`
	Steps           []SaturationStep `json:"steps"`
	// best is the highest passing step, or the first step if none passed.
	best *Measurement
}

// SaturationStep is one point of the curve of latency against load.
type SaturationStep struct {
	OfferedRate      float64      `json:"offered_rate"`
	ChecksPerSecond  float64      `json:"checks_per_second"`
	CheckP50         Milliseconds `json:"check_p50_ms"`
	CheckP99         Milliseconds `json:"check_p99_ms"`
	FailedCheckCount uint64       `json:"failed_check_count"`
	CPUPerCheck      float64      `json:"cpu_per_check_us"`
	// LatenessP99 near CheckP99 means that the generator, not the server, was saturated.
	LatenessP99 Milliseconds `json:"generator_lateness_p99_ms"`
}

// searchSaturation doubles the rate until a step fails, then bisects. One stall
// fails a short step, so a rate counts as too high only if it fails twice.
func searchSaturation(ctx context.Context, transport Interface, rate float64, measure func(rate float64) *Measurement) SaturationResult {
	result := SaturationResult{Interface: transport}
	passingRate, failingRate, suspectRate := 0.0, math.Inf(1), 0.0
	for len(result.Steps) < maxStepCount && failingRate > passingRate*saturationPrecision && ctx.Err() == nil {
		m := measure(rate)
		result.Steps = append(result.Steps, SaturationStep{rate, m.ChecksPerSecond, m.CheckP50, m.CheckP99, m.FailedCheckCount, m.CPUPerCheck, m.Generator.Lateness.P99})
		if result.best == nil {
			result.best = m
		}
		switch {
		case m.CheckP99 < saturationP99:
			passingRate, result.ChecksPerSecond, result.best = rate, m.ChecksPerSecond, m
		case suspectRate != rate:
			suspectRate = rate
			continue
		default:
			failingRate = rate
		}
		rate = min(2*rate, (passingRate+failingRate)/2)
	}
	return result
}
