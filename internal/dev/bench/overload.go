package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// The offered rates of the two phases, as multiples of the measured capacity.
	overloadFactor = 3
	recoveryFactor = 0.5
	// overloadStepCount is the length of each phase, in saturation steps.
	overloadStepCount = 5
	// capacityP99 is exceeded only by a growing queue, so the search finds the throughput and not a limit on latency.
	capacityP99 = Milliseconds(100)

	// jsonClientFactor multiplies the clients of JSON. With maxJSONConnections each, fewer could not send their share to an idle replica.
	jsonClientFactor = 10

	floodBatchSize = 100
	// maxWriteCapacity sizes the population, in writes per second.
	maxWriteCapacity = 100_000
	// floodWriteDeadline is the target for a write across a failure.
	floodWriteDeadline = 1500 * time.Millisecond
)

// OverloadResult covers one caller that offers one replica overloadFactor times its
// capacity, and without a pause then recoveryFactor times.
type OverloadResult struct {
	// Load is the interface of the checks, or "writes".
	Load string `json:"load"`
	// Capacity is per second: the highest passing step for checks, and the rate of the initial load for writes.
	Capacity float64       `json:"capacity"`
	Peak     OverloadPhase `json:"peak"`
	Recovery OverloadPhase `json:"recovery"`
	// Caller is the flooding caller's traffic at the peak, without a flood of writes. Neighbor is that of a second caller.
	Caller   *Measurement `json:"caller"`
	Neighbor *Measurement `json:"neighbor"`
}

// floodStarter starts one phase of a flood, together with the caller's other traffic.
type floodStarter func(phase *phaseMeter, rate float64) (waitForMeasurement func() *Measurement)

// measureOverload floods with checks through each interface, and then with grants unless one interface is selected.
func measureOverload(ctx context.Context, driver *Driver, options *Options, result *Result) error {
	cluster, isCluster := driver.target.(*ClusterTarget)
	if !isCluster || cluster.options.IssueCredentials == nil {
		return fmt.Errorf("workload %s needs a second caller, and so the target %s in a dev cluster", Overload, TargetGrantd)
	}
	neighbor, closeNeighbor, err := connectNeighbor(ctx, driver, cluster)
	if err != nil {
		return fmt.Errorf("connect a second caller: %w", err)
	}
	defer closeNeighbor()
	runFlood := func(load string, capacity float64, deadline time.Duration, start floodStarter) {
		fmt.Fprintf(options.Progress, "%s at %.0f/s, then at %.0f/s\n", load, overloadFactor*capacity, recoveryFactor*capacity)
		flood := runOverloadPhases(ctx, neighbor, capacity, deadline, start)
		flood.Load, result.Measurement = load, flood.Caller
		result.Overload = append(result.Overload, flood)
	}

	for _, transport := range driver.workload.listInterfaces() {
		driver.workload.ConnectionCount = options.Workload.ConnectionCount
		if transport == InterfaceJSON {
			driver.workload.ConnectionCount *= jsonClientFactor
		}
		search, err := findSaturation(ctx, driver, options, transport, capacityP99)
		if err != nil {
			return err
		} else if search.ChecksPerSecond == 0 {
			return fmt.Errorf("the capacity of %s is unknown: no step had a p99 under %v ms", transport, capacityP99)
		}
		runFlood(string(transport), search.ChecksPerSecond, checkDeadline, func(phase *phaseMeter, rate float64) func() *Measurement {
			return driver.startLoad(ctx, phase.window, rate, phase)
		})
	}

	if driver.workload.Interface != "" {
		return neighbor.ReadBack(ctx)
	}

	// The SDK would repeat refused writes, and so hide the refusals.
	addresses, _ := cluster.listAddresses(driver.sites[0].Name)
	writer, err := connectPlainClient(ctx, addresses, cluster.tlsConfig)
	if err != nil {
		return err
	}
	site := &siteClients{Site: driver.sites[0].Site, writer: writer}
	runFlood(
		"writes",
		min(float64(result.GrantCount)/result.LoadSeconds, maxWriteCapacity),
		floodWriteDeadline,
		func(phase *phaseMeter, rate float64) func() *Measurement {
			var flood sync.WaitGroup
			random := driver.newRandom()
			flood.Go(func() { driver.sendGrantFlood(ctx, site, phase, rate, random) })
			waitForMeasurement := driver.startLoad(ctx, phase.window, neighborCheckRate, nil)
			return func() *Measurement {
				flood.Wait()
				return waitForMeasurement()
			}
		},
	)
	return errors.Join(writer.Close(), neighbor.ReadBack(ctx))
}

// runOverloadPhases schedules both phases ahead and without a warm-up, so that the recovery meets the backlog of the peak.
func runOverloadPhases(ctx context.Context, neighbor *Driver, capacity float64, deadline time.Duration, start floodStarter) OverloadResult {
	runtime.GC()
	duration := overloadStepCount * neighbor.workload.Duration
	peak := &phaseMeter{window: newWindow(neighbor.clock.getTime()+history.Time(pacerLeadTime), 0, duration), deadline: deadline}
	recovery := &phaseMeter{window: newWindow(peak.end, 0, duration), deadline: deadline}
	waitForNeighbor := neighbor.startLoad(ctx, peak.window, neighborCheckRate, nil)
	waitForPeak, waitForRecovery := start(peak, overloadFactor*capacity), start(recovery, recoveryFactor*capacity)
	result := OverloadResult{Capacity: capacity, Caller: waitForPeak(), Neighbor: waitForNeighbor()}
	waitForRecovery()
	result.Peak, result.Recovery = peak.summarizePhase(), recovery.summarizePhase()
	return result
}

// sendGrantFlood runs one pacer of batches, and returns when all have completed.
func (d *Driver) sendGrantFlood(ctx context.Context, site *siteClients, phase *phaseMeter, rate float64, random *rand.Rand) {
	var calls sync.WaitGroup
	d.clock.paceArrivals(ctx, phase.start, phase.end, rate/floodBatchSize, random, func(scheduled, now history.Time) {
		batch := make([]*plannedWrite, floodBatchSize)
		for i := range batch {
			if batch[i] = d.planGrant(d.workload.drawLifetime(random), now, random); batch[i] == nil {
				return
			}
		}
		calls.Go(func() {
			var failure string
			if unresolved, cause := d.executeWrites(ctx, site, batch); cause != nil {
				// A write that was refused at its only attempt has no effect.
				if failure = cause.Reason; failure != apierror.Overloaded {
					d.addUnresolved(unresolved)
				}
			}
			latency := time.Duration(d.clock.getTime() - scheduled)
			for _, write := range batch {
				write.finishWrite()
				phase.addCall(scheduled, latency, failure)
			}
		})
	})
	calls.Wait()
}

func (r *Result) writeOverload(w io.Writer) {
	if len(r.Overload) == 0 {
		return
	}
	fmt.Fprintln(w, "\nFLOOD\tCAPACITY/S\tOFFERED/S\tDONE/S\tIN TIME/S\tP99 MS\tOVERLOADED\tP99 MS\tUNSENT\tERRORS\tRECOVERY MS")
	for _, o := range r.Overload {
		p := &o.Peak
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%.0f\t%d\t%d\t%.0f\n", o.Load, o.Capacity, p.OfferedRate, p.Throughput, p.Goodput,
			p.Successes.P99, p.Refusals.Count, p.Refusals.P99, p.UnsentCount, p.ErrorCount, o.Recovery.LastFailure)
	}
	fmt.Fprintln(w, "\nFLOOD\tLEASE PATH\tOWN REVOKE P99 MS\tNEIGHBOR: FAILED CALLS\tCHECK P99 MS\tGRANT P99 MS\tLATENESS P99 MS")
	for _, o := range r.Overload {
		n := o.Neighbor
		fmt.Fprintf(w, "%s\t%.2f%%\t%.0f\t%d\t%.1f\t%.0f\t%.1f\n", o.Load, 100*o.Caller.LeaseShare, o.Caller.RevokeP99,
			n.FailedCheckCount+n.FailedWriteCount, n.CheckP99, n.GrantP99, o.Caller.Generator.Lateness.P99)
	}
}
