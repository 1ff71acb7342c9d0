package state

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	authoredCreation = `create_entitlement {entitlement {
		name: "own" requesters {subjects: ["author", "bob", "carol"]} resource: "db/**" actions: "read" %s}}`
	authoredRequest = `request_access {entitlement: "own" justification: "test"}`
	issuerBinding   = `add_role {%s role: "issuer" scopes: "db/**" max_ttl {seconds: 3600}}`
	approvalByLeads = `required_approvals: 1 approvers {subjects: "dave" groups: "leads"}`
)

// newLead returns a caller whose certificate has the group "leads" for an hour.
func (f *fixture) newLead(subject, serial string) *wire.Caller {
	caller := newIssuedCaller(subject, "leads")
	caller.Groups, caller.CertificateSerial = []string{"leads"}, serial
	caller.NotAfterUnixNanos = int64(f.now.Add(time.Hour))
	return caller
}

func (f *fixture) createAsLead(serial, fields string) *pb.Entitlement {
	f.runWrite("admin", issuerBinding, `group: "leads"`)
	f.runWrite("admin", issuerBinding, `subject: "other"`)
	return f.expectWriteBy(f.newLead("author", serial), f.parseWrite(authoredCreation, fields), succeeded).Entitlement
}

var authorityEndings = map[string]func(*fixture){
	"revoked certificate": func(f *fixture) { f.expectWrite("admin", f.newRevokeCertificate("a1"), succeeded) },
	"expired certificate": func(f *fixture) { f.advanceTime(time.Hour) },
	"retired authority":   func(f *fixture) { f.expectWrite("admin", f.newRetireAuthority("leads"), succeeded) },
	"removed role":        func(f *fixture) { f.runWrite("admin", `remove_role {group: "leads" role: "issuer"}`) },
	"suspension":          func(f *fixture) { f.runWrite("admin", `suspend_subject {subject: "author"}`) },
}

func TestNoUpdateLetsAnEntitlementOutliveItsAuthor(t *testing.T) {
	for name, update := range map[string]struct {
		edit    func(*pb.Entitlement)
		isWider bool
	}{
		"description":       {edit: func(e *pb.Entitlement) { e.Description = "edited" }},
		"removed requester": {edit: func(e *pb.Entitlement) { e.Requesters.Subjects = []string{"author", "bob"} }},
		"first approver": {edit: func(e *pb.Entitlement) {
			e.RequiredApprovals, e.Approvers = 1, &pb.Principals{Subjects: []string{"dave"}}
		}},
		"replaced requester": {func(e *pb.Entitlement) { e.Requesters.Subjects = []string{"bob", "erin"} }, true},
		"longer max_ttl":     {func(e *pb.Entitlement) { e.MaxTtl = durationpb.New(time.Hour) }, true},
	} {
		for ending, endAuthority := range authorityEndings {
			t.Run(name+", "+ending, func(t *testing.T) {
				f := newFixture(t)
				present := f.createAsLead("a1", "")
				f.runWrite("bob", authoredRequest)
				present = f.expectWrite("admin", f.newUpdate(present, func(e *pb.Entitlement) { e.Actions = []string{"*"} }), succeeded).Entitlement
				endAuthority(f)
				if update.isWider {
					f.expectWrite("other", f.newUpdate(present, update.edit), apierror.FailedPrecondition, "would revive")
				} else {
					present = f.expectWrite("other", f.newUpdate(present, update.edit), succeeded).Entitlement
				}
				if update.isWider && ending == "removed role" {
					f.expectWrite("admin", f.newUpdate(present, update.edit), apierror.FailedPrecondition, "would revive")
				} else {
					f.expectWrite("admin", f.newUpdate(present, update.edit), succeeded)
				}
				f.reopen(Options{})
				result := f.applyWrites("bob", f.parseWrite(authoredRequest))[0]
				if result.GetRequest().GetState() == pb.AccessRequest_PENDING {
					result = f.applyWrites("dave", f.parseWrite(`approve_request {request_id: %q}`, result.Request.RequestId))[0]
				}
				requireReason(t, apierror.FromProto(result.Error), apierror.FailedPrecondition, `defined by "author"`)
			})
		}
	}
}

func TestAuthorShowsItsGroupWithItsPresentCredential(t *testing.T) {
	f := newFixture(t)
	present := f.createAsLead("a1", "")
	f.expectRefusal("author", apierror.FailedPrecondition, authoredRequest)
	f.advanceTime(time.Hour)
	f.expectWriteBy(f.newLead("author", "a2"), f.parseWrite(authoredRequest), succeeded)
	f.expectRefusal("bob", apierror.FailedPrecondition, authoredRequest)
	f.expectWriteBy(f.newLead("author", "a2"), f.newUpdate(present, func(*pb.Entitlement) {}), succeeded)
	f.runWrite("bob", authoredRequest)
	f.advanceTime(time.Hour)
	f.runWrite("admin", issuerBinding, `subject: "author"`)
	f.runWrite("bob", authoredRequest)
}

func TestEntitlementOfATokenNeedsIssuersAsApprovers(t *testing.T) {
	f := newFixture(t)
	present := f.createAsLead("", approvalByLeads)
	f.expectWriteBy(f.newLead("author", ""), f.parseWrite(authoredCreation, ""), apierror.FailedPrecondition, "token expires")
	f.advanceTime(time.Hour)
	id := f.runWrite("bob", authoredRequest).Request.RequestId
	f.expectRefusal("dave", apierror.FailedPrecondition, `approve_request {request_id: %q}`, id)
	f.expectWriteBy(f.newLead("erin", ""), f.parseWrite(`approve_request {request_id: %q}`, id), succeeded)
	f.expectCheck("bob", "db/orders", pb.Reason_ALLOWED)

	removeApproval := func(e *pb.Entitlement) { e.RequiredApprovals, e.Approvers = 0, nil }
	f.expectWriteBy(f.newLead("erin", ""), f.newUpdate(present, removeApproval), apierror.FailedPrecondition, "token expires")
	widened := f.expectWriteBy(f.newLead("erin", ""), f.newUpdate(present, func(e *pb.Entitlement) { e.Actions = []string{"*"} }), succeeded)
	requireEqual(t, "author", widened.Entitlement.Author.Subject, "erin")
}

func TestIssuerBecomesTheAuthorOnlyByWidening(t *testing.T) {
	for action, expected := range map[string]string{"read": succeeded, "*": apierror.FailedPrecondition} {
		f := newFixture(t)
		f.runWrite("admin", issuerBinding, `subject: "other"`)
		present := f.runWrite("admin", authoredCreation, "").Entitlement
		f.expectWrite("other", f.newUpdate(present, func(e *pb.Entitlement) {
			e.Actions, e.Author = []string{action}, &pb.EntitlementAuthor{Subject: "admin"}
		}), succeeded)
		f.runWrite("admin", `remove_role {subject: "other" role: "issuer"}`)
		f.expectWrite("bob", f.parseWrite(authoredRequest), expected)
	}
}

func TestEntitlementOfFormat2EndsOnlyForItsAuthor(t *testing.T) {
	f := newFormat1Fixture(t)
	f.apply(&wire.LogEntry{ClusterFormat: uint32(Format2)})
	present := f.createAsLead("a1", "")
	requireEqual(t, "author is stored", present.Author != nil, false)
	f.runWrite("author", authoredRequest)
	setAuthor := func(e *pb.Entitlement) { e.Author = &pb.EntitlementAuthor{Subject: "admin"} }
	f.expectWrite("other", f.newUpdate(present, setAuthor), apierror.FailedPrecondition, "cluster format 3")

	f.apply(&wire.LogEntry{ClusterFormat: uint32(Format3)})
	f.expectWrite("admin", f.newUpdate(present, setAuthor), succeeded)
	f.advanceTime(time.Hour)
	f.expectRefusal("author", apierror.FailedPrecondition, authoredRequest)
	f.runWrite("bob", authoredRequest)
}
