package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/cpu"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/loadwindow"
	"polaris.example/grantd/internal/dev/history"
)

const (
	loadBatchSize      = 1000
	loadConcurrency    = 12
	connectConcurrency = 128
	// maxPacerRate is the check rate that one thread can draw and hand to a client.
	maxPacerRate = 150_000
	// A pacer writes to the socket itself, unless a busy client coalesces its checks. One
	// thread keeps up with maxPacerWriteRate, and a client coalesces above minCoalescedRate.
	maxPacerWriteRate = 6000
	minCoalescedRate  = 100
	// extraPacersPerSite allows for the pacer of the writes, and for those of further groups of hosts.
	extraPacersPerSite = 2
	// pacerLeadTime lets every pacer start before its first arrival.
	pacerLeadTime = 50 * time.Millisecond

	// Calls outside the measured load are retried this often, this far apart.
	maxAttemptCount = 30
	retryDelay      = 200 * time.Millisecond
)

// Driver runs one workload against a target and records every call. Call
// LoadGrants, RunLoad, ReadBack and Close in this order, then verify the history.
// The caller may inject faults while RunLoad runs, and must end them before ReadBack.
type Driver struct {
	target   Target
	workload Workload
	history  *history.History
	// finishRecording completes the file of the history, if it has one.
	finishRecording func() error
	clock           runClock
	population      *population
	sites           []*siteClients
	// lastPreloadedNumber is that of the last grant that was written before the load.
	lastPreloadedNumber grantNumber
	// ownsProcess is true if the Driver may change the settings of the Go runtime.
	ownsProcess bool
	// shardCount is the number of Drivers that share the load.
	shardCount int
	// streamCount numbers the random streams, each of which is derived from the seed.
	streamCount uint64

	recentWrites    [128]atomic.Pointer[pb.Write]
	unresolvedMutex sync.Mutex
	unresolved      []*plannedWrite
}

type siteClients struct {
	Site
	share    float64
	writer   Writer
	checkers []Checker
	// movedHosts are the further checkers that connect during a load.
	movedHosts []Checker
}

// siteLoad is a site during one load.
type siteLoad struct {
	*siteClients
	meter  *siteMeter
	others []*siteLoad
	// omitsFirstChecks suppresses the checks that follow the acknowledgements of grants.
	omitsFirstChecks bool
}

// NewDriver connects one writer per site.
func NewDriver(ctx context.Context, target Target, workload Workload, record *history.History) (*Driver, error) {
	if err := errors.Join(workload.Validate(), workload.validateSites(target.GetSites())); err != nil {
		return nil, err
	}
	d := &Driver{target: target, workload: workload, history: record, clock: runClock{time.Now()}, shardCount: 1}
	d.finishRecording = func() error { return nil }
	d.population = newPopulation(&workload, fmt.Sprintf("run-%08x", rand.Uint32()), target.GetCaller())
	for _, site := range target.GetSites() {
		writer, err := target.NewWriter(ctx, site.Name)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("connect a writer at site %q: %w", site.Name, err), d.Close())
		}
		d.sites = append(d.sites, &siteClients{Site: site, share: workload.getTrafficShare(site, target.GetSites()), writer: writer})
	}
	return d, nil
}

// GetTime returns the time on the history's clock, for callers that record calls of their own.
func (d *Driver) GetTime() history.Time { return d.clock.getTime() }

// Close closes all clients.
func (d *Driver) Close() error {
	err := d.closeCheckers()
	for _, site := range d.sites {
		err = errors.Join(err, site.writer.Close())
	}
	return errors.Join(err, d.finishRecording())
}

func (d *Driver) newRandom() *rand.Rand {
	d.streamCount++
	source := &struct {
		rand.PCG
		// The padding keeps the states of two pacers out of one cache line.
		_ cpu.CacheLinePad
	}{}
	source.Seed(d.workload.Seed, d.streamCount)
	return rand.New(source)
}

// LoadGrants writes the initial grants in batches. onProgress, if not nil, is called concurrently with the size of each.
func (d *Driver) LoadGrants(ctx context.Context, onProgress func(grantCount int)) error {
	if err := d.loadPolicy(ctx); err != nil {
		return err
	}
	if err := d.loadTeams(ctx); err != nil {
		return err
	}
	random := d.newRandom()
	return d.loadPlannedGrants(ctx, d.workload.GrantCount, onProgress, func(now history.Time) *plannedWrite {
		return d.planGrant(d.workload.drawRemainingLifetime(random), now, random)
	})
}

// loadPlannedGrants writes grantCount results of plan in batches.
func (d *Driver) loadPlannedGrants(
	ctx context.Context, grantCount int, onProgress func(grantCount int), plan func(now history.Time) *plannedWrite,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	sendWindow := loadwindow.New(max(1, d.workload.LoadBatchCount/d.shardCount) * loadBatchSize)
	for batchNumber, remaining := 0, grantCount; remaining > 0 && groupContext.Err() == nil; batchNumber++ {
		// The first batches are small, so that a small population also has parents to delegate from.
		batch := make([]*plannedWrite, min(remaining, loadBatchSize, familySize+batchNumber*batchNumber))
		now := d.clock.getTime()
		for i := range batch {
			batch[i] = plan(now)
		}
		remaining -= len(batch)
		// A small batch counts as a full one, or all of them would be planned before any parent exists.
		endBatch := sendWindow.StartBatch(loadBatchSize)
		group.Go(func() error {
			defer endBatch()
			err := d.executeUntilResolved(groupContext, d.sites[batchNumber%len(d.sites)], batch)
			for _, write := range batch {
				write.finishWrite()
			}
			if err == nil && onProgress != nil {
				onProgress(len(batch))
			}
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("load grants: %w", err)
	}
	d.lastPreloadedNumber = d.population.getLastNumber()
	return nil
}

// Connect replaces the checkers by ones that use transport. RunLoad calls it if the caller has not.
func (d *Driver) Connect(ctx context.Context, transport Interface) error {
	if err := d.closeCheckers(); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(connectConcurrency)
	for _, site := range d.sites {
		site.checkers = make([]Checker, d.workload.countHosts(site.Site, d.target.GetSites()))
		for i := range site.checkers {
			group.Go(func() error {
				checker, err := d.target.NewChecker(ctx, site.Name, transport)
				if err != nil {
					return fmt.Errorf("connect a checker at site %q: %w", site.Name, err)
				}
				site.checkers[i] = checker
				return nil
			})
		}
	}
	return group.Wait()
}

func (d *Driver) closeCheckers() error {
	var group errgroup.Group
	group.SetLimit(connectConcurrency)
	for _, site := range d.sites {
		for _, checker := range slices.Concat(site.checkers, site.movedHosts) {
			if checker != nil {
				group.Go(checker.Close)
			}
		}
		site.checkers, site.movedHosts = nil, nil
	}
	return group.Wait()
}

// RunLoad sends the workload's traffic for its warm-up and duration, or until ctx ends.
func (d *Driver) RunLoad(ctx context.Context) (*Measurement, error) {
	if d.sites[0].checkers == nil {
		if err := d.Connect(ctx, d.workload.Interface); err != nil {
			return nil, err
		}
	}
	return d.runLoadAtRate(ctx, d.workload.CheckRate), nil
}

func (d *Driver) runLoadAtRate(ctx context.Context, checkRate float64) *Measurement {
	window := newWindow(d.clock.getTime()+history.Time(pacerLeadTime), d.workload.WarmUp, d.workload.Duration)
	return d.startLoad(ctx, window, checkRate, nil)()
}

// startLoad starts the traffic of window. Its checks also go to phase, unless that is nil.
func (d *Driver) startLoad(ctx context.Context, window window, checkRate float64, phase *phaseMeter) (waitForEnd func() *Measurement) {
	waitForRecord := d.startRecordedLoad(ctx, window, checkRate, phase)
	return func() *Measurement { return waitForRecord().summarizeLoad() }
}

func (d *Driver) startRecordedLoad(ctx context.Context, window window, checkRate float64, phase *phaseMeter) func() *loadRecord {
	w, load := &d.workload, &loadRecord{window: window}
	var pacers sync.WaitGroup
	d.reserveProcessors(checkRate)
	for _, site := range d.newSiteLoads(window) {
		load.meters, site.meter.phase = append(load.meters, site.meter), phase
		d.startTraffic(ctx, &pacers, site, checkRate)
		if d.population.cascadeParent != 0 && site.siteClients == d.sites[0] {
			d.startCascadeRevoke(ctx, &pacers, site)
		}
		stormWrites := d.startStorm(ctx, &pacers, site)
		if w.Name == StormOutage {
			d.startOutageLoad(ctx, &pacers, site, stormWrites)
		}
	}
	pacers.Go(func() { load.usage = d.sampleUsage(ctx, window) })
	return func() *loadRecord {
		pacers.Wait()
		return load
	}
}

func (d *Driver) newSiteLoads(window window) (loads []*siteLoad) {
	for _, site := range d.sites {
		loads = append(loads, &siteLoad{siteClients: site, meter: newSiteMeter(site.Name, window)})
	}
	for i, load := range loads {
		load.others = slices.Concat(loads[:i], loads[i+1:])
	}
	return loads
}

// reserveProcessors raises GOMAXPROCS to the process's cores plus its pacers. A pacer keeps its processor during most
// of its short sleeps, and Go polls the network promptly only while a processor is idle (journal/decisions/load-generator.md).
func (d *Driver) reserveProcessors(checkRate float64) {
	if !d.ownsProcess {
		return
	}
	count, peakRate := max(1, runtime.NumCPU()/d.shardCount), checkRate*max(1, d.workload.PeakCheckFactor)+d.workload.BurstRate
	for _, site := range d.sites {
		count += int(countPacers(peakRate*site.share, len(site.checkers))) + extraPacersPerSite
	}
	if count > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(count)
	}
}

func countPacers(checkRate float64, checkerCount int) float64 {
	writeRate := min(checkRate, float64(minCoalescedRate*checkerCount))
	return math.Ceil(max(checkRate/maxPacerRate, writeRate/maxPacerWriteRate))
}
