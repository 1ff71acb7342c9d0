package bench

import (
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

// OverloadPhase covers the checks or writes of the flooding caller in one phase. Rates are per second.
type OverloadPhase struct {
	OfferedRate float64 `json:"offered_rate"`
	// Throughput counts the successes that arrived before the phase ended, and Goodput those of them that met their deadline.
	Throughput float64 `json:"throughput"`
	Goodput    float64 `json:"goodput"`
	// Refusals ended with OVERLOADED, from the replica or the SDK.
	Successes Latency `json:"successes"`
	Refusals  Latency `json:"refusals"`
	// UnsentCount calls exceeded the generator's bound on calls in flight, and ErrorCount failed otherwise.
	UnsentCount uint64 `json:"unsent_count"`
	ErrorCount  uint64 `json:"error_count"`
	// LastFailure is how far into the phase the last call was scheduled that failed or missed its deadline.
	LastFailure Milliseconds `json:"last_failure_ms"`
}

// phaseMeter collects an OverloadPhase.
type phaseMeter struct {
	window
	deadline time.Duration

	successes, refusals     histogram
	unsentCount, errorCount atomic.Uint64
	// Of the successes, overrunCount arrived after the window, and lateCount within it but after the deadline.
	overrunCount, lateCount atomic.Uint64
	lastFailure             atomic.Int64
}

func (m *phaseMeter) addCall(scheduled history.Time, latency time.Duration, failure string) {
	switch failure {
	case "":
		m.successes.addCall(latency, false)
		if scheduled+history.Time(latency) > m.end {
			m.overrunCount.Add(1)
		} else if latency > m.deadline {
			m.lateCount.Add(1)
		}
	case apierror.Overloaded:
		m.refusals.addCall(latency, false)
	case generatorLimit:
		m.unsentCount.Add(1)
	default:
		m.errorCount.Add(1)
	}
	if failure != "" || latency > m.deadline {
		offset := time.Duration(scheduled - m.start).Milliseconds()
		for last := m.lastFailure.Load(); offset > last && !m.lastFailure.CompareAndSwap(last, offset); {
			last = m.lastFailure.Load()
		}
	}
}

func (m *phaseMeter) summarizePhase() OverloadPhase {
	phase := OverloadPhase{
		Successes: m.successes.summarizeLatency(), Refusals: m.refusals.summarizeLatency(),
		UnsentCount: m.unsentCount.Load(), ErrorCount: m.errorCount.Load(), LastFailure: Milliseconds(m.lastFailure.Load()),
	}
	seconds, completedCount := time.Duration(m.end-m.start).Seconds(), phase.Successes.Count-m.overrunCount.Load()
	phase.OfferedRate = float64(phase.Successes.Count+phase.Refusals.Count+phase.UnsentCount+phase.ErrorCount) / seconds
	phase.Throughput, phase.Goodput = float64(completedCount)/seconds, float64(completedCount-m.lateCount.Load())/seconds
	return phase
}
