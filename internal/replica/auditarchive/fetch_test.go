package auditarchive

import (
	"os"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestVoterFetchesTheRecordsBeforeALostRange(t *testing.T) {
	f := newSealedFixture(t)
	olderCopy := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(olderCopy, os.DirFS(f.a.options.Directory)))
	f.sendGrants("admin")
	f.a, f.b = f.newVoter("a1", olderCopy), f.newVoter("b1", t.TempDir())
	f.advanceTime(fetchRetryDelay)
	f.advanceTime(fetchRetryDelay)
	f.b.expectHistory("root", 1, "LOST")
	testutil.RequireEqual(t, "lost_record_count", f.b.GetStatus().LostRecordCount, f.a.GetStatus().LostRecordCount)
}

func TestReplacedVoterFetchesEverySegmentThatFits(t *testing.T) {
	f := newSealedFixture(t)
	f.advanceTime(maxUnsealedAge)
	replaceDisk := func(budgetPercent uint64) {
		f.a = f.newVoter("a1", t.TempDir())
		f.a.options.MaxBytes = f.b.GetStatus().SizeBytes * budgetPercent / 100
		f.advanceTime(fetchRetryDelay)
	}
	replaceDisk(105)
	f.a.expectHistory("root", 1, "")
	replaceDisk(80)
	f.a.expectHistory("root", 0, "OVER_BUDGET")
}
