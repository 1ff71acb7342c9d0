package backup

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/tables"
)

func TestKnownIssueReplayRefusesAnExportThatEndsBeforeABackupsUncommittedEntries(t *testing.T) {
	committed, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	own.IssueGrant("bob", time.Hour)
	// Like the restore of an offline backup, this data loss has no commit index.
	acceptDataLoss(own)
	testutil.ExpectFailure(t, "has nothing that the cluster lacks", func() error { return replayHistory(committed, own) })
}
