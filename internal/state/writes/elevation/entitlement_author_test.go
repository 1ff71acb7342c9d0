package elevation_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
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
func newLead(f *statetest.Fixture, subject, serial string) *wire.Caller {
	caller := statetest.NewIssuedCaller(subject, "leads")
	caller.Groups, caller.CertificateSerial = []string{"leads"}, serial
	caller.NotAfterUnixNanos = int64(f.Now.Add(time.Hour))
	return caller
}

func createAsLead(f *statetest.Fixture, serial, fields string) *pb.Entitlement {
	f.RunWrite("admin", issuerBinding, `group: "leads"`)
	f.RunWrite("admin", issuerBinding, `subject: "other"`)
	return f.ExpectWriteBy(newLead(f, "author", serial), f.ParseWrite(authoredCreation, fields), statetest.Succeeded).Entitlement
}

var authorityEndings = map[string]func(*statetest.Fixture){
	"revoked certificate": func(f *statetest.Fixture) { f.ExpectWrite("admin", f.NewRevokeCertificate("a1"), statetest.Succeeded) },
	"expired certificate": func(f *statetest.Fixture) { f.AdvanceTime(time.Hour) },
	"retired authority":   func(f *statetest.Fixture) { f.ExpectWrite("admin", f.NewRetireAuthority("leads"), statetest.Succeeded) },
	"removed role":        func(f *statetest.Fixture) { f.RunWrite("admin", `remove_role {group: "leads" role: "issuer"}`) },
	"suspension":          func(f *statetest.Fixture) { f.RunWrite("admin", `suspend_subject {subject: "author"}`) },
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
				f := statetest.NewFixture(t)
				present := createAsLead(f, "a1", "")
				f.RunWrite("bob", authoredRequest)
				present = f.ExpectWrite(
					"admin",
					f.NewUpdate(present, func(e *pb.Entitlement) { e.Actions = []string{"*"} }),
					statetest.Succeeded,
				).Entitlement
				endAuthority(f)
				if update.isWider {
					f.ExpectWrite("other", f.NewUpdate(present, update.edit), apierror.FailedPrecondition, "would revive")
				} else {
					present = f.ExpectWrite("other", f.NewUpdate(present, update.edit), statetest.Succeeded).Entitlement
				}
				if update.isWider && ending == "removed role" {
					f.ExpectWrite("admin", f.NewUpdate(present, update.edit), apierror.FailedPrecondition, "would revive")
				} else {
					f.ExpectWrite("admin", f.NewUpdate(present, update.edit), statetest.Succeeded)
				}
				f.ReopenMachine(state.Options{})
				result := f.ApplyWrites("bob", f.ParseWrite(authoredRequest))[0]
				if result.GetRequest().GetState() == pb.AccessRequest_PENDING {
					result = f.ApplyWrites("dave", f.ParseWrite(`approve_request {request_id: %q}`, result.Request.RequestId))[0]
				}
				statetest.RequireReason(t, apierror.FromProto(result.Error), apierror.FailedPrecondition, `defined by "author"`)
			})
		}
	}
}

func TestAuthorShowsItsGroupWithItsPresentCredential(t *testing.T) {
	f := statetest.NewFixture(t)
	present := createAsLead(f, "a1", "")
	f.ExpectRefusal("author", apierror.FailedPrecondition, authoredRequest)
	f.AdvanceTime(time.Hour)
	f.ExpectWriteBy(newLead(f, "author", "a2"), f.ParseWrite(authoredRequest), statetest.Succeeded)
	f.ExpectRefusal("bob", apierror.FailedPrecondition, authoredRequest)
	f.ExpectWriteBy(newLead(f, "author", "a2"), f.NewUpdate(present, func(*pb.Entitlement) {}), statetest.Succeeded)
	f.RunWrite("bob", authoredRequest)
	f.AdvanceTime(time.Hour)
	f.RunWrite("admin", issuerBinding, `subject: "author"`)
	f.RunWrite("bob", authoredRequest)
}

func TestEntitlementOfATokenNeedsIssuersAsApprovers(t *testing.T) {
	f := statetest.NewFixture(t)
	present := createAsLead(f, "", approvalByLeads)
	f.ExpectWriteBy(newLead(f, "author", ""), f.ParseWrite(authoredCreation, ""), apierror.FailedPrecondition, "token expires")
	f.AdvanceTime(time.Hour)
	id := f.RunWrite("bob", authoredRequest).Request.RequestId
	f.ExpectRefusal("dave", apierror.FailedPrecondition, `approve_request {request_id: %q}`, id)
	f.ExpectWriteBy(newLead(f, "erin", ""), f.ParseWrite(`approve_request {request_id: %q}`, id), statetest.Succeeded)
	f.ExpectCheck("bob", "db/orders", pb.Reason_ALLOWED)

	removeApproval := func(e *pb.Entitlement) { e.RequiredApprovals, e.Approvers = 0, nil }
	f.ExpectWriteBy(newLead(f, "erin", ""), f.NewUpdate(present, removeApproval), apierror.FailedPrecondition, "token expires")
	widened := f.ExpectWriteBy(newLead(f, "erin", ""), f.NewUpdate(present, func(e *pb.Entitlement) { e.Actions = []string{"*"} }),
		statetest.Succeeded)
	testutil.RequireEqual(t, "author", widened.Entitlement.Author.Subject, "erin")
}

func TestIssuerBecomesTheAuthorOnlyByWidening(t *testing.T) {
	for action, expected := range map[string]string{"read": statetest.Succeeded, "*": apierror.FailedPrecondition} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", issuerBinding, `subject: "other"`)
		present := f.RunWrite("admin", authoredCreation, "").Entitlement
		f.ExpectWrite("other", f.NewUpdate(present, func(e *pb.Entitlement) {
			e.Actions, e.Author = []string{action}, &pb.EntitlementAuthor{Subject: "admin"}
		}), statetest.Succeeded)
		f.RunWrite("admin", `remove_role {subject: "other" role: "issuer"}`)
		f.ExpectWrite("bob", f.ParseWrite(authoredRequest), expected)
	}
}

func TestEntitlementOfFormat2EndsOnlyForItsAuthor(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	present := createAsLead(f, "a1", "")
	testutil.RequireEqual(t, "author is stored", present.Author != nil, false)
	f.RunWrite("author", authoredRequest)
	setAuthor := func(e *pb.Entitlement) { e.Author = &pb.EntitlementAuthor{Subject: "admin"} }
	f.ExpectWrite("other", f.NewUpdate(present, setAuthor), apierror.FailedPrecondition, "cluster format 3")

	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format3)})
	f.ExpectWrite("admin", f.NewUpdate(present, setAuthor), statetest.Succeeded)
	f.AdvanceTime(time.Hour)
	f.ExpectRefusal("author", apierror.FailedPrecondition, authoredRequest)
	f.RunWrite("bob", authoredRequest)
}

func TestEntitlementOfFormat2NeedsItsAuthorsCredentialInFormat4(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	present := createAsLead(f, "a1", "")
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format4)})
	f.ExpectRefusal("bob", apierror.FailedPrecondition, authoredRequest)
	f.ExpectWriteBy(newLead(f, "author", "a2"), f.NewUpdate(present, func(*pb.Entitlement) {}), statetest.Succeeded)
	f.RunWrite("bob", authoredRequest)
}
