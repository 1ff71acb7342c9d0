package storage_test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage"
)

// The log entries and audit records that the histories of formats 2 to 5 add together.
const (
	format5EntryCount  = format4EntryCount + 38
	format5RecordCount = format4RecordCount + 39
)

// writeFormat5History raises the cluster format to 5, and runs the writes that need it.
func writeFormat5History(t *testing.T, disk *storage.Disk) {
	raiseFrozenFormat(t, disk, migration.Format5)
	statetest.WriteFormat5History(newFrozenWriter(t, disk, 6000))
}

func verifyFormat5State(t *testing.T, disk *storage.Disk) {
	expectFrozenChecks(t, disk, statetest.Format5Checks)
	summary := disk.GetMachine().GetSummary()
	horizon, now := model.Horizon{Index: summary.Index, Floor: summary.Floor}, model.Interval{Earliest: summary.Floor, Latest: summary.Floor}
	for subject, expected := range map[string]pb.Reason{"device-user": pb.Reason_ALLOWED, "anyone": pb.Reason_DENIED_BY_RULE} {
		decision := disk.GetMachine().GetIndex().Decide(model.Query{Subject: subject, Action: "read", Resource: "frozen/a"}, horizon, now)
		testutil.RequireEqual(t, "check of "+subject+" under the deny rule", decision.Reason, expected)
	}
	testutil.RequireEqual(t, "the linked subject is suspended", summary.Access.IsSuspended("user:leaver"), true)
	testutil.RequireEqual(t, "generation of the trust record", summary.Trust.Generation, 2)
	testutil.RequireEqual(t, "the trust record has both server keys",
		strings.Count(fmt.Sprint(summary.Trust.Machines), "server_keys"), 2)
	verifyFrozenOwners(t, disk)
	verifyFormat4State(t, disk)

	runWrite := newFrozenWriter(t, disk, 6100)
	runWrite("tenant", `grant {group: "acme.team" resource: "acme/a" action_sets: "acme.viewer" ttl {seconds: 60}}`)
	expectFrozenRefusal(t, disk, apierror.FailedPrecondition, `set_owner {operation_id: %q items: "group managed" owner: "other"}`)
	isAuditor := func() bool {
		return disk.GetMachine().GetSummary().Access.IsAuthorized(newFrozenCaller("returning"), access.ReadAnyRecord, access.Cluster)
	}
	testutil.RequireEqual(t, "the dormant role applies", isAuditor(), false)
	runWrite("admin", `confirm_person {subject: "returning" identity: RETURNING}`)
	testutil.RequireEqual(t, "the confirmed role applies", isAuditor(), true)
}

func verifyFrozenOwners(t *testing.T, disk *storage.Disk) {
	reader, err := disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	response, err := reader.ListGrants(newFrozenCaller("admin"), &pb.ListGrantsRequest{Subject: "device-user"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "owner and condition", response.Grants[0].Owner+" "+response.Grants[0].Condition, "file device")
}
