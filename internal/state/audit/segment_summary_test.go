package audit

import (
	"bytes"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// encodeSegmentOfChange returns a segment with one change, its header, and its filter block followed by its columns.
func encodeSegmentOfChange(t *testing.T, change *pb.Change) (segment []byte, header *wire.SegmentHeader, rest *bytes.Buffer) {
	record := &pb.AuditRecord{
		Sequence: 1, TimeFloor: model.Time(time.Hour).ToProto(), Calls: []*pb.AuditCall{{Events: []*pb.AuditEvent{{Change: change}}}},
	}
	testutil.RequireNoError(t, SealRecord(record))
	segment, err := EncodeSegment([]*wire.SegmentRecord{{Record: record}}, 1)
	testutil.RequireNoError(t, err)
	rest = bytes.NewBuffer(segment)
	header, err = ReadSegmentHeader(rest)
	testutil.RequireNoError(t, err)
	return segment, header, rest
}

func TestSummaryMustShowEachGrantToPastLookups(t *testing.T) {
	newGrant := func(resource string, validity time.Duration) *pb.Change {
		return &pb.Change{
			Kind:      pb.Change_GRANT_CREATED,
			Subject:   "alice",
			Resource:  resource,
			ExpiresAt: model.Time(time.Hour + validity).ToProto(),
		}
	}
	for _, resource := range []string{"docs/a", model.AllResources} {
		segment, header, rest := encodeSegmentOfChange(t, newGrant(resource, 100*time.Hour))
		records, err := DecodeSegment(segment)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, VerifySummary(segment, records))

		// The summary of a shorter grant has the same keys for searches.
		_, shortHeader, shortRest := encodeSegmentOfChange(t, newGrant(resource, time.Minute))
		if resource == model.AllResources {
			header.BroadGrantsEndUnixNanos = shortHeader.BroadGrantsEndUnixNanos
		} else {
			rest = bytes.NewBuffer(append(shortRest.Next(filterFrameBytes), rest.Bytes()[filterFrameBytes:]...))
		}
		if err := VerifySummary(append(frame.Append(nil, appendMessage(nil, header)), rest.Bytes()...), records); err == nil ||
			!strings.Contains(err.Error(), "past lookups") {
			t.Errorf("the error for %s is %v, expected one that names past lookups", resource, err)
		}
	}
}
