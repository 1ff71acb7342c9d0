package replay

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// newHistoryBeyondExport returns a recovered cluster with a grant to bob that follows the export.
func newHistoryBeyondExport(t *testing.T, isGrantCommitted bool) (exported, own *statetest.Fixture) {
	exported, own = newForkedHistories(t, migration.LatestFormat, grantToAlice)
	loss := statetest.NewDataLossEntry()
	loss.ColdStart.CommitIndex = own.Machine.GetSummary().Index
	if own.IssueGrant("bob", time.Hour); isGrantCommitted {
		loss.ColdStart.CommitIndex++
	}
	own.ApplyEntry(loss)
	own.AdvanceTime(0)
	own.AdvanceTime(idempotency.MaxSkew + time.Second)
	return exported, own
}

// A commit index is saved without a sync, so the grant to bob may have been acknowledged.
func TestReplayKeepsWritesBeyondBothTheExportAndTheSavedCommitIndex(t *testing.T) {
	exported, own := newHistoryBeyondExport(t, false)
	testutil.RequireNoError(t, replayHistory(exported, own))
	own.AcceptGrantsAsRecovery()
	own.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	own.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
}

func TestReplayRefusesAnExportThatEndsBeforeCommittedEntries(t *testing.T) {
	requireErrorText(t, replayHistory(newHistoryBeyondExport(t, true)), "has nothing that the cluster lacks")
}
