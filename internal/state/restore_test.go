package state_test

import (
	"math"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestRestoreAcceptsOnlyTheRecoveryCertificateUntilAcceptGrants(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", 24*time.Hour)
	pending := f.RequestAccess(1)
	historyID := f.Machine.GetSummary().GetHistoryID()
	f.RestoreState(0)

	summary := f.Machine.GetSummary()
	testutil.RequireEqual(t, "node count", len(summary.Nodes), 1)
	testutil.RequireEqual(t, "has the same history ID", summary.GetHistoryID() == historyID, false)
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	for _, write := range []*pb.Write{f.NewAcceptGrants(), f.NewGrant("bob", time.Hour), f.NewRemoveRole("recovery", "admin")} {
		f.ExpectWrite("admin", write, apierror.Recovering, "recovery certificate")
		// The subject with another certificate.
		f.ExpectWrite("recovery", write, apierror.Recovering)
	}
	token := &wire.Caller{Subject: "recovery", NotAfterUnixNanos: math.MaxInt64}
	statetest.RequireReason(t, summary.Access.Authenticate(token, f.GetInterval()), apierror.Recovering)

	f.AcceptGrantsAsRecovery()
	f.ReopenMachine(state.Options{})
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	f.ExpectState(pending, pb.AccessRequest_CANCELED)
	f.IssueGrant("bob", time.Hour)
}

func TestRestoreRefusesWhatCouldNotServe(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewRevokeCertificate("bad"), statetest.Succeeded)
	for fragment, restore := range map[string]state.Restore{
		"is revoked":             {Admin: &wire.Caller{Subject: "recovery", CertificateSerial: "bad", NotAfterUnixNanos: math.MaxInt64}},
		"expired":                {Admin: &wire.Caller{Subject: "recovery", CertificateSerial: "ec"}},
		"not a certificate":      {Admin: &wire.Caller{Subject: "recovery"}},
		"expected a time before": {Admin: statetest.RecoveryCaller, LastCorrectTime: f.Now},
	} {
		if _, err := f.Machine.Restore(restore, [32]byte{}); err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("error = %v, expected %q", err, fragment)
		}
	}
}

// The clocks run a day ahead for three hours, long enough to reclaim grants and outcomes.
func TestLowerFloorRevivesNothing(t *testing.T) {
	const offset, day = 24 * time.Hour, 24 * time.Hour
	f := statetest.NewFixture(t)
	long := f.IssueGrant("long", 30*day)
	f.DelegateGrant(long, "child")
	f.IssueGrant("reclaimed", 2*time.Hour)
	f.IssueGrant("revoked", 3*time.Hour)
	f.ExpectWrite("admin", f.NewRevokeSubject("revoked"), statetest.Succeeded)
	f.IssueGrant("expired", offset+150*time.Minute)
	timedOut := f.RequestAccess(1)
	lastCorrectTime := f.Now

	f.AdvanceTime(offset)
	wrongTime, addRole := f.Now, f.NewAddRole("mallory", "admin")
	f.ExpectWrite("admin", addRole, statetest.Succeeded)
	f.ExpectWrite("admin", f.NewRemoveRole("mallory", "admin"), statetest.Succeeded)
	f.IssueGrant("future", 30*day)
	f.DelegateGrant(long, "future-child")
	for range 18 {
		f.AdvanceTime(10 * time.Minute)
	}
	f.ExpectWrite("admin", addRole, apierror.RetryWindowClosed)
	f.ExpectCheck("expired", "docs/a", pb.Reason_EXPIRED)

	f.Now = lastCorrectTime.Add(time.Minute)
	testutil.RequireEqual(t, "ended grant count", f.RestoreState(lastCorrectTime), 3)
	f.AcceptGrantsAsRecovery()
	f.IssueGrant("new", 30*day)
	request := f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded).Request
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	_, err := f.NewReader().GetRequest(statetest.NewCaller("admin"), &pb.GetRequestRequest{RequestId: timedOut.RequestId})
	statetest.RequireReason(t, apierror.From(err), apierror.NotFound)

	// The answers hold now, and when true time reaches the wrong one.
	for _, now := range []model.Time{f.Now, wrongTime} {
		f.AdvanceTime(now.Sub(f.Now))
		f.ReopenMachine(state.Options{})
		for subject, expected := range map[string]pb.Reason{
			"long": pb.Reason_ALLOWED, "child": pb.Reason_ALLOWED, "new": pb.Reason_ALLOWED,
			"reclaimed": pb.Reason_NO_GRANT, "revoked": pb.Reason_NO_GRANT,
			"expired": pb.Reason_REVOKED, "future": pb.Reason_REVOKED, "future-child": pb.Reason_REVOKED,
		} {
			f.ExpectCheck(subject, "docs/a", expected)
		}
		f.ExpectWrite("admin", addRole, apierror.RetryWindowClosed, "time was corrected")
	}

	export, err := f.NewReader().ExportAudit(statetest.NewCaller("admin"), &pb.ExportAuditRequest{})
	testutil.RequireNoError(t, err)
	var verifier audit.Verifier
	for _, record := range export.Records {
		testutil.RequireNoError(t, verifier.AddRecord(record))
	}
	testutil.RequireEqual(t, "exported record count", uint64(len(export.Records)), export.LastSequence)
}
