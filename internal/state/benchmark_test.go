package state

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/kv/pebblekv"
)

const (
	benchmarkSubjectCount = 128_000
	benchmarkEntryLength  = 1000
)

func newPebbleFixture(b *testing.B) *fixture {
	volume, err := pebblekv.OpenVolume(b.TempDir(), pebblekv.Options{Logger: slog.New(slog.DiscardHandler)})
	requireNoError(b, err)
	store := openStore(b, volume)
	b.Cleanup(func() {
		requireNoError(b, store.Close())
		requireNoError(b, volume.Close())
	})
	return newFixtureOnStore(b, store)
}

// loadGrants issues grants with random subjects, resources and lifetimes at
// 40,000 a second of cluster time, and returns the time spent in Apply.
func (f *fixture) loadGrants(grantCount int) (applyTime time.Duration) {
	// Like most replicas, the machine has no caller that waits for the results.
	f.reopen(Options{Incarnation: 1})
	lifetimes := []time.Duration{15 * time.Minute, time.Hour, 12 * time.Hour, 7 * 24 * time.Hour}
	for ; grantCount > 0; grantCount -= benchmarkEntryLength {
		f.now = f.now.Add(25 * time.Millisecond)
		writes := make([]*pb.Write, min(grantCount, benchmarkEntryLength))
		for number := range writes {
			lifetime := time.Minute + time.Duration(f.random.Int64N(int64(lifetimes[f.random.IntN(len(lifetimes))])))
			writes[number] = f.newGrant(fmt.Sprintf("user:%d@polaris.example", f.random.IntN(benchmarkSubjectCount)), lifetime)
			writes[number].GetGrant().Resource = fmt.Sprintf("projects/%d/datasets/%d", f.random.IntN(10_000), f.random.IntN(100))
		}
		start := time.Now()
		f.apply(f.newEntry(newCaller("admin"), writes...))
		applyTime += time.Since(start)
	}
	return applyTime
}

// BenchmarkLoad loads b.N grants and then times the operations on that state.
// Run it with -benchtime 3000000x for a full-size state.
func BenchmarkLoad(b *testing.B) {
	f := newPebbleFixture(b)
	b.ReportMetric(float64(f.loadGrants(b.N))/float64(b.N), "apply-ns/grant")
	requireNoError(b, f.store.Flush())
	b.StopTimer()

	reportLatency := func(unit string, repeatCount int, run func()) {
		start := time.Now()
		for range repeatCount {
			run()
		}
		b.ReportMetric(float64(time.Since(start).Microseconds())/float64(repeatCount), unit)
	}
	reportLatency("open-µs", 1, func() { f.reopen(Options{}) })
	reportLatency("tick-µs", 1000, func() { f.advanceTime(time.Millisecond) })

	reader := f.newReader()
	targets := []*pb.Grant{f.issueGrant("alice", time.Hour)}
	reportLatency("list-µs", 100, func() {
		request := &pb.ListGrantsRequest{Subject: fmt.Sprintf("user:%d@polaris.example", f.random.IntN(benchmarkSubjectCount))}
		response, err := reader.ListGrants(newCaller("auditor"), request)
		requireNoError(b, err)
		targets = append(targets, response.Grants...)
	})
	reportLatency("revoke-µs", len(targets), func() {
		f.expectWrite("admin", f.newRevoke(targets[0]), succeeded)
		targets = targets[1:]
	})
}
