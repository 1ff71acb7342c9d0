package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText prints the result as tables. Latencies are in milliseconds.
func (r *Result) WriteText(output io.Writer) error {
	w := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s on %s through %s: %d grants (loaded in %.1f s), %d connections, %.0f s\n",
		r.Workload, r.Target, r.Interface, r.GrantCount, r.LoadSeconds, r.ConnectionCount, r.DurationSeconds)
	fmt.Fprintf(w, "%.0f checks/s (%.1f%% denied, %.2f%% contended), %.0f writes/s\n\n",
		r.ChecksPerSecond, 100*r.DeniedShare, 100*r.ContendedShare, r.WritesPerSecond)

	fmt.Fprintln(w, "SITE\tCALLS\tCOUNT\tFAILED\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
	for _, site := range r.Sites {
		writeRow := func(name string, l Latency) {
			if l.Count > 0 {
				fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n", site.Site, name, l.Count, l.FailedCount, l.P50, l.P99, l.P999, l.Max)
			}
		}
		writeRow("checks", site.Checks)
		writeRow("  uncontended", site.Uncontended)
		writeRow("  contended", site.Contended)
		writeRow("  after an acknowledgement", site.AfterAck)
		if site.NoDeadline != site.Checks {
			writeRow("checks without the deadline", site.NoDeadline)
		}
		writeRow("grants", site.Grants)
		writeRow("revokes", site.Revokes)
		writeRow("retries", site.Retries)
		writeRow("starts of moved hosts", site.HostStarts)
		writeRow("revoke of many descendants", site.CascadeRevokes)
	}
	fmt.Fprintln(w, "\nSITE\tWORST 1 S P99 MS\tLONGEST OUTAGE MS\tLEASE PATH\tCONFIRMED\tCPU µS/CHECK\tPEAK RSS MIB")
	for _, site := range r.Sites {
		fmt.Fprintf(w, "%s\t%.2f\t%.0f\t%.2f%%\t%.2f%%\t%.1f\t%.0f\n",
			site.Site, site.WorstSecondP99, site.LongestOutage, 100*site.LeaseShare, 100*site.ConfirmedShare, site.CPUPerCheck, site.PeakRSS)
	}
	if len(r.Saturation) > 0 {
		fmt.Fprintln(w, "\nINTERFACE\tCHECKS/S WITH P99 UNDER 10 MS")
	}
	for _, found := range r.Saturation {
		fmt.Fprintf(w, "%s\t%.0f\n", found.Interface, found.ChecksPerSecond)
	}
	r.writeCurve(w)
	r.writeOverload(w)
	r.writeNoisy(w)
	r.writeFaults(w)
	r.writeOutage(w)
	r.writePhases(w)
	r.writeOperations(w)

	fmt.Fprintln(w)
	for _, reason := range slices.Sorted(maps.Keys(r.FailureCounts)) {
		fmt.Fprintf(w, "failed: %d × %s\n", r.FailureCounts[reason], reason)
	}
	if agents := r.Agents; agents != nil {
		fmt.Fprintf(w, "%d agents: %.2f%% of checks local; %.0f µs of CPU per check; peak RSS %.0f MiB; forwarded by reason: %v\n",
			agents.AgentCount, 100*agents.LocalShare, agents.CPUPerCheck, agents.PeakRSS, agents.ForwardedCheckCounts)
	}
	if r.Watch != nil {
		fmt.Fprintf(w, "watch: %d watchers received %d events; %d failed\n", r.Watch.WatcherCount, r.Watch.EventCount, r.Watch.FailedCount)
	}
	r.writeCostPerWrite(w)
	lateness := r.Generator.Lateness
	fmt.Fprintf(w, "generator: lateness p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms; %.1f cores busy; %d garbage collections\n",
		lateness.P50, lateness.P99, lateness.P999, r.Generator.CoreCount, r.Generator.GCCount)
	fmt.Fprintf(w, "worst site, uncontended checks: p99 %.2f ms, p99.9 %.2f ms\n", r.UncontendedP99, r.UncontendedP999)
	fmt.Fprintf(w, "worst site: check p99 %.2f ms, revoke p99 %.1f ms; %d failed checks\n", r.CheckP99, r.RevokeP99, r.FailedCheckCount)
	if err := w.Flush(); err != nil {
		return err
	}
	return r.VerificationResult.WriteText(output)
}

func (r *Result) writeFaults(w io.Writer) {
	if len(r.Faults) > 0 {
		fmt.Fprintln(w, "\nFAULT\tNODES\tAT S\tRECOVERY S\tFAILED CHECKS\tWORST 1 S P99 MS\tLONGEST REVOKE MS")
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(w, "%s\t%s\t%.1f\t%.1f\t%d\t%.1f\t%.0f\n", fault.Name, strings.Join(fault.Nodes, ","),
			fault.StartSecond, fault.RecoveredSecond-fault.RepairSecond, fault.FailedCheckCount, fault.WorstSecondP99, fault.RevokeMax)
	}
	if slices.ContainsFunc(r.Faults, func(fault FaultRecord) bool { return fault.NeededOperator }) {
		fmt.Fprintln(w, "the cluster recovered only after the benchmark had confirmed its disks, as an operator would")
	}
	if len(r.SkippedFaults) > 0 {
		fmt.Fprintf(w, "skipped because the run ended first: %s\n", strings.Join(r.SkippedFaults, ", "))
	}
}

// WriteText prints the earliest violations and a summary line.
func (v *VerificationResult) WriteText(output io.Writer) error {
	summary := "verification: not verified"
	if v.IsVerified {
		summary = fmt.Sprintf(
			"verification: %d violations in %d checks, %d writes (%d with unknown outcome) and %d reads; %.0f MiB verified in %.1f s",
			v.ViolationCount,
			v.VerifiedCheckCount,
			v.VerifiedWriteCount,
			v.UnknownWriteCount,
			v.VerifiedReadCount,
			v.HistorySize,
			v.VerificationSeconds,
		)
	}
	_, err := fmt.Fprintln(output, strings.Join(append(slices.Clone(v.Violations), summary), "\n"))
	return err
}
