package state

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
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
