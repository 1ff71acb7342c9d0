package statetest

import (
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
)

// OpenTables returns a snapshot of the applied state, which is closed when the test ends.
func (f *Fixture) OpenTables() *tables.Snapshot {
	opened, err := tables.OpenDatabase(f.Store, feed.NewIndex(f.Machine.GetIndex(), f.Machine.GetFeedLog()), auditlog.NoArchive{})
	testutil.RequireNoError(f, err)
	snapshot, err := opened.OpenSnapshot(f.Machine.GetSummary())
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { testutil.RequireNoError(f, snapshot.Close()) })
	return snapshot
}

func (f *Fixture) NewReader() *queries.Reader {
	reader, err := f.Machine.NewReader()
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { testutil.RequireNoError(f, reader.Close()) })
	return reader
}

// ListAllGrants follows the page tokens.
func (f *Fixture) ListAllGrants(subject string, request *pb.ListGrantsRequest) (grants []*pb.Grant, pageCount int) {
	f.Helper()
	reader := f.NewReader()
	for {
		response, err := reader.ListGrants(NewCaller(subject), request)
		testutil.RequireNoError(f, err)
		grants, pageCount = append(grants, response.Grants...), pageCount+1
		request.PageToken = response.NextPageToken
		if request.PageToken == "" {
			return grants, pageCount
		}
	}
}

func (f *Fixture) CountKeys(prefixes ...byte) int {
	keyCount := 0
	for _, prefix := range prefixes {
		testutil.RequireNoError(f, f.Store.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, _ []byte) bool {
			keyCount++
			return true
		}))
	}
	return keyCount
}

// QueryAudit follows the page tokens, and describes each match as "operation:subject".
func (f *Fixture) QueryAudit(subject string, request *pb.QueryAuditRequest) string {
	f.Helper()
	var matches []string
	reader := f.NewReader()
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		response, err := reader.QueryAudit(NewCaller(subject), request)
		testutil.RequireNoError(f, err)
		for _, match := range response.Matches {
			matches = append(matches, match.Operation+":"+match.Event.Change.GetSubject())
		}
		request.PageToken = response.NextPageToken
	}
	return strings.Join(matches, " ")
}

func (f *Fixture) ExportAudit(startSequence uint64) (*pb.ExportAuditResponse, *apierror.Error) {
	response, err := f.NewReader().ExportAudit(NewCaller("auditor"), &pb.ExportAuditRequest{StartSequence: startSequence})
	return response, apierror.From(err)
}

// ReadChanges reads from cursor to the end, through the cursor's text form.
func (f *Fixture) ReadChanges(cursor *queries.Cursor) (changes []*pb.Change, failure *apierror.Error) {
	reader := f.NewReader()
	for end := queries.GetEndCursor(reader.GetSummary()); *cursor != end; {
		events, next, err := reader.ReadChanges(*cursor, end)
		if err != nil {
			return changes, apierror.From(err)
		}
		for _, event := range events {
			changes = append(changes, event.Change)
		}
		*cursor, _ = queries.ParseCursor(next.String())
	}
	return changes, nil
}

// SealSegment returns the segment of about maxBytes of records from first on.
func (f *Fixture) SealSegment(builder *audit.SegmentBuilder, reader *queries.Reader, first uint64, maxBytes int) []byte {
	f.Helper()
	testutil.RequireNoError(f, reader.OpenAuditLog().ReadBacklog(builder, first, maxBytes))
	segment, err := builder.Encode()
	testutil.RequireNoError(f, err)
	return segment
}

func GetError[T any](_ T, err error) *apierror.Error { return apierror.From(err) }

func JoinSubjects(grants []*pb.Grant) string {
	var subjects []string
	for _, g := range grants {
		subjects = append(subjects, g.Subject)
	}
	return strings.Join(subjects, " ")
}

func (f *Fixture) GetRevokedIndex(target *pb.Grant) uint64 {
	f.Helper()
	response, err := f.NewReader().GetGrant(NewCaller("auditor"), &pb.GetGrantRequest{GrantId: target.GrantId})
	testutil.RequireNoError(f, err)
	return response.Grant.RevokedIndex
}

func (f *Fixture) ExpectUsage(subject string, directCount, indirectCount uint64) {
	f.Helper()
	response, err := f.NewReader().ListQuotas(NewCaller(subject), &pb.ListQuotasRequest{Subject: subject})
	testutil.RequireNoError(f, err)
	quota := response.Quotas[0]
	testutil.RequireEqual(f, "usage of "+subject, [2]uint64{quota.Usage.GrantCount, quota.IndirectUsage.GrantCount},
		[2]uint64{directCount, indirectCount})
}
