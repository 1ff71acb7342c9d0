package storage_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

func newLatestFormatDriver(b *testing.B, directory string) *churnDriver {
	d := &churnDriver{
		B: b, disk: openChurnDisk(b, directory), random: rand.New(rand.NewPCG(1, 1)),
		now: time.Unix(1_800_000_000, 0), recentGrants: make([]*pb.Grant, recentGrantCount),
	}
	commitEntries(b, d.disk, newFoundingEntry(), newEntry(2, 1, encodeLogEntry(&wire.LogEntry{ClusterFormat: uint32(migration.LatestFormat)})))
	return d
}

// measurePhase commits writeCount writes of drawWrite, and reports their cost. A CPU profile has phase as a label.
func (d *churnDriver) measurePhase(phase string, writeCount, writesPerEntry int, drawWrite func() *wire.Proposal) {
	var before, after runtime.MemStats
	var applyTime time.Duration
	runtime.ReadMemStats(&before)
	startCPUTime := readCPUTime(d.B)
	pprof.Do(d.Context(), pprof.Labels("phase", phase), func(context.Context) {
		writes := make([]*wire.Proposal, writesPerEntry)
		for range writeCount / writesPerEntry {
			for position := range writes {
				writes[position] = drawWrite()
			}
			d.previous = writes[0]
			applyTime += d.commitWrites(writes)
		}
	})
	waitUntilIdle(d.B)
	runtime.ReadMemStats(&after)
	d.ReportMetric(float64(applyTime.Microseconds())/float64(writeCount), phase+"-apply-µs")
	d.ReportMetric(float64((readCPUTime(d.B)-startCPUTime).Microseconds())/float64(writeCount), phase+"-cpu-µs")
	d.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(writeCount), phase+"-allocs")
}

// BenchmarkWriteRate reports the cost of one write on a disk, with its flushes and compactions: in a load of 1M grants, in a mix of
// 12,500 writes for each simulated second, and in that mix while ended grants are deleted. The CPU time includes drawing the writes.
// Use -benchtime=1x. journal/decisions/write-path.md has results.
func BenchmarkWriteRate(b *testing.B) {
	d := newLatestFormatDriver(b, b.TempDir())
	d.measurePhase("load", 1_000_000, 1000, func() *wire.Proposal { return d.newGrant(d.drawLifetime()) })
	d.measurePhase("mix", 400_000, 250, d.drawWrite)
	d.now = d.now.Add(3 * time.Hour)
	d.measurePhase("reclaim", 300_000, 250, d.drawWrite)
}
