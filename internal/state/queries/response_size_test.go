package queries_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

func requireDefaultMessageSize(t *testing.T, response interface{ SizeVT() int }) {
	t.Helper()
	if size := response.SizeVT(); size > 4<<20 {
		t.Fatalf("%T has %d bytes, expected at most 4 MiB", response, size)
	}
}

func TestLongListIsPagedOrRefusedAndNeverPartial(t *testing.T) {
	const subjectCount = 17_000
	f, auditor := statetest.NewFixture(t), statetest.NewCaller("auditor")
	initial, err := f.NewReader().ListRoles(auditor, &pb.ListRolesRequest{})
	testutil.RequireNoError(t, err)
	newSubject := func() string { return strings.Repeat("s", 215) + f.NewID() }
	f.RepeatWrite("admin", subjectCount, func() *pb.Write { return f.NewAddRole(newSubject(), "checker") })
	f.RunWrite("admin", `add_role {group: "a" role: "checker"}`)
	f.RepeatWrite("admin", subjectCount, func() *pb.Write { return f.NewSuspension(newSubject()) })
	reader := f.NewReader()
	statetest.RequireReason(t, statetest.GetError(reader.ListRoles(auditor, nil)), apierror.LimitExceeded, "page_size")
	statetest.RequireReason(t, statetest.GetError(reader.ListSuspendedSubjects(auditor, nil)), apierror.LimitExceeded, "page_size")

	bindingCount, suspensionCount := 0, 0
	for token, hasMore := "", true; hasMore; hasMore = token != "" {
		page, err := reader.ListRoles(auditor, &pb.ListRolesRequest{PageSize: math.MaxUint32, PageToken: token})
		testutil.RequireNoError(t, err)
		requireDefaultMessageSize(t, page)
		token, bindingCount = page.NextPageToken, bindingCount+len(page.Bindings)
	}
	for token, hasMore := "", true; hasMore; hasMore = token != "" {
		page, err := reader.ListSuspendedSubjects(auditor, &pb.ListSuspendedSubjectsRequest{PageSize: subjectCount / 2, PageToken: token})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "page size", len(page.Subjects), subjectCount/2)
		token, suspensionCount = page.NextPageToken, suspensionCount+len(page.Subjects)
	}
	testutil.RequireEqual(t, "binding count", bindingCount, len(initial.Bindings)+subjectCount+1)
	testutil.RequireEqual(t, "suspension count", suspensionCount, subjectCount)
}

func TestLargeGrantsAreSplitAmongWatchAndAuditResponses(t *testing.T) {
	const grantCount = 1000
	f := statetest.NewFixture(t)
	f.RepeatWrite("admin", grantCount, func() *pb.Write { return newLargeGrant(f) })
	cursor, expiryCount := queries.GetEndCursor(f.Machine.GetSummary()), 0
	f.AdvanceTime(2 * time.Minute)
	for end := queries.GetEndCursor(f.Machine.GetSummary()); cursor != end; {
		events, next, err := f.NewReader().ReadChanges(cursor, end)
		testutil.RequireNoError(t, err)
		requireDefaultMessageSize(t, &pb.WatchResponse{Events: events})
		cursor, expiryCount = next, expiryCount+len(events)
	}
	testutil.RequireEqual(t, "expiry count", expiryCount, grantCount)

	request, matchCount := &pb.QueryAuditRequest{Subject: "alice", PageSize: 1000}, 0
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		page, err := f.NewReader().QueryAudit(statetest.NewCaller("auditor"), request)
		testutil.RequireNoError(t, err)
		requireDefaultMessageSize(t, page)
		request.PageToken, matchCount = page.NextPageToken, matchCount+len(page.Matches)
	}
	testutil.RequireEqual(t, "match count", matchCount, grantCount)
}

func TestBatchOfLargeRevocationsIsSplitAmongWatchAndExportResponses(t *testing.T) {
	const grantCount = 900
	f, auditor := statetest.NewFixture(t), statetest.NewCaller("auditor")
	var revocations []*pb.Write
	for range grantCount {
		revocations = append(revocations, f.NewRevoke(f.ExpectWrite("admin", newLargeGrant(f), statetest.Succeeded).Grant))
	}
	cursor, eventCount := queries.GetEndCursor(f.Machine.GetSummary()), 0
	sequence := f.Machine.GetSummary().GetLastAuditSequence()
	f.ApplyWrites("admin", revocations...)
	for end := queries.GetEndCursor(f.Machine.GetSummary()); cursor != end; {
		events, next, err := f.NewReader().ReadChanges(cursor, end)
		testutil.RequireNoError(t, err)
		requireDefaultMessageSize(t, &pb.WatchResponse{Events: events})
		cursor, eventCount = next, eventCount+len(events)
	}
	testutil.RequireEqual(t, "event count", eventCount, grantCount)
	for sequence < f.Machine.GetSummary().GetLastAuditSequence() {
		page, err := f.NewReader().ExportAudit(auditor, &pb.ExportAuditRequest{StartSequence: sequence + 1})
		testutil.RequireNoError(t, err)
		requireDefaultMessageSize(t, page)
		sequence = page.Records[len(page.Records)-1].Sequence
	}
}

func newLargeGrant(f *statetest.Fixture) *pb.Write {
	write := f.NewGrant("alice", time.Minute)
	for index := range 60 {
		write.GetGrant().Actions = append(write.GetGrant().Actions, fmt.Sprintf("%0100d", index))
	}
	return write
}
