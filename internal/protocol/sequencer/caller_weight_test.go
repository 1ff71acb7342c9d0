package sequencer

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

func TestLargeCallerCountsTowardTheBoundsOnBytes(t *testing.T) {
	const callerBytes = 16 << 10
	s, groups, queuedCount := New(estimateNoSteps), []string{strings.Repeat("g", callerBytes)}, 0
	for ; ; queuedCount++ {
		proposal := newProposal("alice", uint64(queuedCount), revokeWrite, 1)
		if proposal.Caller.Groups = groups; !s.AdmitProposal(proposal) {
			break
		}
	}
	if (queuedCount-1)*callerBytes > maxCallerWeight*bytesPerWeight {
		t.Fatalf("the queue holds %d proposals of %d bytes", queuedCount, callerBytes)
	}
	for index := uint64(1); queuedCount > 0; index++ {
		writeCount := appendEntry(s, index, &wire.ClockRecord{})["alice"]
		if writeCount == 0 || (writeCount-1)*callerBytes > (maxEntryWeight+maxTurnWeight)*bytesPerWeight {
			t.Fatalf("entry %d holds %d proposals of %d bytes", index, writeCount, callerBytes)
		}
		queuedCount -= writeCount
		s.ObserveProgress(0, index, nil)
	}
	testutil.RequireEqual(t, "the remaining weights", [2]int{s.revocations.weight, s.revocations.windowWeight}, [2]int{})
}
