package queries_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/cluster"
	"polaris.example/grantd/internal/wire"
)

func TestQueryAuditFiltersAndPages(t *testing.T) {
	f := statetest.NewFixture(t)
	f.AdvanceTime(time.Minute)
	start := f.Now.ToProto()
	elsewhere, retried := f.NewGrant("carol", time.Hour), f.NewGrant("alice", time.Hour)
	elsewhere.GetGrant().Resource = "queue/mail"
	created := f.ApplyWrites("admin", retried, f.NewGrant("bob", time.Hour), elsewhere)[0].Grant
	f.ExpectWrite("admin", retried, statetest.Succeeded)
	f.AdvanceTime(time.Minute)
	middle := f.Now.ToProto()
	f.ExpectWrite("unprivileged", f.NewRevoke(created), apierror.PermissionDenied)
	f.ExpectWrite("unprivileged", f.NewGrant("alice", time.Hour), apierror.PermissionDenied)
	f.ExpectWrite("admin", f.NewRevoke(created), statetest.Succeeded)
	f.RequestAccess(0)

	for _, test := range []struct {
		caller   string
		request  *pb.QueryAuditRequest
		expected string
	}{
		{"auditor", &pb.QueryAuditRequest{StartTime: start, EndTime: middle}, "grant:carol grant:bob grant:alice"},
		{"auditor", &pb.QueryAuditRequest{Subject: "alice"}, "request_access:alice revoke:alice grant:alice grant:alice"},
		{"auditor", &pb.QueryAuditRequest{Resource: "queue/**"}, "grant:carol"},
		{"auditor", &pb.QueryAuditRequest{Resource: "docs/a", EndTime: middle}, "grant:bob grant:alice"},
		{"auditor", &pb.QueryAuditRequest{BreakGlassOnly: true}, "request_access:alice create_entitlement:"},
		{"auditor", &pb.QueryAuditRequest{StartTime: middle, EndTime: start}, ""},
		{"alice", &pb.QueryAuditRequest{}, "request_access:alice revoke:alice grant:alice"},
		// The refused revoke does not reveal whose grant it named.
		{"unprivileged", &pb.QueryAuditRequest{}, "grant:alice revoke:"},
	} {
		for _, test.request.PageSize = range []uint32{1, 2, 0} {
			testutil.RequireEqual(t, fmt.Sprint("events for ", test.caller, " of ", test.request), f.QueryAudit(test.caller, test.request),
				test.expected)
		}
	}
}

func TestExportOfARandomHistoryVerifies(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, recorded := range statetest.RecordRandomHistory(t, 1) {
		_, err := f.Machine.Apply([]state.Entry{recorded.Entry})
		testutil.RequireNoError(t, err)
	}
	response, failure := f.ExportAudit(0)
	statetest.RequireReason(t, failure, statetest.Succeeded)
	var export bytes.Buffer
	for _, record := range response.Records {
		testutil.RequireNoError(t, audit.WriteRecord(&export, record))
	}
	var verifier audit.Verifier
	testutil.RequireNoError(t, verifier.VerifyExport(&export))
	testutil.RequireEqual(t, "last hash", string(verifier.GetReport().LastHash), string(response.LastHash))
	testutil.RequireEqual(t, "first admin", response.Records[0].ColdStart.Admins[0], "admin")
}

func TestAuditRetentionBoundsAgeAndSize(t *testing.T) {
	f := statetest.NewFixture(t)
	cursor := queries.GetEndCursor(f.Machine.GetSummary())
	f.ExpectWrite("admin", f.NewAuditRetention(2*time.Hour, cluster.MinAuditBytes), statetest.Succeeded)
	for range 3000 {
		write := f.NewGrant("alice", time.Hour)
		write.GetGrant().Reason = strings.Repeat("x", validation.MaxReasonBytes)
		f.ExpectWrite("admin", write, statetest.Succeeded)
	}
	status, _ := f.ExportAudit(0)
	retainedCount := int(status.LastSequence - status.FirstSequence + 1)
	testutil.RequireEqual(t, "the size is just within the bound",
		status.RetainedBytes <= cluster.MinAuditBytes && status.RetainedBytes > cluster.MinAuditBytes-2048, true)
	testutil.RequireEqual(t, "deletion keeps up", f.CountKeys(keyspace.PrefixAudit) <= retainedCount*9/8+3, true)
	_, failure := f.ReadChanges(&cursor)
	statetest.RequireReason(t, failure, apierror.CursorExpired)

	f.ExpectWrite("admin", f.NewAuditRetention(2*time.Hour, cluster.MaxAuditBytes), statetest.Succeeded)
	_, failure = f.ExportAudit(status.FirstSequence - 1)
	statetest.RequireReason(t, failure, apierror.CursorExpired, "oldest retained")

	f.AdvanceTime(2*time.Hour + 1)
	testutil.RequireEqual(t, "grants after max_age", f.QueryAudit("auditor", &pb.QueryAuditRequest{Subject: "alice"}), "")
	f.AdvanceTime(time.Second)
	testutil.RequireEqual(t, "record count", f.CountKeys(keyspace.PrefixAudit), 0)
}

func TestReadChangesReportsEachChangeAndExpiryOnce(t *testing.T) {
	const grantCount = 3*queries.MaxExpiryCount + 1
	f := statetest.NewFixture(t)
	cursor := queries.GetEndCursor(f.Machine.GetSummary())
	for issuedCount := 0; issuedCount < grantCount; {
		writes := make([]*pb.Write, min(500, grantCount-issuedCount))
		for position := range writes {
			writes[position] = f.NewGrant("many", time.Minute)
		}
		issuedCount += len(f.ApplyWrites("admin", writes...))
	}
	alice, _, _ := f.IssueChain()
	f.ExpectWrite("unprivileged", f.NewRevoke(alice), apierror.PermissionDenied)
	f.ExpectWrite("admin", f.NewRevoke(alice), statetest.Succeeded)
	f.AdvanceTime(time.Minute - 1)
	changes, _ := f.ReadChanges(&cursor)
	testutil.RequireEqual(t, "change count", len(changes), grantCount+4)
	testutil.RequireEqual(t, "the revoke cascades",
		changes[len(changes)-1].Kind == pb.Change_GRANT_REVOKED && changes[len(changes)-1].Cascades, true)

	f.AdvanceTime(1)
	f.ReopenMachine(state.Options{})
	changes, _ = f.ReadChanges(&cursor)
	expired := map[string]bool{}
	for _, change := range changes {
		expired[change.GrantId] = change.Kind == pb.Change_GRANT_EXPIRED
	}
	testutil.RequireEqual(t, "expiry counts", [2]int{len(changes), len(expired)}, [2]int{grantCount, grantCount})
}

func TestCursorFailsExplicitly(t *testing.T) {
	f := statetest.NewFixture(t)
	cursor := queries.GetEndCursor(f.Machine.GetSummary())
	later := statetest.NewFixture(t)
	later.IssueGrant("alice", time.Hour)
	ahead := queries.GetEndCursor(later.Machine.GetSummary())
	_, failure := f.ReadChanges(&ahead)
	statetest.RequireReason(t, failure, apierror.InvalidArgument, "ahead")
	_, failure = queries.ParseCursor("yesterday")
	statetest.RequireReason(t, failure, apierror.InvalidArgument, "cursor")

	f.AdvanceTime(model.RetryWindow + 1)
	_, failure = f.ReadChanges(&cursor)
	statetest.RequireReason(t, failure, apierror.CursorExpired)

	cursor = queries.GetEndCursor(f.Machine.GetSummary())
	f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{}})
	_, failure = f.ReadChanges(&cursor)
	statetest.RequireReason(t, failure, statetest.Succeeded)
	f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true}})
	f.ReopenMachine(state.Options{})
	_, failure = f.ReadChanges(&cursor)
	statetest.RequireReason(t, failure, apierror.HistoryChanged)
}
