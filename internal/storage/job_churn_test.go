package storage_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

var (
	jobWriteRate  = flag.Int("job-write-rate", 1000, "writes in each simulated second of BenchmarkJobChurn, a multiple of 1,000")
	jobBaseGrants = flag.Int("job-base-grants", 0, "long-lived grants that BenchmarkJobChurn loads first")
)

const (
	jobController     = "service:ci"
	jobWritesPerEntry = 250
	jobParentCount    = 1000
)

// jobDriver is a CI controller without a role. Of its writes, 90% delegate for 1 to 15 minutes to a new subject, and 10% revoke.
type jobDriver struct {
	*churnDriver
	parents []*pb.Grant
	// recentJobIDs are the targets of revokes.
	recentJobIDs []string
}

func (d *jobDriver) commitEntry(drawWrite func() *wire.Proposal) time.Duration {
	writes := make([]*wire.Proposal, jobWritesPerEntry)
	for position := range writes {
		writes[position] = drawWrite()
	}
	d.now = d.now.Add(jobWritesPerEntry*time.Second/time.Duration(*jobWriteRate) - churnEntryInterval)
	latency := d.commitWrites(writes)
	for _, result := range d.lastResults {
		testutil.RequireEqual(d, "error of a write", result.Writes[0].Error.GetMessage(), "")
		if grant := result.Writes[0].Grant; grant.GetParentGrantId() != "" && d.random.IntN(8) == 0 {
			d.recentJobIDs = append(d.recentJobIDs[max(len(d.recentJobIDs)-*jobWriteRate, 0):], grant.GrantId)
		}
	}
	return latency
}

func (d *jobDriver) drawParent() *wire.Proposal {
	parent := d.newGrant(7 * 24 * time.Hour)
	parent.Writes[0].GetGrant().Subject, parent.Writes[0].GetGrant().DelegationDepth = jobController, 2
	return parent
}

// drawJobWrite lets a quarter of the jobs delegate onward, so that their purge has to search for descendants.
func (d *jobDriver) drawJobWrite() *wire.Proposal {
	operationID := newOperationID(d.now, d.random)
	if len(d.recentJobIDs) > 0 && d.random.IntN(10) == 0 {
		request := &pb.RevokeRequest{OperationId: operationID, GrantId: d.recentJobIDs[0]}
		d.recentJobIDs = d.recentJobIDs[1:]
		return newProposal(jobController, &pb.Write{Operation: &pb.Write_Revoke{Revoke: request}})
	}
	parent := d.parents[d.random.IntN(len(d.parents))]
	return newProposal(jobController, &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
		OperationId: operationID, ParentGrantId: parent.GrantId, Subject: fmt.Sprintf("job:%x", d.random.Uint64()>>d.random.IntN(24)),
		Resource: parent.Resource, Actions: parent.Actions, Ttl: durationpb.New(time.Duration(60+d.random.IntN(840)) * time.Second),
		DelegationDepth: uint32(d.random.IntN(4) / 3),
	}}})
}

func measureStoreMiB(b *testing.B, pattern string) (size int64) {
	directories, err := filepath.Glob(pattern)
	testutil.RequireNoError(b, err)
	for _, directory := range directories {
		size += measureDirectoryMiB(directory)
	}
	return size
}

// BenchmarkJobChurn runs a jobDriver on one disk, and prints a row for each of b.N periods of 10 simulated minutes.
// The CPU time includes drawing the writes. Use -benchtime=12x. journal/decisions/churn.md has results.
func BenchmarkJobChurn(b *testing.B) {
	directory := b.TempDir()
	d := &jobDriver{churnDriver: newLatestFormatDriver(b, directory)}
	for range jobParentCount / jobWritesPerEntry {
		d.commitEntry(d.drawParent)
	}
	d.parents = slices.Clone(d.recentGrants[:jobParentCount])
	for range *jobBaseGrants / jobWritesPerEntry {
		d.commitEntry(func() *wire.Proposal { return d.newGrant(7 * 24 * time.Hour) })
	}
	fmt.Println(
		"minute\tretained_grants\trss_mib\tarena_mib\tstate_mib\tlog_mib\tcpu_µs_per_write\tapply_µs_per_write\tapply_p99_µs\tapply_max_µs",
	)
	writeCount := *jobWriteRate * int(churnPeriod/time.Second)
	for elapsed := churnPeriod; b.Loop(); elapsed += churnPeriod {
		startCPUTime := readCPUTime(b)
		var applyTime time.Duration
		latencies := make([]time.Duration, writeCount/jobWritesPerEntry)
		for position := range latencies {
			latencies[position] = d.commitEntry(d.drawJobWrite)
			applyTime += latencies[position]
		}
		waitUntilIdle(b)
		slices.Sort(latencies)
		machine := d.disk.GetMachine()
		fmt.Printf("%.0f\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", elapsed.Minutes(), machine.GetGrantCount(), readResidentMiB(b),
			machine.GetIndex().GetResidentArenaBytes()>>20, measureStoreMiB(b, directory+"/state-*"), measureStoreMiB(b, directory+"/log-*"),
			(readCPUTime(b)-startCPUTime).Microseconds()/int64(writeCount), applyTime.Microseconds()/int64(writeCount),
			latencies[len(latencies)*99/100].Microseconds(), latencies[len(latencies)-1].Microseconds())
	}
}
