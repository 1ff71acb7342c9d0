package sequencer

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

// A revoke passes the queue, but every replica must first receive, store and apply the window before it.
func TestKnownIssueRevokeWaitsForAWindowOfAnotherCallersWrites(t *testing.T) {
	s, index, unreleasedCount := New(estimateNoSteps), uint64(1), 0
	s.pacer.window = maxWindowWeight
	s.AdmitProposal(newProposal("loader", 1, grantWrite, 10_000))
	for ; s.IsEntryDue(0); index++ {
		unreleasedCount += appendEntry(s, index, &wire.ClockRecord{})["loader"]
	}
	s.AdmitProposal(newProposal("alice", 2, revokeWrite, 1))
	testutil.RequireEqual(t, "writes of alice", appendEntry(s, index, &wire.ClockRecord{})["alice"], 1)
	testutil.ExpectFailure(t, "is released after", func() error {
		if unreleasedCount > maxEntryWeight {
			return fmt.Errorf("the revoke is released after %d writes of the loader", unreleasedCount)
		}
		return nil
	})
}
