package accesscontrol_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestRetiredAuthorityIsRefusedInApply(t *testing.T) {
	f := statetest.NewFixture(t)
	oldAdmin := statetest.NewIssuedCaller("admin", "intermediate", "old")
	newAdmin := statetest.NewIssuedCaller("admin", "new")
	f.ExpectWriteBy(oldAdmin, f.NewRetireAuthority("old"), apierror.FailedPrecondition, "own certificate")
	invalid := f.NewRetireAuthority("old")
	invalid.GetRetireAuthority().KeyFingerprint = "abcd"
	f.ExpectWriteBy(newAdmin, invalid, apierror.InvalidArgument, "key_fingerprint")

	before := f.Machine.GetSummary().Access
	entry := f.NewEntry(newAdmin, f.NewRetireAuthority("old"))
	entry.Proposals = append(entry.Proposals, &wire.Proposal{Caller: oldAdmin, Writes: []*pb.Write{f.NewGrant("x", time.Hour)}})
	statetest.RequireReason(t, apierror.FromProto(f.ApplyEntry(entry).Results[1].Writes[0].Error), apierror.Unauthenticated, "retired")
	statetest.RequireReason(t, before.AuthenticateByFloor(oldAdmin, 0), statetest.Succeeded)

	f.ReopenMachine(state.Options{})
	f.ExpectWriteBy(oldAdmin, f.NewRevokeSubject("x"), apierror.Unauthenticated, "retired")
	statetest.RequireReason(t, f.Machine.GetSummary().Access.AuthenticateForRecovery(oldAdmin, 0), apierror.Unauthenticated, "retired")
	f.ExpectWriteBy(newAdmin, f.NewGrant("x", time.Hour), statetest.Succeeded)

	f.ExpectWriteBy(newAdmin, f.NewRetireAuthority("other intermediate"), statetest.Succeeded)
	f.ExpectWriteBy(statetest.NewIssuedCaller("admin", "other intermediate", "new"), f.NewRevokeSubject("x"), apierror.Unauthenticated,
		"retired")
}

func TestRequestThatReliesOnRetiredAuthorityCannotBeApproved(t *testing.T) {
	f := statetest.NewFixture(t)
	approved := f.RequestAccess(2)
	f.ExpectWriteBy(statetest.NewIssuedCaller("bob", "old"), f.NewApproval(approved), statetest.Succeeded)
	requested := f.ExpectWriteBy(statetest.NewIssuedCaller("alice", "old"), f.NewRequest("docs"), statetest.Succeeded).Request
	f.ExpectWrite("admin", f.NewRetireAuthority("old"), statetest.Succeeded)
	for _, request := range []*pb.AccessRequest{approved, requested} {
		f.ExpectWrite("carol", f.NewApproval(request), apierror.FailedPrecondition, "retired")
	}
}

func TestRetirementLeavesNoTraceInFormat1(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	write := f.NewRetireAuthority("old")
	sequence := f.Machine.GetSummary().GetLastAuditSequence()
	f.ExpectWrite("admin", write, apierror.FailedPrecondition, "upgrade")
	testutil.RequireEqual(t, "last audit sequence", f.Machine.GetSummary().GetLastAuditSequence(), sequence)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	f.ExpectWrite("admin", write, statetest.Succeeded)
}

// Any authority can choose the serial numbers that it issues.
func TestRecoverySerialOfAnotherSubjectIsRefused(t *testing.T) {
	forged := proto.CloneOf(statetest.RecoveryCaller)
	forged.Subject = "partner:mallory"
	for name, f := range map[string]*statetest.Fixture{
		"format 2":                 statetest.NewFixture(t),
		"raised in the quarantine": statetest.NewFormat1Fixture(t),
	} {
		f.ApplyEntry(statetest.NewDataLossEntry())
		f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
		for range 2 {
			policy := f.Machine.GetSummary().Access
			testutil.RequireEqual(t, name+": the forged certificate is an admin", policy.IsAuthorized(forged, access.AddRole, access.Cluster), false)
			testutil.RequireEqual(
				t,
				name+": the recovery certificate is an admin",
				policy.IsAuthorized(statetest.RecoveryCaller, access.AddRole, access.Cluster),
				true,
			)
			f.ReopenMachine(state.Options{})
		}
	}
}
