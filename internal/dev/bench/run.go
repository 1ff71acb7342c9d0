package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	"polaris.example/grantd/internal/base/version"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/devcluster"
)

// Options configures Run.
type Options struct {
	Workload Workload
	// TargetName and Cores are copied to the result.
	TargetName string
	Cores      CoreLayout
	// Faults are injected during the load.
	Faults []Fault
	// SkipVerification is for a target whose answers are not meant to be right.
	SkipVerification bool
	// ClockError bounds the error of this machine's wall clock.
	ClockError time.Duration
	// StartAt, if set, delays the warm-up until that wall time, so that several load machines measure the same period.
	StartAt time.Time
	// SettleTime passes without load after the grants are loaded, so that the servers finish the work which that left.
	SettleTime time.Duration
	// WatcherCount watches are open during the measurement.
	WatcherCount int
	// ShardCount is the number of processes that generate the load. Zero derives it from the connections and Cores.
	ShardCount int
	// HistoryFile, if set, receives the history.
	HistoryFile string
	// RecordFile, if set, receives the result with its histograms, for MergeRecordFiles.
	RecordFile string
	// Progress receives the progress bar and one line per phase.
	Progress io.Writer

	// loadCoreCount is the number of CPUs of a generator that did not start the servers.
	loadCoreCount int
	// deployment is copied to the result.
	deployment *devcluster.Options
}

// Result is the report of one run. For saturation, Measurement is the best step of the fastest interface;
// for a curve, its first step; and for overload, the Caller of the last flood.
// For noisy, it is the phase with the worst p99, and its counts of failed calls cover all phases.
type Result struct {
	Workload        string    `json:"workload"`
	Target          string    `json:"target"`
	Interface       Interface `json:"interface"`
	GrantCount      int       `json:"grant_count"`
	ConnectionCount int       `json:"connection_count"`
	HostCount       int       `json:"host_count,omitempty"`
	Seed            uint64    `json:"seed"`
	ShardCount      int       `json:"shard_count"`
	// Version and Machine are those of the generator.
	Version string `json:"version"`
	Machine string `json:"machine"`
	// Deployment holds the settings of a dev cluster.
	Deployment *devcluster.Options `json:"deployment,omitempty"`
	// Cores is all zeros if nothing was pinned.
	Cores       CoreLayout `json:"cores"`
	LoadSeconds float64    `json:"load_seconds"`
	VerificationResult
	*Measurement
	Faults        []FaultRecord      `json:"faults,omitempty"`
	SkippedFaults []string           `json:"skipped_faults,omitempty"`
	Phases        []TrafficPhase     `json:"phases,omitempty"`
	WriteCost     *WriteCost         `json:"write_cost,omitempty"`
	Outage        *OutageResult      `json:"outage,omitempty"`
	Saturation    []SaturationResult `json:"saturation,omitempty"`
	Curve         []LoadStep         `json:"curve,omitempty"`
	Overload      []OverloadResult   `json:"overload,omitempty"`
	Noisy         []NoisyResult      `json:"noisy,omitempty"`
	Agents        *AgentResult       `json:"agents,omitempty"`
	Watch         *WatchResult       `json:"watch,omitempty"`
	Operations    []OperationLatency `json:"operations,omitempty"`
}

// Run loads the grants, measures the workload and verifies the history. If a fault
// or the read-back fails, it returns the result so far together with the error.
func Run(ctx context.Context, target Target, options Options) (*Result, error) {
	options.Workload.ConnectionCount = options.Workload.countConnections(target.GetSites())
	w := options.Workload
	if options.RecordFile != "" && (w.HasSaturationSearch() || slices.Contains([]string{Curve, Noisy, Operations}, w.Name)) {
		return nil, fmt.Errorf("workload %s has several loads, so it cannot be recorded for a merge", w.Name)
	}
	historyDirectory, err := os.MkdirTemp("", "grantd-histories-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(historyDirectory)
	ctx, abortRun := context.WithCancelCause(ctx)
	defer abortRun(nil)
	generator, err := newLoadGenerator(ctx, abortRun, target, &options, HistorySetup{historyDirectory, rand.Text(), options.ClockError})
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	result := &Result{
		Workload: w.Name, Target: options.TargetName, Interface: w.Interface, GrantCount: w.GrantCount, ConnectionCount: w.ConnectionCount,
		Seed: w.Seed, ShardCount: options.ShardCount, Version: version.Get(), Machine: describeMachine(), Cores: options.Cores,
		HostCount: w.HostCount, Deployment: options.deployment,
	}

	loadStart, bar := time.Now(), newProgressBar(options.Progress, w.GrantCount)
	if err := generator.LoadGrants(ctx, func(grantCount int) { _ = bar.Add(grantCount) }); err != nil {
		return nil, err
	}
	result.LoadSeconds = time.Since(loadStart).Seconds()
	fmt.Fprintf(options.Progress, "\nloaded %d grants in %.1f s\n", w.GrantCount, result.LoadSeconds)
	if err := wait.Sleep(ctx, options.SettleTime); err != nil {
		return nil, err
	}

	var tuner sync.WaitGroup
	tunerContext, stopTuner := context.WithCancel(ctx)
	tuner.Go(func() { reduceGCFrequency(tunerContext, &w, options.ShardCount) })
	err = runWithWatchers(ctx, target, &options, result, func() error { return measureWorkload(ctx, generator, &options, result) })
	if cluster, isCluster := target.(*ClusterTarget); isCluster && err == nil && w.WriteCostDuration > 0 {
		// A replica that does not respond after an overload must not prevent the verification.
		var costError error
		if result.WriteCost, costError = measureWriteCost(ctx, generator, cluster, &options); costError != nil {
			fmt.Fprintln(options.Progress, costError)
		}
	}
	stopTuner()
	tuner.Wait()
	if result.Measurement == nil || ctx.Err() != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	if !options.SkipVerification && err == nil {
		fmt.Fprintln(options.Progress, "reading every grant back")
		err = generator.ReadBack(ctx)
	}
	var verifyError error
	result.VerificationResult, verifyError = verifyRun(ctx, generator, historyDirectory, &options)
	if options.RecordFile != "" {
		// A part whose read-back failed must not count as verified.
		saved := *result
		saved.IsVerified = saved.IsVerified && err == nil
		err = errors.Join(err, saveRecord(options.RecordFile, w, &saved))
	}
	return result, errors.Join(err, verifyError)
}

func newLoadGenerator(
	ctx context.Context,
	abortRun context.CancelCauseFunc,
	target Target,
	options *Options,
	historySetup HistorySetup,
) (_ loadGenerator, err error) {
	if options.ShardCount, err = options.getShardCount(target); err != nil {
		return nil, err
	}
	if options.ShardCount > 1 {
		return startShards(ctx, abortRun, target, options, historySetup)
	}
	return newRecordingDriver(ctx, target, options.Workload, historySetup)
}

func measureWorkload(ctx context.Context, generator loadGenerator, options *Options, result *Result) error {
	switch options.Workload.Name {
	case Saturation:
		return measureSaturation(ctx, generator, options, result)
	case Curve:
		return measureCurve(ctx, generator, options, result)
	case Overload:
		return measureOverload(ctx, generator.(*Driver), options, result)
	case Noisy:
		return measureNoisy(ctx, generator.(*Driver), options, result)
	case Operations:
		return measureOperations(ctx, generator.(*Driver), options, result)
	default:
		return measureLoad(ctx, generator, options, result)
	}
}

func newProgressBar(output io.Writer, grantCount int) *progressbar.ProgressBar {
	redrawInterval := 10 * time.Second // in a log file
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		redrawInterval = 100 * time.Millisecond
	}
	return progressbar.NewOptions(
		grantCount,
		progressbar.OptionSetWriter(output),
		progressbar.OptionThrottle(redrawInterval),
		progressbar.OptionSetDescription("loading"),
		progressbar.OptionShowCount(),
		progressbar.OptionShowIts(),
		progressbar.OptionSetItsString("grants"),
	)
}

func measureLoad(ctx context.Context, generator loadGenerator, options *Options, result *Result) error {
	w := &options.Workload
	fmt.Fprintf(options.Progress, "opening %d connections\n", w.ConnectionCount)
	if err := generator.Connect(ctx, w.Interface); err != nil {
		return err
	}
	if w.hasFault(massEndingsFault) {
		if err := prepareMassEndings(ctx, generator, options, result.LoadSeconds); err != nil {
			return err
		}
	}
	runtime.GC()
	if delay := time.Until(options.StartAt); delay < 0 && !options.StartAt.IsZero() {
		fmt.Fprintf(options.Progress, "starting %s after the start time\n", -delay.Round(time.Second))
	} else if wait.Sleep(ctx, delay) != nil {
		return ctx.Err()
	}
	fmt.Fprintf(options.Progress, "sending %.0f checks/s and %.0f writes/s for %s\n", w.CheckRate, w.WriteRate, w.Duration)
	var injector errgroup.Group
	if len(options.Faults) > 0 {
		start := time.Now().Add(pacerLeadTime + w.WarmUp)
		injector.Go(func() (err error) {
			if w.Name == StormOutage {
				result.Faults, err = runOutage(ctx, options.Faults[0], start, w.getOutageSchedule())
			} else {
				result.Faults, result.SkippedFaults, err = runFaults(ctx, options.Faults, start, w.Duration)
			}
			return err
		})
	}
	result.Measurement = generator.runLoadAtRate(ctx, w.CheckRate)
	err := injector.Wait()
	attributeToFaults(result.Faults, result.Sites)
	result.Phases = summarizePhases(w.getTrafficSchedule(), result.Measurement)
	if w.Name == StormOutage {
		result.Outage = summarizeOutage(w.getOutageSchedule(), result.Sites)
	}
	return err
}
