package state_test

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	benchmarkSubjectCount = 128_000
	benchmarkEntryLength  = 1000
	// largeSubject holds one grant in 16.
	largeSubject = "service:large"
)

// loadGrants issues grants with random subjects, resources and lifetimes at
// 40,000 a second of cluster time, and returns the time spent in Apply.
func loadGrants(f *statetest.Fixture, grantCount int) (applyTime time.Duration) {
	// Like most replicas, the machine has no caller that waits for the results.
	f.ReopenMachine(state.Options{Incarnation: 1})
	lifetimes := []time.Duration{15 * time.Minute, time.Hour, 12 * time.Hour, 7 * 24 * time.Hour}
	for ; grantCount > 0; grantCount -= benchmarkEntryLength {
		f.Now = f.Now.Add(25 * time.Millisecond)
		writes := make([]*pb.Write, min(grantCount, benchmarkEntryLength))
		for number := range writes {
			lifetime := time.Minute + time.Duration(f.Random.Int64N(int64(lifetimes[f.Random.IntN(len(lifetimes))])))
			writes[number] = f.NewGrant(fmt.Sprintf("user:%d@polaris.example", f.Random.IntN(benchmarkSubjectCount)), lifetime)
			if number%16 == 0 {
				writes[number].GetGrant().Subject = largeSubject
			}
			writes[number].GetGrant().Resource = fmt.Sprintf("projects/%d/datasets/%d", f.Random.IntN(10_000), f.Random.IntN(100))
		}
		start := time.Now()
		f.ApplyEntry(f.NewEntry(statetest.NewCaller("admin"), writes...))
		applyTime += time.Since(start)
	}
	return applyTime
}

// BenchmarkLoad loads b.N grants and then times the operations on that state.
// Run it with -benchtime 3000000x for a full-size state.
func BenchmarkLoad(b *testing.B) {
	f := statetest.NewPebbleFixture(b)
	b.ReportMetric(float64(loadGrants(f, b.N))/float64(b.N), "apply-ns/grant")
	testutil.RequireNoError(b, f.Store.Flush())
	b.StopTimer()
	var image bytes.Buffer
	testutil.RequireNoError(b, f.Store.Export(&image, nil))
	b.ReportMetric(float64(image.Len())/(1<<20), "image-MiB")

	reportLatency := func(unit string, repeatCount int, run func()) {
		start := time.Now()
		for range repeatCount {
			run()
		}
		b.ReportMetric(float64(time.Since(start).Microseconds())/float64(repeatCount), unit)
	}
	reportLatency("open-µs", 1, func() { f.ReopenMachine(state.Options{}) })
	reportLatency("tick-µs", 1000, func() { f.AdvanceTime(time.Millisecond) })

	reader := f.NewReader()
	targets := []*pb.Grant{f.IssueGrant("alice", time.Hour)}
	reportLatency("list-µs", 100, func() {
		request := &pb.ListGrantsRequest{Subject: fmt.Sprintf("user:%d@polaris.example", f.Random.IntN(benchmarkSubjectCount))}
		response, err := reader.ListGrants(statetest.NewCaller("auditor"), request)
		testutil.RequireNoError(b, err)
		targets = append(targets, response.Grants...)
	})
	reportLatency("list-large-µs", 3, func() {
		for request := (&pb.ListGrantsRequest{Subject: largeSubject, PageSize: queries.MaxPageSize}); ; {
			response, err := reader.ListGrants(statetest.NewCaller("auditor"), request)
			testutil.RequireNoError(b, err)
			request.PageToken = response.GetNextPageToken()
			if request.PageToken == "" {
				return
			}
		}
	})
	reportLatency("list-subjects-µs", 300, func() {
		request := &pb.ListSubjectsRequest{
			Action:   "read",
			Resource: fmt.Sprintf("projects/%d/datasets/%d", f.Random.IntN(10_000), f.Random.IntN(100)),
		}
		statetest.RequireReason(b, statetest.GetError(reader.ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())),
			statetest.Succeeded)
	})
	reportLatency("list-resources-µs", 300, func() {
		request := &pb.ListResourcesRequest{Action: "read", Subject: fmt.Sprintf("user:%d@polaris.example", f.Random.IntN(benchmarkSubjectCount))}
		statetest.RequireReason(b, statetest.GetError(reader.ListResources(statetest.NewCaller("auditor"), request, f.GetInterval())),
			statetest.Succeeded)
	})
	reportLatency("revoke-µs", len(targets), func() {
		f.ExpectWrite("admin", f.NewRevoke(targets[0]), statetest.Succeeded)
		targets = targets[1:]
	})
}

// BenchmarkSingleWrites applies 400 grants a second of cluster time, each in an entry of its own.
func BenchmarkSingleWrites(b *testing.B) {
	f := statetest.NewPebbleFixture(b)
	for b.Loop() {
		f.Now = f.Now.Add(2500 * time.Microsecond)
		f.ApplyWithEvidence("admin", f.NewGrant(fmt.Sprintf("user:%d@polaris.example", f.Random.IntN(benchmarkSubjectCount)), time.Hour))
	}
	status, _ := f.ExportAudit(0)
	b.ReportMetric(float64(status.RetainedBytes)/float64(status.LastSequence-status.FirstSequence+1), "audit-B/record")
}

// BenchmarkPurge delegates 100,000 grants, revokes their parent and purges them, four times.
func BenchmarkPurge(b *testing.B) {
	const roundCount, batchCount, batchSize = 4, 100, 1000
	f := statetest.NewPebbleFixture(b)
	for round := range roundCount {
		parent := f.IssueGrant("alice", statetest.LastingTTL)
		start := time.Now()
		for range batchCount {
			f.RepeatWrite("alice", batchSize, func() *pb.Write { return f.NewDelegation(parent, fmt.Sprintf("%0400d", f.Random.Uint64())) })
		}
		delegationTime := time.Since(start) / (batchCount * batchSize)
		f.ExpectWrite("admin", f.NewRevoke(parent), statetest.Succeeded)
		f.StartPurge()
		entryCount, start := 0, time.Now()
		for ; f.IsPurging(); entryCount++ {
			f.AdvanceTime(100 * time.Millisecond)
		}
		entryTime := time.Since(start) / time.Duration(entryCount)
		debug.FreeOSMemory()
		process, err := procfs.Self()
		testutil.RequireNoError(b, err)
		status, err := process.NewStatus()
		testutil.RequireNoError(b, err)
		b.Logf("round %d: %s a delegation; purged in %d entries of %s; %d grants remain; RSS %d MiB",
			round, delegationTime, entryCount, entryTime, f.Machine.GetGrantCount(), status.VmRSS>>20)
	}
}

// BenchmarkGroupChanges reports the median time in Apply of each change to a group, beside that of a plain revoke.
func BenchmarkGroupChanges(b *testing.B) {
	for _, memberCount := range []int{1000, 100_000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			f, number := statetest.NewPebbleFixture(b), 0
			f.RunWrite("admin", `create_group {group: "large"}`)
			f.RunWrite("admin", `create_group {group: "parent"}`)
			for number < memberCount {
				f.RepeatWrite("admin", benchmarkEntryLength, func() *pb.Write {
					number++
					return f.ParseWrite(`add_member {group: "large" subject: "user:%d" ttl {seconds: 3600}}`, number)
				})
			}
			durations := map[string][]time.Duration{}
			timeWrite := func(name, format string, arguments ...any) string {
				write, start := f.ParseWrite(format, arguments...), time.Now()
				result := f.ExpectWrite("admin", write, statetest.Succeeded)
				durations[name] = append(durations[name], time.Since(start))
				return result.Grant.GetGrantId()
			}
			const content, revocation = `resource: "docs/**" actions: "read" ttl {seconds: 60}`, `revoke {grant_id: %q}`
			for number = 1; b.Loop(); number++ {
				timeWrite("revoke", revocation, timeWrite("grant", `grant {subject: "other:%d" %s}`, number, content))
				grantID := timeWrite("grant-to-group", `grant {group: "large" %s}`, content)
				timeWrite("renew", statetest.RenewalFormat, grantID, 86400)
				timeWrite("nest", `add_member {group: "parent" member_group: "large" ttl {seconds: 60}}`)
				timeWrite("unnest", `remove_member {group: "parent" member_group: "large"}`)
				timeWrite("remove-member", `remove_member {group: "large" subject: "user:%d"}`, 1+number%memberCount)
				timeWrite("add-member", `add_member {group: "large" subject: "user:%d" ttl {seconds: 60}}`, 1+number%memberCount)
				timeWrite("revoke-group-grant", revocation, grantID)
			}
			for name, samples := range durations {
				slices.Sort(samples)
				b.ReportMetric(float64(samples[len(samples)/2])/1e3, name+"-µs")
			}
		})
	}
}
