package backup

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/tables"
)

func TestKnownIssueReplayRefusesAnExportThatEndsBeforeUncommittedEntries(t *testing.T) {
	committed, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	own.IssueGrant("bob", time.Hour)
	acceptDataLoss(own)
	testutil.ExpectFailure(t, "has nothing that the cluster lacks", func() error { return replayHistory(committed, own) })
}

func TestKnownIssueSecondReplayRepeatsUnauditedRemovalsInFormat3(t *testing.T) {
	removalCount := countRemovalsOfSecondReplay(t, tables.Format3)
	testutil.ExpectFailure(t, "removals again", func() error {
		if removalCount > 0 {
			return fmt.Errorf("the second replay sent %d removals again", removalCount)
		}
		return nil
	})
}
