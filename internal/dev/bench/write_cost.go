package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/dev/apiclient"
)

// WriteCost is what a single write adds to the usage of an otherwise idle process, while no check is sent.
type WriteCost struct {
	WriteCount uint64 `json:"write_count"`
	// CPUPerWrite and AllocationsPerWrite are the highest of Replicas.
	CPUPerWrite          float64            `json:"cpu_per_write_us"`
	AllocationsPerWrite  float64            `json:"allocations_per_write"`
	GeneratorCPUPerWrite float64            `json:"generator_cpu_per_write_us"`
	Replicas             []ReplicaWriteCost `json:"replicas"`
}

// ReplicaWriteCost divides a replica's usage by the writes of all sites. CPUPerWrite is zero for a replica on another machine.
type ReplicaWriteCost struct {
	Name                string  `json:"name"`
	CPUPerWrite         float64 `json:"cpu_per_write_us"`
	AllocationsPerWrite float64 `json:"allocations_per_write"`
}

// WriteLoad is a load of writes alone. Rate may be zero.
type WriteLoad struct {
	Rate     float64
	Duration time.Duration
}

// WriteLoadResult has the successful writes of a WriteLoad, and the generator's CPU time.
type WriteLoadResult struct {
	WriteCount uint64
	CPUTime    time.Duration
}

// runWriteLoad returns once load.Duration has passed and all writes have completed.
func (d *Driver) runWriteLoad(ctx context.Context, load WriteLoad) (WriteLoadResult, error) {
	var writeCount atomic.Uint64
	var pacers sync.WaitGroup
	cpuTimeBefore, window := getOwnCPUTime(), newWindow(d.clock.getTime(), 0, load.Duration)
	for _, site := range d.newSiteLoads(window) {
		random := d.newRandom()
		site.omitsFirstChecks = true
		pacers.Go(func() {
			d.sendMixedWrites(ctx, site, window.start, window.end, load.Rate*site.share, random)
			for _, writes := range []*histogram{&site.meter.grants, &site.meter.retries, &mergeSeconds(site.meter.seconds).revokes} {
				latency := writes.summarizeLatency()
				writeCount.Add(latency.Count - latency.FailedCount)
			}
		})
	}
	pacers.Wait()
	err := d.clock.sleepUntil(ctx, window.end)
	return WriteLoadResult{writeCount.Load(), getOwnCPUTime() - cpuTimeBefore}, err
}

// usageKey names a counter of a replica, or of the generator if replica is empty. CPU time is in microseconds.
type usageKey struct {
	replica           string
	isAllocationCount bool
}

// usagePeriod holds the increase of each counter during one WriteLoad.
type usagePeriod struct {
	seconds    float64
	writeCount uint64
	increases  map[usageKey]float64
}

// measureWriteCost sends the workload's writes without checks, between two idle periods. It subtracts the usage of the
// quieter one, because the other can include compactions that earlier writes have caused.
func measureWriteCost(ctx context.Context, generator loadGenerator, target *ClusterTarget, options *Options) (*WriteCost, error) {
	w := &options.Workload
	fmt.Fprintf(options.Progress, "sending only writes for %s\n", w.WriteCostDuration)
	idleLoad := WriteLoad{Duration: w.WriteCostDuration / 2}
	before, beforeError := measureUsagePeriod(ctx, generator, target, idleLoad)
	busy, busyError := measureUsagePeriod(ctx, generator, target, WriteLoad{w.WriteRate, w.WriteCostDuration})
	after, afterError := measureUsagePeriod(ctx, generator, target, idleLoad)
	if err := errors.Join(beforeError, busyError, afterError); err != nil {
		return nil, fmt.Errorf("measure the cost of a write: %w", err)
	}
	computeCost := func(key usageKey) float64 {
		idleRate := min(before.increases[key]/before.seconds, after.increases[key]/after.seconds)
		return computeRatio(max(0, busy.increases[key]-idleRate*busy.seconds), float64(busy.writeCount))
	}
	cost := &WriteCost{WriteCount: busy.writeCount, GeneratorCPUPerWrite: computeCost(usageKey{})}
	for _, node := range target.options.Description.Nodes {
		replica := ReplicaWriteCost{node.Name, computeCost(usageKey{node.Name, false}), computeCost(usageKey{node.Name, true})}
		cost.Replicas = append(cost.Replicas, replica)
		cost.CPUPerWrite = max(cost.CPUPerWrite, replica.CPUPerWrite)
		cost.AllocationsPerWrite = max(cost.AllocationsPerWrite, replica.AllocationsPerWrite)
	}
	return cost, nil
}

func measureUsagePeriod(ctx context.Context, generator loadGenerator, target *ClusterTarget, load WriteLoad) (usagePeriod, error) {
	start := time.Now()
	before, beforeError := target.sampleCounters(ctx)
	result, loadError := generator.runWriteLoad(ctx, load)
	seconds := time.Since(start).Seconds()
	increases, afterError := target.sampleCounters(ctx)
	for key, value := range before {
		increases[key] -= value
	}
	increases[usageKey{}] = float64(result.CPUTime.Microseconds())
	return usagePeriod{seconds, result.WriteCount, increases}, errors.Join(beforeError, loadError, afterError)
}

var allocationCountPattern = regexp.MustCompile(`(?m)^go_memstats_mallocs_total (\S+)$`)

// sampleCounters returns the CPU time of each replica's processes, and the allocations of the one that applies writes.
func (t *ClusterTarget) sampleCounters(ctx context.Context) (map[usageKey]float64, error) {
	counters := map[usageKey]float64{}
	transport := &http.Transport{TLSClientConfig: t.tlsConfig.Clone(), DisableKeepAlives: true}
	for _, node := range t.options.Description.Nodes {
		scraper := apiclient.JSONClient{BaseURL: node.HTTPURL, HTTPClient: &http.Client{Transport: transport, Timeout: connectTimeout}}
		statusCode, body, err := scraper.Send(ctx, http.MethodGet, "/metrics", "")
		match := allocationCountPattern.FindSubmatch(body)
		if match == nil {
			return counters, errors.Join(fmt.Errorf("node %s reported no allocation count (HTTP status %d)", node.Name, statusCode), err)
		}
		if counters[usageKey{node.Name, true}], err = strconv.ParseFloat(string(match[1]), 64); err != nil {
			return counters, err
		}
		counters[usageKey{node.Name, false}] = float64(t.sampleNodeProcess(node.Name).CPUTime.Microseconds())
	}
	return counters, nil
}

func (r *Result) writeCostPerWrite(w io.Writer) {
	if cost := r.WriteCost; cost != nil {
		fmt.Fprintf(w, "one write: up to %.0f µs of CPU and %.0f allocations on a replica; %.0f µs in the generator\n",
			cost.CPUPerWrite, cost.AllocationsPerWrite, cost.GeneratorCPUPerWrite)
	}
}
