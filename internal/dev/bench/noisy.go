package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"polaris.example/grantd/internal/dev/history"
)

// maxNoisyPhaseCount bounds the phases of one run, for which the population is sized.
const maxNoisyPhaseCount = 200

// NoisyResult is what the ordinary load saw during one scenario.
type NoisyResult struct {
	Scenario        string  `json:"scenario"`
	DurationSeconds float64 `json:"duration_seconds"`
	// Outcomes counts the noisy caller's calls by the reason of their error, or as "OK".
	Outcomes         map[string]uint64 `json:"outcomes"`
	FailedCheckCount uint64            `json:"failed_check_count"`
	FailedWriteCount uint64            `json:"failed_write_count"`
	FailureCounts    map[string]uint64 `json:"failure_counts"`
	// The next values are those of the worst site in the worst phase.
	CheckP99    Milliseconds `json:"check_p99_ms"`
	GrantP99    Milliseconds `json:"grant_p99_ms"`
	RevokeP99   Milliseconds `json:"revoke_p99_ms"`
	LatenessP99 Milliseconds `json:"generator_lateness_p99_ms"`
	LeaseShare  float64      `json:"lease_share"`
	// NeighborReads are those of a third caller at the noisy caller's replica: explanations, or snapshots beside agents.
	NeighborReads Latency `json:"neighbor_reads"`
	// InitialRSS is that of the largest replica, and so shows what the scenario before has retained. RSSGrowth is relative to the start.
	InitialRSS    float64 `json:"initial_rss_mib"`
	RSSGrowth     float64 `json:"rss_growth_mib"`
	ElectionCount uint64  `json:"election_count"`
}

// measureNoisy runs the load in phases, while a second caller runs each scenario against one replica.
func measureNoisy(ctx context.Context, driver *Driver, options *Options, result *Result) error {
	cluster, isCluster := driver.target.(*ClusterTarget)
	if !isCluster || cluster.options.IssueCredentials == nil {
		return fmt.Errorf("workload %s needs a second caller, and so the target %s in a dev cluster", Noisy, TargetGrantd)
	}
	if err := driver.Connect(ctx, driver.workload.Interface); err != nil {
		return err
	}
	driver.startLoad(ctx, newWindow(driver.clock.getTime(), 0, driver.workload.WarmUp), driver.workload.CheckRate, nil)()
	for index, scenario := range noisyScenarios {
		if names := driver.workload.ScenarioNames; len(names) > 0 && !slices.Contains(names, scenario.name) {
			continue
		}
		fmt.Fprintf(options.Progress, "scenario %s\n", scenario.name)
		if err := runScenario(ctx, driver, cluster, index, result); err != nil {
			return fmt.Errorf("scenario %s: %w", scenario.name, err)
		}
	}
	result.FailedCheckCount, result.FailedWriteCount = 0, 0
	for _, row := range result.Noisy {
		result.FailedCheckCount += row.FailedCheckCount
		result.FailedWriteCount += row.FailedWriteCount
	}
	return nil
}

func runScenario(ctx context.Context, driver *Driver, cluster *ClusterTarget, scenarioIndex int, result *Result) error {
	task, taskError := newNoisyTask(ctx, cluster, scenarioIndex, driver.workload.GrantCount)
	neighborTask, err := newNoisyTask(ctx, cluster, scenarioIndex, 0)
	if err = errors.Join(taskError, err); err != nil {
		return err
	}
	neighbor, err := connectNoisyCaller(ctx, neighborTask)
	if err != nil {
		return err
	}
	scenario := noisyScenarios[scenarioIndex]
	err = task.prepareScenario(ctx, cluster, driver.population)
	if scenario.runOnce != nil && err == nil {
		err = measureScenario(ctx, driver, task, neighbor, scenario.getSetupName(), result)
	}
	task.IsFlood = true
	if scenario.runFlood != nil && err == nil {
		err = measureScenario(ctx, driver, task, neighbor, scenario.name, result)
	}
	return errors.Join(err, neighbor.grpcClient.Close())
}

// measureScenario measures one phase beside a flood, or as many as a finite task takes.
func measureScenario(ctx context.Context, driver *Driver, task noisyTask, neighbor *noisyCaller, name string, result *Result) error {
	row := NoisyResult{Scenario: name, FailureCounts: map[string]uint64{}, LeaseShare: 1}
	admin := driver.target.(*ClusterTarget).statusClients[0]
	before, err := admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	initialRSS := map[string]float64{}
	for _, sample := range driver.target.SampleServers(ctx) {
		initialRSS[sample.Site] = max(initialRSS[sample.Site], computeRatio(sample.ResidentBytes, mebibyte))
		row.InitialRSS = max(row.InitialRSS, initialRSS[sample.Site])
	}
	runContext, stopRun := context.WithCancel(ctx)
	runErrors, start := make(chan error, 1), time.Now()
	go func() {
		var err error
		row.Outcomes, err = task.runProcess(runContext)
		row.DurationSeconds = time.Since(start).Seconds()
		runErrors <- err
	}()
	read := noisyScenarios[task.ScenarioIndex].readAsNeighbor
	if read == nil {
		read = (*noisyCaller).explainOwnCheck
	}
	isMeasured, neighborReads := make(chan struct{}), make(chan Latency)
	go func() { neighborReads <- neighbor.repeatReads(ctx, read, isMeasured) }()
	for isRunning := true; isRunning; isRunning = !task.IsFlood && len(runErrors) == 0 {
		phase := newWindow(driver.clock.getTime()+history.Time(pacerLeadTime), 0, driver.workload.Duration)
		measured := driver.startLoad(ctx, phase, driver.workload.CheckRate, nil)()
		row.addPhase(measured, initialRSS)
		if result.Measurement == nil || measured.CheckP99 > result.CheckP99 {
			result.Measurement = measured
		}
	}
	close(isMeasured)
	row.NeighborReads = <-neighborReads
	stopRun()
	runError := <-runErrors
	after, err := admin.GetStatus(ctx)
	row.ElectionCount = max(after.GetTerm(), before.GetTerm()) - before.GetTerm()
	result.Noisy = append(result.Noisy, row)
	return errors.Join(runError, err)
}

func (r *NoisyResult) addPhase(phase *Measurement, initialRSS map[string]float64) {
	r.FailedCheckCount += phase.FailedCheckCount
	r.FailedWriteCount += phase.FailedWriteCount
	for reason, count := range phase.FailureCounts {
		r.FailureCounts[reason] += count
	}
	r.CheckP99, r.GrantP99, r.RevokeP99 = max(r.CheckP99, phase.CheckP99), max(r.GrantP99, phase.GrantP99), max(r.RevokeP99, phase.RevokeP99)
	r.LatenessP99 = max(r.LatenessP99, phase.Generator.Lateness.P99)
	for _, site := range phase.Sites {
		r.LeaseShare = min(r.LeaseShare, site.LeaseShare)
		for _, second := range site.Series {
			r.RSSGrowth = max(r.RSSGrowth, second.RSS-initialRSS[site.Site])
		}
	}
}

func (r *Result) writeNoisy(w io.Writer) {
	if len(r.Noisy) > 0 {
		fmt.Fprintln(w, "\nSCENARIO\tSECONDS\tFAILED CHECKS\tWRITES\tCHECK P99 MS\tGRANT\tREVOKE\tREAD\tLATENESS\t"+
			"LEASE PATH\tELECTIONS\tRSS MIB\tGROWTH\tNOISY CALLS")
	}
	for _, n := range r.Noisy {
		fmt.Fprintf(w, "%s\t%.1f\t%d\t%d\t%.1f\t%.0f\t%.0f\t%.1f\t%.1f\t%.2f%%\t%d\t%.0f\t%.0f\t%s\n", n.Scenario, n.DurationSeconds,
			n.FailedCheckCount, n.FailedWriteCount, n.CheckP99, n.GrantP99, n.RevokeP99, n.NeighborReads.P99, n.LatenessP99,
			100*n.LeaseShare, n.ElectionCount, n.InitialRSS, n.RSSGrowth, strings.TrimPrefix(fmt.Sprint(n.Outcomes), "map"))
	}
}
