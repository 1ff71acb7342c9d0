package provisioning_test

import (
	"bytes"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// reuseSubject follows ProvisionUser. It renames that user to "erin", and gives "dana" to another.
func reuseSubject(f *statetest.Fixture) {
	f.RunWrite("scim", statetest.PutUserFormat, "u", "erin", 1)
	f.RunWrite("scim", statetest.PutUserFormat, "other", "dana", 0)
}

// issueCertificate returns a caller with a new certificate, whose start has a resolution of one second.
func issueCertificate(f *statetest.Fixture, subject string, groups ...string) *wire.Caller {
	caller := statetest.NewCaller(subject)
	caller.Groups = groups
	caller.NotBeforeUnixNanos = int64(f.Now.Add(-model.CertificateBackdating - time.Second))
	return caller
}

func expectWriteOfLead(f *statetest.Fixture, subject string, write *pb.Write, reason string) *pb.WriteResult {
	f.Helper()
	result := f.ApplyEntry(f.NewEntry(issueCertificate(f, subject, "leads"), write)).Results[0].Writes[0]
	statetest.RequireReason(f, apierror.FromProto(result.Error), reason)
	return result
}

func TestReusedSubjectCannotRevokeWhatItsFormerUserIssued(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	issueAsFormerAdmin := func(user string) *pb.Grant {
		f.ExpectWrite("admin", f.NewAddRole("dana", "admin"), statetest.Succeeded)
		defer f.ExpectWrite("admin", f.NewRemoveRole("dana", "admin"), statetest.Succeeded)
		return expectWriteOfLead(f, "dana", f.NewGrant(user, time.Hour), statetest.Succeeded).Grant
	}
	earlier := issueAsFormerAdmin("alice")
	reuseSubject(f)
	expectWriteOfLead(f, "dana", f.NewRevoke(earlier), apierror.PermissionDenied)
	expectWriteOfLead(f, "dana", f.NewRevoke(issueAsFormerAdmin("bob")), statetest.Succeeded)
}

func TestReuseDoesNotLetARenamedUserApproveTwice(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	request := f.RequestAccess(2)
	approveAsLead := func(subject string) {
		f.AdvanceTime(time.Second)
		expectWriteOfLead(f, subject, f.NewApproval(request), statetest.Succeeded)
	}
	approveAsLead("dana")
	reuseSubject(f)
	_, err := f.NewReader().GetRequest(statetest.NewCaller("dana"), &pb.GetRequestRequest{RequestId: request.RequestId})
	approveAsLead("erin")
	f.ExpectState(request, pb.AccessRequest_PENDING)
	statetest.RequireReason(t, apierror.From(err), apierror.PermissionDenied)
	approveAsLead("dana")
	f.ExpectState(request, pb.AccessRequest_ACTIVE)
}

func TestReusedSubjectHasNoRequestOfItsFormerUser(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(1)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" resource: "db/a" actions: "read" break_glass: true
		requesters {stored_groups: "g0"}}}`)
	earlierID := expectWriteOfLead(f, "dana", f.NewRequest("db"), statetest.Succeeded).Request.RequestId
	reuseSubject(f)
	f.RunWrite("scim", "add_directory_member "+statetest.MemberIDsFormat, 0, "other")
	expectWriteOfLead(f, "dana", f.NewRequest("db"), statetest.Succeeded)
	testutil.RequireEqual(t, "request count", len(f.ListRequests("dana", pb.ListRequestsRequest_SCOPE_UNSPECIFIED)), 1)
	_, err := f.NewReader().GetRequest(statetest.NewCaller("dana"), &pb.GetRequestRequest{RequestId: earlierID})
	statetest.RequireReason(t, apierror.From(err), apierror.PermissionDenied)
	expectWriteOfLead(f, "dana", f.ParseWrite(`request_access {earlier_request_id: %q}`, earlierID), apierror.NotFound)
}

func TestReuseDoesNotReviveTheCertificateOfAFormerUser(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	expectAuthentication := func(caller *wire.Caller, reason string, fragments ...string) {
		t.Helper()
		statetest.RequireReason(t, f.Machine.GetSummary().Access.Authenticate(caller, f.GetInterval()), reason, fragments...)
	}
	former := issueCertificate(f, "dana")
	f.AdvanceTime(10 * time.Minute)
	f.RunWrite("scim", statetest.PutUserFormat, "u", "erin", 1)
	f.RunWrite("scim", statetest.PutUserFormat, "u", "dana", 2)
	expectAuthentication(former, statetest.Succeeded)

	f.RunWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
	f.RunWrite("scim", statetest.PutUserFormat, "other", "dana", 0)
	for range 2 {
		expectAuthentication(former, apierror.Unauthenticated, "another user")
		expectAuthentication(issueCertificate(f, "dana"), statetest.Succeeded)
		expectAuthentication(&wire.Caller{Subject: "dana", NotAfterUnixNanos: former.NotAfterUnixNanos}, statetest.Succeeded)
		f.ReopenMachine(state.Options{})
	}
}

func TestLowerFloorKeepsTheUsersOfAReusedSubjectApart(t *testing.T) {
	const clockOffset = 30 * 24 * time.Hour
	for _, lifetime := range []time.Duration{clockOffset / 2, 2 * clockOffset} {
		t.Run(lifetime.String(), func(t *testing.T) {
			f := statetest.NewFixture(t).ProvisionUser(0)
			former := issueCertificate(f, "dana")
			former.NotAfterUnixNanos = int64(f.Now.Add(lifetime))
			lastCorrectTime := f.Now
			f.AdvanceTime(clockOffset)
			reuseSubject(f)
			f.Now = lastCorrectTime.Add(time.Hour)
			f.RestoreState(lastCorrectTime)
			f.AcceptGrantsAsRecovery()

			present := issueCertificate(f, "dana")
			present.NotAfterUnixNanos = int64(f.Now.Add(lifetime))
			policy := f.Machine.GetSummary().Access
			statetest.RequireReason(t, policy.Authenticate(former, f.GetInterval()), apierror.Unauthenticated, "another user")
			statetest.RequireReason(t, policy.Authenticate(present, f.GetInterval()), statetest.Succeeded)
		})
	}
}

// singleSegmentArchive answers searches from one segment.
type singleSegmentArchive struct {
	auditlog.NoArchive
	segment []byte
}

func (a singleSegmentArchive) FindSpan(_, _ uint64) auditlog.Span {
	header, _ := audit.ReadSegmentHeader(bytes.NewReader(a.segment))
	return auditlog.Span{SegmentHeader: header}
}

func (a singleSegmentArchive) SearchSegment(_ *wire.SegmentHeader, _ audit.SearchKeys, text []byte) ([]*wire.SegmentRecord, int, error) {
	return audit.SearchSegment(a.segment, text)
}

// Sealed records keep the floor of their write, which a restore can leave after the time of a later reuse.
func TestLowerFloorRevealsNoAuditEventOfAFormerUser(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	lastCorrectTime := f.Now
	f.AdvanceTime(24 * time.Hour)
	f.IssueGrant("dana", time.Hour)
	f.Now = lastCorrectTime.Add(time.Hour)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	reuseSubject(f)
	f.AdvanceTime(time.Second)
	f.ExpectWrite("admin", f.NewRevokeSubject("dana"), statetest.Succeeded)

	segment := f.SealSegment(&audit.SegmentBuilder{}, f.NewReader(), 1, 1<<30)
	f.ReopenMachine(state.Options{AuditArchive: &singleSegmentArchive{segment: segment}})
	testutil.RequireEqual(t, "visible events", f.QueryAudit("dana", &pb.QueryAuditRequest{}), "revoke_subject:dana")
}
