package state

import (
	"bytes"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/wire"
)

// reuseSubject follows provisionUser. It renames that user to "erin", and gives "dana" to another.
func (f *fixture) reuseSubject() {
	f.runWrite("scim", putUserFormat, "u", "erin", 1)
	f.runWrite("scim", putUserFormat, "other", "dana", 0)
}

// issueCertificate returns a caller with a new certificate, whose start has a resolution of one second.
func (f *fixture) issueCertificate(subject string, groups ...string) *wire.Caller {
	caller := newCaller(subject)
	caller.Groups = groups
	caller.NotBeforeUnixNanos = int64(f.now.Add(-model.CertificateBackdating - time.Second))
	return caller
}

func (f *fixture) expectWriteOfLead(subject string, write *pb.Write, reason string) *pb.WriteResult {
	f.Helper()
	result := f.apply(f.newEntry(f.issueCertificate(subject, "leads"), write)).Results[0].Writes[0]
	requireReason(f, apierror.FromProto(result.Error), reason)
	return result
}

func TestReusedSubjectCannotRevokeWhatItsFormerHolderIssued(t *testing.T) {
	f := newFixture(t).provisionUser(0)
	issueAsFormerAdmin := func(holder string) *pb.Grant {
		f.expectWrite("admin", f.newAddRole("dana", "admin"), succeeded)
		defer f.expectWrite("admin", f.newRemoveRole("dana", "admin"), succeeded)
		return f.expectWriteOfLead("dana", f.newGrant(holder, time.Hour), succeeded).Grant
	}
	earlier := issueAsFormerAdmin("alice")
	f.reuseSubject()
	f.expectWriteOfLead("dana", f.newRevoke(earlier), apierror.PermissionDenied)
	f.expectWriteOfLead("dana", f.newRevoke(issueAsFormerAdmin("bob")), succeeded)
}

func TestReuseDoesNotLetARenamedUserApproveTwice(t *testing.T) {
	f := newFixture(t).provisionUser(0)
	request := f.requestAccess(2)
	approveAsLead := func(subject string) {
		f.advanceTime(time.Second)
		f.expectWriteOfLead(subject, f.newApproval(request), succeeded)
	}
	approveAsLead("dana")
	f.reuseSubject()
	_, err := f.newReader().GetRequest(newCaller("dana"), &pb.GetRequestRequest{RequestId: request.RequestId})
	approveAsLead("erin")
	f.expectState(request, pb.AccessRequest_PENDING)
	requireReason(t, apierror.From(err), apierror.PermissionDenied)
	approveAsLead("dana")
	f.expectState(request, pb.AccessRequest_ACTIVE)
}

func TestReusedSubjectHasNoRequestOfItsFormerHolder(t *testing.T) {
	f := newFixture(t).provisionUser(1)
	f.runWrite("admin", `create_entitlement {entitlement {name: "db" resource: "db/a" actions: "read" break_glass: true
		requesters {stored_groups: "g0"}}}`)
	earlierID := f.expectWriteOfLead("dana", f.newRequest("db"), succeeded).Request.RequestId
	f.reuseSubject()
	f.runWrite("scim", "add_directory_member "+memberIDsFormat, 0, "other")
	f.expectWriteOfLead("dana", f.newRequest("db"), succeeded)
	requireEqual(t, "request count", len(f.listRequests("dana", pb.ListRequestsRequest_SCOPE_UNSPECIFIED)), 1)
	_, err := f.newReader().GetRequest(newCaller("dana"), &pb.GetRequestRequest{RequestId: earlierID})
	requireReason(t, apierror.From(err), apierror.PermissionDenied)
	f.expectWriteOfLead("dana", f.parseWrite(`request_access {earlier_request_id: %q}`, earlierID), apierror.NotFound)
}

func TestReuseDoesNotReviveTheCertificateOfAFormerHolder(t *testing.T) {
	f := newFixture(t).provisionUser(0)
	expectAuthentication := func(caller *wire.Caller, reason string, fragments ...string) {
		t.Helper()
		requireReason(t, f.machine.GetSummary().Access.Authenticate(caller, f.getInterval()), reason, fragments...)
	}
	former := f.issueCertificate("dana")
	f.advanceTime(10 * time.Minute)
	f.runWrite("scim", putUserFormat, "u", "erin", 1)
	f.runWrite("scim", putUserFormat, "u", "dana", 2)
	expectAuthentication(former, succeeded)

	f.runWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
	f.runWrite("scim", putUserFormat, "other", "dana", 0)
	for range 2 {
		expectAuthentication(former, apierror.Unauthenticated, "another user")
		expectAuthentication(f.issueCertificate("dana"), succeeded)
		expectAuthentication(&wire.Caller{Subject: "dana", NotAfterUnixNanos: former.NotAfterUnixNanos}, succeeded)
		f.reopen(Options{})
	}
}

func TestLowerFloorKeepsTheHoldersOfAReusedSubjectApart(t *testing.T) {
	const clockOffset = 30 * 24 * time.Hour
	for _, lifetime := range []time.Duration{clockOffset / 2, 2 * clockOffset} {
		t.Run(lifetime.String(), func(t *testing.T) {
			f := newFixture(t).provisionUser(0)
			former := f.issueCertificate("dana")
			former.NotAfterUnixNanos = int64(f.now.Add(lifetime))
			lastCorrectTime := f.now
			f.advanceTime(clockOffset)
			f.reuseSubject()
			f.now = lastCorrectTime.Add(time.Hour)
			f.restore(lastCorrectTime)
			f.acceptGrantsAsRecovery()

			present := f.issueCertificate("dana")
			present.NotAfterUnixNanos = int64(f.now.Add(lifetime))
			policy := f.machine.GetSummary().Access
			requireReason(t, policy.Authenticate(former, f.getInterval()), apierror.Unauthenticated, "another user")
			requireReason(t, policy.Authenticate(present, f.getInterval()), succeeded)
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
func TestLowerFloorRevealsNoAuditEventOfAFormerHolder(t *testing.T) {
	f := newFixture(t).provisionUser(0)
	lastCorrectTime := f.now
	f.advanceTime(24 * time.Hour)
	f.issueGrant("dana", time.Hour)
	f.now = lastCorrectTime.Add(time.Hour)
	f.restore(lastCorrectTime)
	f.acceptGrantsAsRecovery()
	f.reuseSubject()
	f.advanceTime(time.Second)
	f.expectWrite("admin", f.newRevokeSubject("dana"), succeeded)

	segment := f.sealSegment(&audit.SegmentBuilder{}, f.newReader(), 1, 1<<30)
	f.reopen(Options{AuditArchive: &singleSegmentArchive{segment: segment}})
	requireEqual(t, "visible events", f.queryAudit("dana", &pb.QueryAuditRequest{}), "revoke_subject:dana")
}
