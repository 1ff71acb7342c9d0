package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	// The groups form trees in which each has three subgroups.
	benchmarkGroupCount, benchmarkRootCount = 20_000, 7
	// One subject in wideSubjectPeriod is a direct member of as many groups.
	wideSubjectPeriod = 1000
)

// loadTeams adds the groups of the workload teams, with grantCount grants on subtrees among them.
func loadTeams(f *statetest.Fixture, grantCount int) {
	var writes []*pb.Write
	flushWrites := func() {
		for _, result := range f.ApplyWrites("admin", writes...) {
			statetest.RequireReason(f, apierror.FromProto(result.Error), statetest.Succeeded)
		}
		writes = nil
	}
	addWrite := func(write *pb.Write) {
		if len(writes) == benchmarkEntryLength {
			flushWrites()
		}
		writes = append(writes, write)
	}
	for group := range benchmarkGroupCount {
		addWrite(f.ParseWrite(`create_group {group: "team%d"}`, group))
		if group >= benchmarkRootCount {
			addWrite(f.ParseWrite(`add_member {group: "team%d" member_group: "team%d" %s}`, (group-benchmarkRootCount)/3, group, dayTTL))
		} else {
			addWrite(f.ParseWrite(`grant {group: "team%d" resource: "roots/%d" actions: "read" %s}`, group, group, dayTTL))
		}
	}
	for subject := range min(benchmarkSubjectCount, grantCount+1) {
		directCount := 10
		if subject%wideSubjectPeriod == 0 {
			directCount = wideSubjectPeriod
		}
		for range directCount {
			addWrite(&pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{
				OperationId: f.NewID(), Subject: fmt.Sprintf("user:%d@polaris.example", subject), Ttl: durationpb.New(7 * 24 * time.Hour),
				Group: fmt.Sprint("team", int(f.Random.Float64()*f.Random.Float64()*benchmarkGroupCount)),
			}}})
		}
	}
	for range grantCount {
		write := f.NewGrant("", time.Hour+time.Duration(f.Random.Int64N(int64(7*24*time.Hour))))
		write.GetGrant().Group = fmt.Sprint("team", f.Random.IntN(benchmarkGroupCount))
		write.GetGrant().Resource = fmt.Sprintf("projects/%d/datasets/%d/**", f.Random.IntN(10_000), f.Random.IntN(100))
		addWrite(write)
	}
	flushWrites()
}

// BenchmarkGroupLookups times first pages on b.N grants, half of which groups hold. Run it with -benchtime 3000000x.
func BenchmarkGroupLookups(b *testing.B) {
	f := statetest.NewPebbleFixture(b)
	loadTeams(f, b.N/2)
	loadGrants(f, b.N/2)
	testutil.RequireNoError(b, f.Store.Flush())
	b.StopTimer()
	reader, auditor := f.NewReader(), statetest.NewCaller("auditor")
	reportLatencies := func(name string, readPage func(index int) *apierror.Error) {
		latencies := make([]time.Duration, 100)
		for index := range latencies {
			start := time.Now()
			statetest.RequireReason(b, readPage(index), statetest.Succeeded)
			latencies[index] = time.Since(start)
		}
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[49].Microseconds()), name+"-p50-µs")
		b.ReportMetric(float64(latencies[98].Microseconds()), name+"-p99-µs")
	}
	reportLatencies("root-subjects", func(index int) *apierror.Error {
		request := &pb.ListSubjectsRequest{Action: "read", Resource: fmt.Sprint("roots/", index%benchmarkRootCount)}
		return statetest.GetError(reader.ListSubjects(auditor, request, f.GetInterval()))
	})
	reportLatencies("subjects", func(index int) *apierror.Error {
		request := &pb.ListSubjectsRequest{Action: "read", Resource: fmt.Sprintf("projects/%d/datasets/0", index)}
		return statetest.GetError(reader.ListSubjects(auditor, request, f.GetInterval()))
	})
	for offset, name := range []string{"wide-resources", "resources"} {
		reportLatencies(name, func(index int) *apierror.Error {
			request := &pb.ListResourcesRequest{Action: "read", Subject: fmt.Sprintf("user:%d@polaris.example", index*wideSubjectPeriod+offset)}
			return statetest.GetError(reader.ListResources(auditor, request, f.GetInterval()))
		})
	}
}
