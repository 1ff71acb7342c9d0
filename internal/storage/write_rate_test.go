package storage_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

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

// BenchmarkJobChurn delegates 1,000 grants of 1 to 15 minutes in each simulated second, each to a subject of its own, and
// prints a row for each of b.N periods of 10 simulated minutes. Use -benchtime=18x. journal/decisions/write-path.md has results.
func BenchmarkJobChurn(b *testing.B) {
	const writesPerEntry, entryInterval, parentCount = 250, 250 * time.Millisecond, 1000
	directory := b.TempDir()
	d := newLatestFormatDriver(b, directory)
	writes := make([]*wire.Proposal, writesPerEntry)
	commitEntry := func(drawWrite func() *wire.Proposal) {
		for position := range writes {
			writes[position] = drawWrite()
		}
		d.now = d.now.Add(entryInterval - churnEntryInterval)
		d.commitWrites(writes)
	}
	for range parentCount / writesPerEntry {
		commitEntry(func() *wire.Proposal {
			parent := d.newGrant(7 * 24 * time.Hour)
			parent.Writes[0].GetGrant().Subject = "admin"
			return parent
		})
	}
	drawJob := func() *wire.Proposal {
		parent := d.recentGrants[d.random.IntN(parentCount)]
		return newProposal("admin", &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
			OperationId: newOperationID(d.now, d.random), ParentGrantId: parent.GrantId, Subject: fmt.Sprintf("job:%x", d.random.Uint64()),
			Resource: parent.Resource, Actions: parent.Actions, Ttl: durationpb.New(time.Duration(60+d.random.IntN(840)) * time.Second),
		}}})
	}
	fmt.Println("minute\tretained_grants\trss_mib\tdisk_mib\tcpu_µs_per_write")
	for elapsed := churnPeriod; b.Loop(); elapsed += churnPeriod {
		startCPUTime := readCPUTime(b)
		for range churnPeriod / entryInterval {
			commitEntry(drawJob)
		}
		waitUntilIdle(b)
		fmt.Printf("%.0f\t%d\t%d\t%d\t%d\n", elapsed.Minutes(), d.disk.GetMachine().GetGrantCount(), readResidentMiB(b),
			measureDirectoryMiB(directory), (readCPUTime(b)-startCPUTime).Microseconds()/int64(writesPerEntry*churnPeriod/entryInterval))
	}
}
