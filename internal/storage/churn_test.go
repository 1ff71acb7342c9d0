package storage_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/daemon"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

var churnDirectory = flag.String(
	"churn-directory",
	"",
	"data directory that BenchmarkChurn creates and keeps, and that BenchmarkRestart and BenchmarkRestore open",
)

var skipsClose = flag.Bool("skip-close", false, "leave the directory as a crash would")

const (
	churnEntryInterval  = 20 * time.Millisecond
	churnWritesPerEntry = 8
	// churnGrantRate is how many of the 400 writes a second create a grant.
	churnGrantRate = 332
	churnPeriod    = 10 * time.Minute
	// The storm issues stormWritesPerEntry more grants in each entry of one minute: 201,000 in all.
	stormStart          = 3 * time.Hour
	stormLifetime       = 15 * time.Minute
	stormWritesPerEntry = 67
	recentGrantCount    = 1 << 16
)

var churnLifetimes = []struct {
	share    float64
	lifetime time.Duration
}{{0.7, 15 * time.Minute}, {0.2, time.Hour}, {0.094, 12 * time.Hour}, {0.006, 7 * 24 * time.Hour}}

// churnDriver writes to a disk in simulated time, as the only replica of a cluster would.
type churnDriver struct {
	*testing.B
	disk   *storage.Disk
	random *rand.Rand
	now    time.Time
	// recentGrants is a ring of the newest root grants, the targets of delegations and revokes.
	recentGrants []*pb.Grant
	grantCount   int
	previous     *wire.Proposal
	lastResults  []state.Result
}

func newOperationID(now time.Time, random *rand.Rand) string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], random.Uint64()>>2|1<<63)
	return id.String()
}

func (d *churnDriver) drawSubject() string {
	return fmt.Sprintf("user:%d@polaris.example", d.random.IntN(128_000))
}

func (d *churnDriver) drawLifetime() time.Duration {
	remainder := d.random.Float64()
	for _, class := range churnLifetimes {
		if remainder -= class.share; remainder < 0 {
			return class.lifetime
		}
	}
	return churnLifetimes[0].lifetime
}

func newProposal(subject string, write *pb.Write) *wire.Proposal {
	return &wire.Proposal{Caller: &wire.Caller{Subject: subject, NotAfterUnixNanos: math.MaxInt64}, Writes: []*pb.Write{write}, Format: 2}
}

func (d *churnDriver) newGrant(lifetime time.Duration) *wire.Proposal {
	return newProposal("admin", &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: newOperationID(d.now, d.random),
		Subject:     d.drawSubject(),
		Actions:     []string{"read", "write"}[:1+d.random.IntN(2)],
		Resource: fmt.Sprintf(
			"projects/%d/datasets/%d",
			d.random.IntN(1e4),
			d.random.IntN(1e3),
		),
		Ttl:             durationpb.New(lifetime),
		DelegationDepth: 1,
	}}})
}

// drawWrite returns 78% grants, 8% delegations (some of revoked or expired parents), 9% revokes and 5% retries.
func (d *churnDriver) drawWrite() *wire.Proposal {
	target := d.recentGrants[d.random.IntN(recentGrantCount)]
	switch kind := d.random.IntN(10_000); {
	case kind < 7800:
		d.previous = d.newGrant(d.drawLifetime())
		return d.previous
	case kind < 8600:
		return newProposal(target.Subject, &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
			OperationId:   newOperationID(d.now, d.random),
			ParentGrantId: target.GrantId,
			Subject:       d.drawSubject(),
			Resource:      target.Resource,
			Actions:       target.Actions,
		}}})
	case kind < 9495:
		request := &pb.RevokeRequest{OperationId: newOperationID(d.now, d.random), GrantId: target.GrantId}
		return newProposal("admin", &pb.Write{Operation: &pb.Write_Revoke{Revoke: request}})
	case kind < 9500:
		request := &pb.RevokeSubjectRequest{OperationId: newOperationID(d.now, d.random), Subject: target.Subject}
		return newProposal("admin", &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}})
	default:
		return d.previous
	}
}

// commitWrites saves and applies one entry, compacts once a second, and returns the duration of Apply.
func (d *churnDriver) commitWrites(writes []*wire.Proposal) time.Duration {
	d.now = d.now.Add(churnEntryInterval)
	nanos := d.now.UnixNano()
	record := &wire.LogEntry{Proposals: writes, Clock: &wire.ClockRecord{EarliestUnixNanos: nanos, LatestUnixNanos: nanos}}
	if d.disk.GetMachine().GetClusterFormat() >= migration.Format5 {
		record.Capacity = wire.Capacity_CAPACITY_SPARE
	}
	for range 5 {
		signature := make([]byte, 0, 64)
		for len(signature) < cap(signature) {
			signature = binary.BigEndian.AppendUint64(signature, d.random.Uint64())
		}
		observation := &wire.Observation{EarliestUnixNanos: nanos, LatestUnixNanos: nanos, Signature: signature}
		record.Clock.Evidence = append(record.Clock.Evidence, &wire.Evidence{Observation: observation})
	}
	index := d.disk.GetMachine().GetSummary().Index + 1
	entries := []*raftpb.Entry{newEntry(index, 1, encodeLogEntry(record))}
	_, err := d.disk.Save(storage.Metadata{Term: 1, Commit: index}, entries, false)
	testutil.RequireNoError(d, err)
	start := time.Now()
	applied, err := d.disk.Apply(entries)
	latency := time.Since(start)
	testutil.RequireNoError(d, err)
	d.lastResults = applied.Results
	for position, result := range applied.Results {
		if writes[position].Writes[0].GetGrant() != nil {
			testutil.RequireEqual(d, "error of a grant", result.Writes[0].Error.GetMessage(), "")
			d.recentGrants[d.grantCount%recentGrantCount] = result.Writes[0].Grant
			d.grantCount++
		}
	}
	if d.now.Nanosecond() == 0 {
		testutil.RequireNoError(d, d.disk.Compact(math.MaxUint64))
	}
	return latency
}

// loadLiveGrants issues the 3M grants that are live in the steady state, each with the remainder of its lifetime.
func (d *churnDriver) loadLiveGrants() {
	const writesPerEntry = 1000
	for _, class := range churnLifetimes {
		for range int(churnGrantRate * class.share * class.lifetime.Seconds() / writesPerEntry) {
			writes := make([]*wire.Proposal, writesPerEntry)
			for position := range writes {
				writes[position] = d.newGrant(time.Second + time.Duration(d.random.Int64N(int64(class.lifetime))))
			}
			d.commitWrites(writes)
			d.previous = writes[0]
		}
	}
}

// runPeriod returns the sorted Apply latencies of one period that starts at elapsed.
func (d *churnDriver) runPeriod(elapsed time.Duration) (latencies []time.Duration) {
	for end := elapsed + churnPeriod; elapsed < end; elapsed += churnEntryInterval {
		var writes []*wire.Proposal
		for range churnWritesPerEntry {
			writes = append(writes, d.drawWrite())
		}
		if elapsed >= stormStart && elapsed < stormStart+time.Minute {
			for range stormWritesPerEntry {
				writes = append(writes, d.newGrant(stormLifetime))
			}
		}
		latencies = append(latencies, d.commitWrites(writes))
	}
	slices.Sort(latencies)
	return latencies
}

func readUsage(b *testing.B) (usage syscall.Rusage) {
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func readCPUTime(b *testing.B) time.Duration {
	usage := readUsage(b)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// waitUntilIdle lets Pebble's compactions finish, for at most the real duration
// of a period. Otherwise simulated time outruns them, and the disk appears to leak.
func waitUntilIdle(b *testing.B) {
	const sampleInterval = 500 * time.Millisecond
	for range churnPeriod / sampleInterval {
		start := readCPUTime(b)
		if time.Sleep(sampleInterval); readCPUTime(b)-start < sampleInterval/50 {
			return
		}
	}
}

func readResidentMiB(b *testing.B) int {
	text, err := os.ReadFile("/proc/self/statm")
	testutil.RequireNoError(b, err)
	var mappedPageCount, residentPageCount int
	_, err = fmt.Sscan(string(text), &mappedPageCount, &residentPageCount)
	testutil.RequireNoError(b, err)
	return residentPageCount * os.Getpagesize() >> 20
}

// measureDirectoryMiB skips the files that a compaction deletes meanwhile.
func measureDirectoryMiB(directory string) (size int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size >> 20
}

// openChurnDisk opens directory with the runtime settings of a replica.
func openChurnDisk(b *testing.B, directory string) *storage.Disk {
	daemon.TuneRuntime(b.Context())
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{CoreCount: runtime.NumCPU()})
	testutil.RequireNoError(b, err)
	disk := openDisk(b, volume, storage.Options{})
	b.Cleanup(func() {
		if *skipsClose {
			return
		}
		testutil.RequireNoError(b, disk.Close())
		testutil.RequireNoError(b, volume.Close())
	})
	return disk
}

// BenchmarkChurn loads 3M grants, then runs b.N periods of 10 simulated minutes
// at 400 writes a second and prints a row for each. Use -benchtime=36x for six
// hours. It needs Linux. journal/measurements/churn.md has results.
func BenchmarkChurn(b *testing.B) {
	directory := *churnDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	d := &churnDriver{
		B: b, disk: openChurnDisk(b, directory), random: rand.New(rand.NewPCG(1, 1)),
		now: time.Unix(1_800_000_000, 0), recentGrants: make([]*pb.Grant, recentGrantCount),
	}
	commitEntries(b, d.disk, newFoundingEntry())
	d.loadLiveGrants()
	waitUntilIdle(b)
	fmt.Println("minute\tretained_grants\trss_mib\tdisk_mib\tcpu_s\tapply_p50_µs\tapply_p99_µs\tapply_p99.9_µs\tapply_max_µs")
	for elapsed := time.Duration(0); b.Loop(); elapsed += churnPeriod {
		startCPUTime := readCPUTime(b)
		latencies, residentMiB := d.runPeriod(elapsed), readResidentMiB(b)
		waitUntilIdle(b)
		fmt.Printf("%.0f\t%d\t%d\t%d\t%.1f", (elapsed + churnPeriod).Minutes(), d.disk.GetMachine().GetGrantCount(),
			residentMiB, measureDirectoryMiB(directory), (readCPUTime(b) - startCPUTime).Seconds())
		for _, quantile := range []float64{0.5, 0.99, 0.999, 1} {
			fmt.Printf("\t%d", latencies[int(quantile*float64(len(latencies)-1))].Microseconds())
		}
		fmt.Println()
	}
}
