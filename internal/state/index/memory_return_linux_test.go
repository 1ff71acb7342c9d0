package index

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestSharedIndexReturnsTheMemoryOfAnExpiredBurst(t *testing.T) {
	t.Parallel()
	const grantCount, longLivedInterval = 150_000, 200
	f := &fixture{Index: newSharedIndex(t), now: startTime}
	readFileMiB := func() int64 {
		var status unix.Stat_t
		testutil.RequireNoError(t, unix.Fstat(int(f.GetSharedMemory().(*sharedmemory.Memory).GetFile().Fd()), &status))
		return status.Blocks * 512 >> 20
	}
	getQuery := func(number int) model.Query {
		return newQuery(fmt.Sprint("job:", number), "read", fmt.Sprint(strings.Repeat("directory/", 70), number))
	}
	for number := range grantCount {
		lifetime := time.Minute
		if number%longLivedInterval == 0 {
			lifetime = 24 * time.Hour
		}
		f.addGrant(model.ID{}, getQuery(number), lifetime)
	}
	peakMiB := readFileMiB()
	f.now = f.now.Add(2 * model.RetryWindow)
	for range 1000 {
		f.Reclaim(f.now, 256)
	}
	if remainingMiB := readFileMiB(); remainingMiB > peakMiB/2 {
		t.Errorf("the shared memory has %d MiB after the burst has ended, and had %d MiB at its peak", remainingMiB, peakMiB)
	}
	for number := 0; number < grantCount; number += longLivedInterval {
		testutil.RequireEqual(t, "reason for a long-lived grant", f.decideQuery(getQuery(number)).Reason, pb.Reason_ALLOWED)
	}
}

// BenchmarkDecideDuringReclaim times the checks of 200,000 live grants while 2M others expire, and while their memory is
// returned. It needs two cores. Use -benchtime=1x. journal/decisions/churn.md has results.
func BenchmarkDecideDuringReclaim(b *testing.B) {
	const grantCount, liveInterval = 2_200_000, 11
	f := &fixture{Index: newSharedIndex(b), now: startTime}
	getQuery := func(number int) model.Query {
		return newQuery(fmt.Sprint("job:", number), "read", fmt.Sprint("projects/builds/", number))
	}
	var queries []model.Query
	for number := range grantCount {
		// The live grants come in runs, so that there are pages to return.
		if number/20%liveInterval == 0 {
			f.addGrant(model.ID{}, getQuery(number), 24*time.Hour)
			queries = append(queries, getQuery(number))
		} else {
			f.addGrant(model.ID{}, getQuery(number), time.Minute)
		}
	}
	reader := openSecondMapping(b, f.Index)
	measureChecks := func(phase string, runWriter func()) {
		at, interval := f.getReadPoint()
		var isDone atomic.Bool
		go func() {
			defer isDone.Store(true)
			runWriter()
		}()
		var latencies []time.Duration
		for position := 0; !isDone.Load(); position += 7919 {
			start := time.Now()
			testutil.RequireEqual(b, "reason", reader.Decide(queries[position%len(queries)], at, interval).Reason, pb.Reason_ALLOWED)
			latencies = append(latencies, time.Since(start))
		}
		slices.Sort(latencies)
		for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.99": 0.9999} {
			b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)))]), phase+"-"+name+"-ns")
		}
		b.ReportMetric(float64(f.GetResidentArenaBytes()>>20), phase+"-MiB")
	}
	measureChecks("live", func() { time.Sleep(2 * time.Second) })
	f.now = f.now.Add(2 * time.Minute)
	measureChecks("expired", func() { time.Sleep(2 * time.Second) })
	f.now = f.now.Add(2 * model.RetryWindow)
	measureChecks("reclaim", func() {
		for range 16_000 {
			f.Reclaim(f.now, 256)
		}
	})
	measureChecks("afterwards", func() { time.Sleep(2 * time.Second) })
}
