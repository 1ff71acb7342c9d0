package bench

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"polaris.example/grantd/internal/dev/history"
)

// statusTimeout keeps a paused server from delaying the samples of the others by more than a part of a second.
const statusTimeout = 500 * time.Millisecond

// siteUsage is what the servers of one site consumed during the measured window. A partRecord saves its fields.
type siteUsage struct {
	CPUTime                           time.Duration
	LeaseCheckCount, QuorumCheckCount uint64
	ConfirmedCheckCount               uint64
	PeakResidentBytes                 uint64
	// ResidentBytes holds the largest server's RSS at the end of each second.
	ResidentBytes []uint64
}

type usage struct {
	sites            map[string]*siteUsage
	generatorCPUTime time.Duration
	generatorGCCount uint32
	elapsed          time.Duration
	stealShare       float64
}

// sampleUsage samples the servers once a second until the window or ctx ends.
func (d *Driver) sampleUsage(ctx context.Context, w window) usage {
	result := usage{sites: map[string]*siteUsage{}}
	for _, site := range d.sites {
		result.sites[site.Name] = &siteUsage{ResidentBytes: make([]uint64, w.getSecondCount())}
	}
	var memoryBefore, memoryAfter runtime.MemStats
	runtime.ReadMemStats(&memoryBefore)
	stolenBefore, demandedBefore := sampleStealTime()
	var generatorStart time.Duration
	previous := map[string]*ServerSample{}
	for second := range w.getSecondCount() + 1 {
		due := min(w.start+history.Time(second)*history.Time(time.Second), w.end)
		if d.clock.sleepUntil(ctx, due) != nil {
			break
		}
		generatorCPUTime := getOwnCPUTime()
		if second == 0 {
			generatorStart = generatorCPUTime
		}
		result.generatorCPUTime = generatorCPUTime - generatorStart
		for _, sample := range d.target.SampleServers(ctx) {
			site, last := result.sites[sample.Site], previous[sample.Name]
			if site == nil {
				continue // no client of this generator is at the server's site
			}
			if last == nil {
				previous[sample.Name] = &sample
				continue
			}
			site.CPUTime += advanceCounter(&last.CPUTime, sample.CPUTime)
			site.LeaseCheckCount += advanceCounter(&last.LeaseCheckCount, sample.LeaseCheckCount)
			site.ConfirmedCheckCount += advanceCounter(&last.ConfirmedCheckCount, sample.ConfirmedCheckCount)
			site.QuorumCheckCount += advanceCounter(&last.QuorumCheckCount, sample.QuorumCheckCount)
			site.PeakResidentBytes = max(site.PeakResidentBytes, sample.PeakResidentBytes)
			site.ResidentBytes[second-1] = max(site.ResidentBytes[second-1], sample.ResidentBytes)
		}
	}
	runtime.ReadMemStats(&memoryAfter)
	result.generatorGCCount = memoryAfter.NumGC - memoryBefore.NumGC
	result.elapsed = time.Duration(min(d.clock.getTime(), w.end) - w.start)
	stolen, demanded := sampleStealTime()
	result.stealShare = computeRatio(stolen-stolenBefore, demanded-demandedBefore)
	return result
}

// sampleStealTime returns this machine's stolen and its stolen or busy CPU seconds, or zeros if they are unknown.
func sampleStealTime() (stolen, demanded float64) {
	files, _ := procfs.NewDefaultFS()
	stat, _ := files.Stat()
	cpu := stat.CPUTotal
	return cpu.Steal, cpu.Steal + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
}

// describeMachine returns the number and the model of this machine's CPUs.
func describeMachine() string {
	files, _ := procfs.NewDefaultFS()
	if cpus, _ := files.CPUInfo(); len(cpus) > 0 {
		return fmt.Sprintf("%d × %s", len(cpus), cpus[0].ModelName)
	}
	return "unknown"
}

// advanceCounter returns the increase since *last. Zero means not sampled, and a decrease means a restart.
func advanceCounter[T time.Duration | uint64](last *T, current T) T {
	if current == 0 {
		return 0
	}
	increase := current
	if current >= *last {
		increase = current - *last
	}
	*last = current
	return increase
}
