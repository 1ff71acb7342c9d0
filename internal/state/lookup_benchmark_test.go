package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// The groups form trees in which each has three subgroups.
	benchmarkGroupCount, benchmarkRootCount = 20_000, 7
	// One subject in wideSubjectPeriod is a direct member of as many groups.
	wideSubjectPeriod = 1000
)

// loadTeams adds the groups of the workload teams, with grantCount grants on subtrees among them.
func (f *fixture) loadTeams(grantCount int) {
	var writes []*pb.Write
	flushWrites := func() {
		for _, result := range f.applyWrites("admin", writes...) {
			requireReason(f, apierror.FromProto(result.Error), succeeded)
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
		addWrite(f.parseWrite(`create_group {group: "team%d"}`, group))
		if group >= benchmarkRootCount {
			addWrite(f.parseWrite(`add_member {group: "team%d" member_group: "team%d" %s}`, (group-benchmarkRootCount)/3, group, dayTTL))
		} else {
			addWrite(f.parseWrite(`grant {group: "team%d" resource: "roots/%d" actions: "read" %s}`, group, group, dayTTL))
		}
	}
	for subject := range min(benchmarkSubjectCount, grantCount+1) {
		directCount := 10
		if subject%wideSubjectPeriod == 0 {
			directCount = wideSubjectPeriod
		}
		for range directCount {
			addWrite(&pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{
				OperationId: f.newID(), Subject: fmt.Sprintf("user:%d@polaris.example", subject), Ttl: durationpb.New(7 * 24 * time.Hour),
				Group: fmt.Sprint("team", int(f.random.Float64()*f.random.Float64()*benchmarkGroupCount)),
			}}})
		}
	}
	for range grantCount {
		write := f.newGrant("", time.Hour+time.Duration(f.random.Int64N(int64(7*24*time.Hour))))
		write.GetGrant().Group = fmt.Sprint("team", f.random.IntN(benchmarkGroupCount))
		write.GetGrant().Resource = fmt.Sprintf("projects/%d/datasets/%d/**", f.random.IntN(10_000), f.random.IntN(100))
		addWrite(write)
	}
	flushWrites()
}

// BenchmarkGroupLookups times first pages on b.N grants, half of which groups hold. Run it with -benchtime 3000000x.
func BenchmarkGroupLookups(b *testing.B) {
	f := newPebbleFixture(b)
	f.loadTeams(b.N / 2)
	f.loadGrants(b.N / 2)
	requireNoError(b, f.store.Flush())
	b.StopTimer()
	reader, auditor := f.newReader(), newCaller("auditor")
	reportLatencies := func(name string, readPage func(index int) *apierror.Error) {
		latencies := make([]time.Duration, 100)
		for index := range latencies {
			start := time.Now()
			requireReason(b, readPage(index), succeeded)
			latencies[index] = time.Since(start)
		}
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[49].Microseconds()), name+"-p50-µs")
		b.ReportMetric(float64(latencies[98].Microseconds()), name+"-p99-µs")
	}
	reportLatencies("root-subjects", func(index int) *apierror.Error {
		request := &pb.ListSubjectsRequest{Action: "read", Resource: fmt.Sprint("roots/", index%benchmarkRootCount)}
		return getError(reader.ListSubjects(auditor, request, f.getInterval()))
	})
	reportLatencies("subjects", func(index int) *apierror.Error {
		request := &pb.ListSubjectsRequest{Action: "read", Resource: fmt.Sprintf("projects/%d/datasets/0", index)}
		return getError(reader.ListSubjects(auditor, request, f.getInterval()))
	})
	for offset, name := range []string{"wide-resources", "resources"} {
		reportLatencies(name, func(index int) *apierror.Error {
			request := &pb.ListResourcesRequest{Action: "read", Subject: fmt.Sprintf("user:%d@polaris.example", index*wideSubjectPeriod+offset)}
			return getError(reader.ListResources(auditor, request, f.getInterval()))
		})
	}
}
