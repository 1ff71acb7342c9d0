package execution_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/cluster"
	"polaris.example/grantd/internal/state/writes/elevation"
)

// floodAudit sends routine writes until every earlier record has left the complete window.
func floodAudit(f *statetest.Fixture) {
	f.ExpectWrite("admin", f.NewAddRole("loader", "admin"), statetest.Succeeded)
	chain := f.Machine.GetSummary().EncodeProgress().Audit
	reason := strings.Repeat("x", validation.MaxReasonBytes)
	for f.Machine.GetSummary().EncodeProgress().Audit.Complete.MinOffset <= chain.Complete.TotalBytes {
		writes := make([]*pb.Write, 200)
		for position := range writes {
			writes[position] = f.NewRevokeSubject("unprivileged")
			writes[position].GetRevokeSubject().Reason = reason
		}
		f.Now = f.Now.Add(time.Millisecond)
		f.ApplyWithEvidence("loader", writes...)
	}
}

// verifyAudit exports and verifies every page.
func verifyAudit(f *statetest.Fixture) (records []*pb.AuditRecord, report audit.Report) {
	f.Helper()
	var verifier audit.Verifier
	for reader := f.NewReader(); ; {
		page, err := reader.ExportAudit(statetest.NewCaller("auditor"),
			&pb.ExportAuditRequest{StartSequence: report.LastSequence + 1, AllowGaps: true})
		testutil.RequireNoError(f, err)
		if len(page.Records) == 0 {
			testutil.RequireEqual(f, "the export ends with a hash of the cluster",
				string(report.LastHash) == string(page.LastHash) || string(report.LastHash) == string(page.LastSecurityHash), true)
			return records, report
		}
		for _, record := range page.Records {
			testutil.RequireNoError(f, verifier.AddRecord(record))
		}
		records, report = append(records, page.Records...), verifier.GetReport()
	}
}

func TestSecurityRecordsSurviveAFloodByDefault(t *testing.T) {
	f := statetest.NewFixture(t)
	request := f.RequestAccess(1)
	elevation := f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded).Grant
	f.IssueGrant("alice", time.Hour)
	f.AdvanceTime(time.Minute)
	middle, cursor := f.Now.ToProto(), queries.GetEndCursor(f.Machine.GetSummary())
	// Only the first revoke ends the elevation; the rest of the batch is routine.
	f.ApplyWrites("alice", f.NewRevokeSubject("bob"), f.NewRevoke(elevation), f.NewRevoke(elevation), f.NewCancellation(request))
	floodAudit(f)
	f.ReopenMachine(state.Options{})
	f.IssueGrant("alice", time.Hour)
	f.ExpectWrite("admin", f.NewSuspension("alice"), statetest.Succeeded)

	const older = "approve_request:alice request_access:alice"
	for _, test := range []struct {
		caller   string
		request  *pb.QueryAuditRequest
		expected string
	}{
		{"auditor", &pb.QueryAuditRequest{Subject: "alice", SecurityOnly: true}, "suspend_subject:alice revoke:alice " + older},
		{
			"auditor", &pb.QueryAuditRequest{Subject: "admin"},
			"suspend_subject:alice grant:alice add_role:loader create_entitlement: add_role:checker add_role:auditor",
		},
		{"alice", &pb.QueryAuditRequest{EndTime: middle}, older},
		{"auditor", &pb.QueryAuditRequest{SecurityOnly: true, StartTime: middle}, "suspend_subject:alice add_role:loader revoke:alice"},
	} {
		for _, test.request.PageSize = range []uint32{1, 0} {
			testutil.RequireEqual(t, fmt.Sprint("events of ", test.request), f.QueryAudit(test.caller, test.request), test.expected)
		}
	}
	status, _ := f.ExportAudit(0)
	testutil.RequireEqual(t, "first admin", status.Records[0].ColdStart.Admins[0], "admin")
	testutil.RequireEqual(t, "the flood took no security space", status.RetainedSecurityBytes < 8<<10, true)
	_, failure := f.ExportAudit(1)
	statetest.RequireReason(t, failure, apierror.CursorExpired, "no longer complete")
	_, failure = f.ReadChanges(&cursor)
	statetest.RequireReason(t, failure, apierror.CursorExpired)
}

func TestSecurityRetentionBoundsAgeAndSize(t *testing.T) {
	f := statetest.NewFixture(t)
	retention := f.NewAuditRetention(time.Hour, cluster.MinAuditBytes)
	retention.GetSetAuditRetention().Retention.SecurityMaxBytes = 2 * cluster.MinAuditBytes
	f.ExpectWrite("admin", retention, statetest.Succeeded)
	for range 3000 {
		f.Now = f.Now.Add(10 * time.Millisecond)
		f.ApplyWithEvidence("admin", f.NewAddRole("alice", "checker"), f.NewGrant("alice", time.Hour))
	}
	records, report := verifyAudit(f)
	status, _ := f.ExportAudit(0)
	testutil.RequireEqual(t, "bounds of the export", [2]uint64{report.FirstSequence, report.LastSequence},
		[2]uint64{status.FirstSecuritySequence, status.LastSequence})
	testutil.RequireEqual(t, "both windows have evicted records", 1 < report.FirstSequence && report.FirstSequence < status.FirstSequence,
		true)
	testutil.RequireEqual(t, "the size is just within the bound", (2*cluster.MinAuditBytes-status.RetainedSecurityBytes) < 2048, true)
	retainedCount := int(status.LastSequence-status.FirstSecuritySequence)/2 + 1
	testutil.RequireEqual(t, "deletion keeps up", f.CountKeys(keyspace.PrefixSecurityAudit) <= retainedCount*9/8+3, true)
	testutil.RequireEqual(t, "records share observations", f.CountKeys(keyspace.PrefixObservation) < f.CountKeys(keyspace.PrefixAudit)/2, true)
	change := records[len(records)-1].Calls[0].Events[0].Change
	testutil.RequireEqual(t, "restored change", fmt.Sprint(change.Subject, " ", change.Resource, " ", change.Actions),
		"alice docs/** [read write]")

	f.AdvanceTime(auditlog.DefaultMaxAge - time.Hour)
	remaining, _ := verifyAudit(f)
	expected := slices.DeleteFunc(records, func(record *pb.AuditRecord) bool { return !record.Security })
	testutil.RequireEqual(t, "only the security records remain",
		slices.EqualFunc(remaining, expected, func(a, b *pb.AuditRecord) bool { return proto.Equal(a, b) }), true)
	f.AdvanceTime(2 * time.Hour)
	testutil.RequireEqual(t, "events after security_max_age", f.QueryAudit("auditor", &pb.QueryAuditRequest{}), "")
	f.AdvanceTime(time.Second)
	testutil.RequireEqual(t, "record count", f.CountKeys(keyspace.PrefixAudit, keyspace.PrefixSecurityAudit), 0)
}

func TestRequestQuotaBoundsOneSubjectsSecurityRecords(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewEntitlement("emergency", 0), statetest.Succeeded)
	var request *pb.AccessRequest
	for range elevation.RequestBurstCount {
		request = f.ApplyWithEvidence("alice", f.NewRequest("docs"))[0].Request
		f.ApplyWithEvidence("alice", f.NewCancellation(request))
	}
	securityBytes := f.Machine.GetSummary().EncodeProgress().Audit.Security.TotalBytes
	t.Logf("%d bytes for each request and cancellation", securityBytes/elevation.RequestBurstCount)
	f.ReopenMachine(state.Options{})
	f.ExpectWrite("alice", f.NewRequest("docs"), apierror.LimitExceeded, "quota of 60", f.Now.Add(elevation.RequestRefillInterval).String())
	f.ExpectWrite("alice", f.NewCancellation(request), statetest.Succeeded)
	f.ExpectWrite("alice", f.NewRevokeSubject("alice"), statetest.Succeeded)
	testutil.RequireEqual(t, "security bytes", f.Machine.GetSummary().EncodeProgress().Audit.Security.TotalBytes, securityBytes)

	f.ExpectWrite("bob", f.NewRequest("docs"), statetest.Succeeded)
	f.ExpectWrite("alice", f.NewRequest("emergency"), statetest.Succeeded)
	f.AdvanceTime(elevation.RequestRefillInterval)
	long := f.NewRequest("docs")
	long.GetRequestAccess().Justification = strings.Repeat("x", validation.MaxReasonBytes)
	f.ExpectWrite("alice", long, apierror.LimitExceeded)
	f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	f.ExpectWrite("alice", f.NewRequest("docs"), apierror.LimitExceeded)
	for range 10 {
		f.AdvanceTime(30 * 24 * time.Hour)
	}
	testutil.RequireEqual(t, "quota count", f.CountKeys(keyspace.PrefixRequestQuota), 0)
}
