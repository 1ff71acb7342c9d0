package state

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/audit"
)

// sealSegment returns the segment of about maxBytes of records from first on.
func (f *fixture) sealSegment(builder *audit.SegmentBuilder, reader *Reader, first uint64, maxBytes int) []byte {
	f.Helper()
	requireNoError(f, reader.OpenAuditLog().ReadBacklog(builder, first, maxBytes))
	segment, err := builder.Encode()
	requireNoError(f, err)
	return segment
}

// requireFilterMatches requires that the filter of segment excludes no query that an event of record matches.
func requireFilterMatches(t *testing.T, segment []byte, record *pb.AuditRecord) {
	t.Helper()
	header, err := audit.ReadSegmentHeader(bytes.NewReader(segment))
	requireNoError(t, err)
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
		requireNoError(t, err)
		requireEqual(t, "the filter matches "+query.String(), mayMatch, true)
	}
}

func TestSegmentsOfARandomHistoryEqualItsExport(t *testing.T) {
	f := newFixture(t)
	for _, recorded := range recordRandomHistory(t, 2) {
		_, err := f.machine.Apply([]Entry{recorded.Entry})
		requireNoError(t, err)
	}
	withGroups := newFixture(t)
	for _, write := range []string{
		`create_group {group: "sre"}`, `create_group {group: "staff"}`, `add_member {group: "staff" member_group: "sre" ttl {seconds: 60}}`,
		`grant {group: "sre" resource: "pods/*/logs" actions: "read" ttl {seconds: 60 nanos: 7}}`,
	} {
		withGroups.runWrite("admin", "%s", write)
	}
	withGroups.applyWithEvidence("admin", withGroups.newGrant("alice", time.Hour-1))

	var builder audit.SegmentBuilder
	for _, f := range []*fixture{f, withGroups} {
		export, failure := f.exportAudit(0)
		requireReason(t, failure, succeeded)
		for expected := export.Records; len(expected) > 0; {
			segment := f.sealSegment(&builder, f.newReader(), expected[0].Sequence, 1+f.random.IntN(20_000))
			records, err := audit.DecodeSegment(segment)
			requireNoError(t, err)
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
	f := newFixture(t)
	for range recordCount {
		writes := make([]*pb.Write, eventsPerRecord)
		for position := range writes {
			writes[position] = f.newGrant("alice", time.Hour)
		}
		f.applyWrites("admin", writes...)
	}
	var builder audit.SegmentBuilder
	reader := f.newReader()
	if allocationCount := testing.AllocsPerRun(2, func() { f.sealSegment(&builder, reader, 1, 1<<30) }); allocationCount >= recordCount {
		t.Fatalf("sealing took %.0f allocations, expected fewer than the %d records", allocationCount, recordCount)
	}
}
