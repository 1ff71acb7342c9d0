package backup

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

// unorderedCluster fails the test for a batch in which the SDK could not send a write again.
type unorderedCluster struct{ stateCluster }

func (c unorderedCluster) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	later := writekind.OrderSet{}
	for _, write := range slices.Backward(request.Writes) {
		testutil.RequireEqual(c, "a later write of the batch ends this one", !writekind.IsRevocation(write) && later.DependsOnOrder(write), false)
		later.AddWrite(write)
	}
	return c.stateCluster.BatchWrite(ctx, request)
}

func TestReplayAfterAClockFailureLeavesNoEntryOfAFormerUser(t *testing.T) {
	lost, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	provisionDana(lost)
	lost.RunWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
	acceptDataLoss(own)
	for _, own.ClockFailure = range []string{apierror.ClockEvidenceMissing, "", ""} {
		_, err := ReplayAudit(t.Context(), unorderedCluster{stateCluster{own}}, exportHistory(lost))
		testutil.RequireEqual(t, "the replay succeeds", err == nil, own.ClockFailure == "")
		testutil.RequireEqual(t, "users", describeUsers(own), "")
	}
	testutil.RequireEqual(t, "the subject has a former user", own.OpenTables().GetSubjectHistory("dana").FormerEntryId != "", true)
}

func TestReplayFailsWithTheExportOfAnEarlierDataLoss(t *testing.T) {
	lost, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	lost.ExpectWrite("admin", lost.NewRevokeSubject("alice"), statetest.Succeeded)
	recoverHistory(lost, own)
	own.IssueGrant("bob", time.Hour)
	acceptDataLoss(own)
	requireErrorText(t, replayHistory(lost, own), "an earlier data loss")
}

func TestReplayOfALongerExportBlocksTheImportOfARevokedSubject(t *testing.T) {
	lost, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	lost.ExpectWrite("admin", lost.NewRevokeSubject("alice"), statetest.Succeeded)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	lost.ApplyWrites("admin", lost.NewImport("bob", time.Hour), lost.NewRevokeSubject("alice"))
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.AcceptGrantsAsRecovery()
	own.ExpectWrite("admin", own.NewImport("alice", time.Hour), apierror.SubjectRevoked)
}
