package queries_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/statetest"
)

// requireFilterMatches requires that the filter of segment excludes no query that an event of record matches.
func requireFilterMatches(t *testing.T, segment []byte, record *pb.AuditRecord) {
	t.Helper()
	header, err := audit.ReadSegmentHeader(bytes.NewReader(segment))
	testutil.RequireNoError(t, err)
	queries := []*pb.QueryAuditRequest{{SecurityOnly: record.Security}}
	for _, call := range record.Calls {
		queries = append(queries, &pb.QueryAuditRequest{Subject: call.Caller.Subject})
		for _, event := range call.Events {
			for _, c := range append(slices.Clip(event.AdditionalChanges), event.Change) {
				queries = append(queries, &pb.QueryAuditRequest{Group: c.MemberGroup},
					&pb.QueryAuditRequest{Subject: c.Subject, Resource: c.Resource, Group: c.Group, BreakGlassOnly: c.BreakGlass})
			}
		}
	}
	for _, query := range queries {
		mayMatch, err := audit.NewSearchKeys(query.Subject, query).MayMatch(bytes.NewReader(segment), header)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the filter matches "+query.String(), mayMatch, true)
	}
}

func TestSegmentsOfARandomHistoryEqualItsExport(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, recorded := range statetest.RecordRandomHistory(t, 2) {
		_, err := f.Machine.Apply([]state.Entry{recorded.Entry})
		testutil.RequireNoError(t, err)
	}
	withGroups := statetest.NewFixture(t)
	for _, write := range []string{
		`create_group {group: "sre"}`, `create_group {group: "staff"}`, `add_member {group: "staff" member_group: "sre" ttl {seconds: 60}}`,
		`grant {group: "sre" resource: "pods/*/logs" actions: "read" ttl {seconds: 60 nanos: 7}}`,
	} {
		withGroups.RunWrite("admin", "%s", write)
	}
	withGroups.ApplyWithEvidence("admin", withGroups.NewGrant("alice", time.Hour-1))

	var builder audit.SegmentBuilder
	for _, f := range []*statetest.Fixture{f, withGroups} {
		export, failure := f.ExportAudit(0)
		statetest.RequireReason(t, failure, statetest.Succeeded)
		for expected := export.Records; len(expected) > 0; {
			builder.PreferSpeed = f.Random.IntN(2) == 0
			segment := f.SealSegment(&builder, f.NewReader(), expected[0].Sequence, 1+f.Random.IntN(20_000))
			records, err := audit.DecodeSegment(segment)
			testutil.RequireNoError(t, err)
			for position, record := range records {
				if !proto.Equal(record.Record, expected[position]) {
					t.Fatalf("the segment has {%v}, expected {%v}", record.Record, expected[position])
				}
				requireFilterMatches(t, segment, record.Record)
			}
			expected = expected[len(records):]
		}
	}
}

func TestSealingAllocatesNothingForAnEvent(t *testing.T) {
	const recordCount, eventsPerRecord = 1000, 5
	f := statetest.NewFixture(t)
	for range recordCount {
		writes := make([]*pb.Write, eventsPerRecord)
		for position := range writes {
			writes[position] = f.NewGrant("alice", time.Hour)
		}
		f.ApplyWrites("admin", writes...)
	}
	var builder audit.SegmentBuilder
	reader := f.NewReader()
	if allocationCount := testing.AllocsPerRun(2, func() { f.SealSegment(&builder, reader, 1, 1<<30) }); allocationCount >= recordCount {
		t.Fatalf("sealing took %.0f allocations, expected fewer than the %d records", allocationCount, recordCount)
	}
}
