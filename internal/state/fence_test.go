package state_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func newFencedWrite(f *statetest.Fixture, group string) *pb.Write {
	request := &pb.CreateGroupRequest{OperationId: f.NewID(), Group: group}
	return &pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: request}, Fence: &pb.Fence{Item: "lock", OwnerPrefix: "first-"}}
}

func TestFenceRefusesAWriteOnceTheOwnerHasChanged(t *testing.T) {
	f := statetest.NewFixture(t)
	expectReason := func(caller string, write *pb.Write, reason string) {
		t.Helper()
		result := f.ApplyEntry(f.NewEntry(statetest.NewCaller(caller), write)).Results[0].Writes[0]
		statetest.RequireReason(t, apierror.FromProto(result.Error), reason)
	}
	expectReason("admin", newFencedWrite(f, "a"), apierror.FailedPrecondition)
	expectReason("alice", newFencedWrite(f, "a"), apierror.PermissionDenied)
	f.RunWrite("admin", `set_owner {items: "lock" owner: "first-1"}`)
	accepted := newFencedWrite(f, "a")
	expectReason("admin", accepted, statetest.Succeeded)
	f.RunWrite("admin", `set_owner {items: "lock" owner: "second-1" previous_owner: "first-1"}`)
	expectReason("admin", accepted, statetest.Succeeded) // A retry gets the recorded outcome.
	expectReason("admin", newFencedWrite(f, "b"), apierror.FailedPrecondition)

	batch := &pb.BatchWriteRequest{Atomic: true, Writes: []*pb.Write{newFencedWrite(f, "b"), newFencedWrite(f, "c")}}
	atomic, failure := writekind.NewAtomicWrite(batch)
	statetest.RequireReason(t, failure, statetest.Succeeded)
	expectReason("admin", atomic, apierror.FailedPrecondition)
	batch.Writes[0].Fence = nil
	_, failure = writekind.NewAtomicWrite(batch)
	testutil.RequireEqual(t, "refused field", failure.Metadata["field"], "writes[1].fence")
}

func TestFenceNeedsFormat6(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format5)})
	statetest.RequireReason(t, state.CheckFormat(f.Machine.GetSummary(), newFencedWrite(f, "a")), apierror.FailedPrecondition)
}
