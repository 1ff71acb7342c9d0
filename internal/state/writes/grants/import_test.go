package grants_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRepeatedImportNeitherDuplicatesNorRevives(t *testing.T) {
	f := statetest.NewFixture(t)
	results := f.ApplyWrites("admin", f.NewImport("alice", statetest.ImportLifetime), f.NewImport("bob", statetest.ImportLifetime),
		f.NewImport("alice", statetest.ImportLifetime))
	statetest.RequireReason(t, apierror.FromProto(results[2].Error), apierror.AlreadyImported, results[0].Grant.GrantId)
	f.ExpectWrite("admin", f.NewRevoke(results[0].Grant), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewAddRole("other-admin", "admin"), statetest.Succeeded)
	f.SkipDays(3)

	respell := func(request *pb.GrantRequest) { request.Actions, request.Reason = []string{"read", "write"}, "edited" }
	f.ExpectWrite("other-admin", f.NewImport("alice", statetest.ImportLifetime, respell), apierror.AlreadyImported)
	f.ExpectWrite("other-admin", f.NewImport("bob", statetest.ImportLifetime), apierror.AlreadyImported)
	f.ExpectWrite("bob", f.NewImport("bob", statetest.ImportLifetime), apierror.PermissionDenied)
	f.ExpectCheck("alice", "docs/a", pb.Reason_NO_GRANT) // The revoked grant has been purged.
	testutil.RequireEqual(t, "grant count", f.CountKeys(keyspace.PrefixGrant), 1)

	f.SkipDays(40)
	testutil.RequireEqual(t, "import key count", f.CountKeys(keyspace.PrefixImport), 0)
	f.ExpectWrite("admin", f.NewImport("alice", statetest.ImportLifetime), apierror.InvalidArgument, "is not after the cluster's time")
}

func TestEachFieldOfAnImportedGrantDistinguishesIt(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, edit := range []func(*pb.GrantRequest){
		func(*pb.GrantRequest) {},
		func(r *pb.GrantRequest) { r.Subject = "bob" },
		func(r *pb.GrantRequest) { r.Subject, r.Resource = "alic", "edocs/**" },
		func(r *pb.GrantRequest) { r.Actions = []string{"readwrite"} },
		func(r *pb.GrantRequest) { r.NotBefore = statetest.StartTime.ToProto() },
		func(r *pb.GrantRequest) { r.ExpiresAt.Nanos++ },
		func(r *pb.GrantRequest) { r.DelegationDepth = 0 },
	} {
		f.ExpectWrite("admin", f.NewImport("alice", time.Hour, edit), statetest.Succeeded)
	}
	useTTL := func(r *pb.GrantRequest) { r.ExpiresAt, r.Ttl = nil, durationpb.New(time.Hour) }
	f.ExpectWrite("admin", f.NewImport("alice", time.Hour, useTTL), apierror.InvalidArgument, "expires_at")
}

func TestResumedImportDoesNotUndoASubjectRevocation(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewRevokeSubject("carol"), statetest.Succeeded)
	// The import is interrupted after a row that expires long before the others.
	results := f.ApplyWrites("admin", f.NewImport("alice", time.Hour), f.NewRevokeSubject("bob"), f.NewImport("bob", time.Hour))
	statetest.RequireReason(t, apierror.FromProto(results[2].Error), apierror.SubjectRevoked)
	f.SkipDays(3)

	f.ExpectWrite("admin", f.NewImport("carol", statetest.ImportLifetime), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewImport("bob", statetest.ImportLifetime), apierror.SubjectRevoked)
	f.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
	f.IssueGrant("bob", time.Hour)
	include := func(request *pb.GrantRequest) { request.ImportOptions.IncludeRevokedSubjects = true }
	f.ExpectWrite("admin", f.NewImport("bob", statetest.ImportLifetime, include), statetest.Succeeded)

	f.SkipDays(40)
	testutil.RequireEqual(t, "block count", f.CountKeys(keyspace.PrefixRevokedSubject), 0)
}

func TestAnnouncedImportRemembersRevocationsBeforeItsFirstRow(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ClockFailure = apierror.ClockEvidenceMissing
	f.RunWrite("admin", `record_import {last_expires_at {%v}}`, statetest.NewTimestamp(time.Hour))
	f.ExpectWrite("admin", f.NewRevokeSubject("bob"), statetest.Succeeded)
	f.ClockFailure = ""
	f.ExpectWrite("admin", f.NewImport("bob", time.Hour), apierror.SubjectRevoked)
	f.ExpectWrite("admin", f.NewImport("alice", time.Hour), statetest.Succeeded)
}

func TestImportedRowIsRecognizedAfterASuspensionOrGroupDeletion(t *testing.T) {
	const rowFormat = `add_member {group: "sre" subject: "alice" expires_at {seconds: %d} import_options {}}`
	f := statetest.NewFixture(t)
	expirySeconds := f.Now.Add(time.Hour).ToProto().Seconds
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", rowFormat, expirySeconds)
	f.ExpectWrite("admin", f.NewImport("alice", time.Hour), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewSuspension("alice"), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewImport("alice", time.Hour), apierror.AlreadyImported)
	f.ExpectWrite("admin", f.NewImport("alice", 2*time.Hour), apierror.FailedPrecondition)
	f.ExpectWrite("bob", f.NewImport("alice", time.Hour), apierror.PermissionDenied)
	f.ExpectRefusal("admin", apierror.AlreadyImported, rowFormat, expirySeconds)
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	f.ExpectRefusal("admin", apierror.AlreadyImported, rowFormat, expirySeconds)
}
