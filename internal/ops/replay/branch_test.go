package replay

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayRequiresTheExportThatContinuesTheBackup(t *testing.T) {
	for _, hasEarlierReplay := range []bool{false, true} {
		var grant *pb.Grant
		original, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			grantToAlice(f)
			grant = f.ApplyWrites("admin", f.NewGrant("bob", time.Hour))[0].Grant
		})
		original.ApplyWrites("admin", original.NewRevoke(grant))
		intermediate, _ := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		intermediate.RestoreState(0)
		if hasEarlierReplay {
			testutil.RequireNoError(t, replayHistory(original, intermediate))
		}
		intermediate.AcceptGrantsAsRecovery()

		own.RestoreState(0)
		err := replayHistory(intermediate, own)
		requireErrorText(t, err, "also replay the export")
		testutil.RequireEqual(t, "is ErrOtherExportNeeded", errors.Is(err, ErrOtherExportNeeded), true)
		if !hasEarlierReplay {
			testutil.RequireNoError(t, replayHistory(original, own))
		}
		own.AcceptGrantsAsRecovery()
		own.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
		own.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	}
}

// countRemovalsOfSecondReplay returns how many removals a second replay sends,
// after the first had more absent targets than the audit quota holds.
func countRemovalsOfSecondReplay(t *testing.T, format migration.Format) int {
	lost, own := newForkedHistories(t, format, grantToAlice)
	for index := range 800 {
		lost.RunWrite("admin", `create_group {group: "team-%d"}`, index)
		lost.RunWrite("admin", `delete_group {group: "team-%d"}`, index)
	}
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	report, err := RepeatRevocations(t.Context(), stateCluster{own}, exportHistory(lost))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "removal count", report.SkippedCount+report.AbsentCount, 800)
	return report.AbsentCount
}

func TestSecondReplaySkipsRemovalsBeyondTheAuditQuota(t *testing.T) {
	testutil.RequireEqual(t, "removals sent again in format 3", countRemovalsOfSecondReplay(t, migration.Format3), 0)
	testutil.RequireEqual(t, "removals sent again in format 4", countRemovalsOfSecondReplay(t, migration.Format4), 0)
}

// evictingCluster has only the security records up to lastEvictedSequence.
type evictingCluster struct {
	stateCluster
	lastEvictedSequence uint64
}

func (c evictingCluster) ExportAudit(ctx context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	response, err := c.stateCluster.ExportAudit(ctx, request)
	isEvicted := func(record *pb.AuditRecord) bool { return !record.Security && record.Sequence <= c.lastEvictedSequence }
	return &pb.ExportAuditResponse{Records: slices.DeleteFunc(response.GetRecords(), isEvicted)}, err
}

func TestReplayFindsAForkAmongEvictedRecords(t *testing.T) {
	t.Run("user from the replay", func(t *testing.T) { requireForkAmongEvictedRecords(t, true, formatUserWrite("u", "1", false, 1)) })
	t.Run("user from the push", func(t *testing.T) {
		requireForkAmongEvictedRecords(t, false, formatUserWrite("v", "1", true, 0), formatUserWrite("v", "1", false, 1))
	})
}

func requireForkAmongEvictedRecords(t *testing.T, recreatesUsers bool, userWrites ...string) {
	original, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		grantToAlice(f)
		runAdminWrites(f, formatUserWrite("u", "1", true, 0))
		for range 20 {
			f.IssueGrant("bob", time.Hour)
		}
	})
	cluster := evictingCluster{stateCluster{own}, own.Machine.GetSummary().GetLastAuditSequence()}
	acceptDataLoss(own)
	intermediate, _ := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	recoverUsers(original, intermediate, recreatesUsers)
	runAdminWrites(intermediate, `revoke_subject {subject: "alice"}`)
	runAdminWrites(intermediate, userWrites...)
	_, err := RepeatRevocations(t.Context(), cluster, exportHistory(intermediate))
	requireErrorText(t, err, ErrOtherExportNeeded.Error())
	testutil.RequireEqual(t, "users", describeUsers(own), "dana active=false")

	unrelated, _ := newForkedHistories(t, migration.LatestFormat, provisionDana)
	acceptDataLoss(unrelated)
	unrelated.AcceptGrantsAsRecovery()
	runAdminWrites(unrelated, `revoke_subject {subject: "bob"}`)
	_, err = RepeatRevocations(t.Context(), cluster, exportHistory(unrelated))
	requireErrorText(t, err, "has nothing that the cluster lacks")

	own.AcceptGrantsAsRecovery()
	own.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	own.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
}
