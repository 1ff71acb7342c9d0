package bench

import (
	"fmt"
	"io"
	"math"
)

// TrafficPhase covers one span of a trafficSchedule, so phases can overlap. Each latency is that of the worst site.
type TrafficPhase struct {
	OutagePhase
	CheckP99  Milliseconds `json:"check_p99_ms"`
	RevokeP99 Milliseconds `json:"revoke_p99_ms"`
}

// summarizePhases returns nil for a schedule without a peak.
func summarizePhases(schedule trafficSchedule, m *Measurement) (phases []TrafficPhase) {
	for _, next := range []struct {
		name string
		span timeSpan
	}{
		{"before the peak", timeSpan{0, schedule.checkPeak.start}}, {"check peak", schedule.checkPeak}, {"write peak", schedule.writePeak},
		{"traffic moved", schedule.relocation}, {"mass expiries", schedule.expiries},
	} {
		if next.span != (timeSpan{}) {
			phases = append(phases, summarizeSpan(next.name, next.span, m))
		}
	}
	return phases
}

func summarizeSpan(name string, span timeSpan, m *Measurement) (phase TrafficPhase) {
	phase.Name, phase.StartSecond, phase.EndSecond = name, int(span.start.Seconds()), int(math.Ceil(span.end.Seconds()))
	for i, meter := range m.meters {
		phase.addSeries(m.Sites[i].Series)
		total := mergeSeconds(meter.seconds[phase.StartSecond:phase.EndSecond])
		phase.CheckP99 = max(phase.CheckP99, total.checks.summarizeLatency().P99)
		phase.RevokeP99 = max(phase.RevokeP99, total.revokes.summarizeLatency().P99)
	}
	return phase
}

func (r *Result) writePhases(w io.Writer) {
	if len(r.Phases) > 0 {
		fmt.Fprintln(w, "\nPHASE\tSECONDS\tCHECKS\tFAILED\tCHECK P99 MS\tREVOKE P99 MS\tLONGEST REVOKE MS")
	}
	for _, p := range r.Phases {
		fmt.Fprintf(w, "%s\t%d-%d\t%d\t%d\t%.2f\t%.0f\t%.0f\n",
			p.Name, p.StartSecond, p.EndSecond, p.CheckCount, p.FailedCheckCount, p.CheckP99, p.RevokeP99, p.RevokeMax)
	}
}
