package replay

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayRepeatsTheLastAuditRetentionUnlessOneWasSetSince(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, laterAge := range []time.Duration{0, 2 * year} {
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) { f.IssueGrant("alice", time.Hour) })
		lost.ExpectWrite("admin", lost.NewAuditRetention(time.Hour, 0), statetest.Succeeded)
		lost.ExpectWrite("admin", lost.NewAuditRetention(year, 0), statetest.Succeeded)
		lost.RunWrite("admin", `set_audit_retention {retention {max_bytes: 16777216}}`)
		acceptDataLoss(own)
		if laterAge != 0 {
			own.ExpectWriteBy(statetest.RecoveryCaller, own.NewAuditRetention(laterAge, 0), statetest.Succeeded)
		}
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, "retention", own.Machine.GetSummary().GetAuditHead().MaxAge, max(year, laterAge))
	}
}
