package sequencer

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/clock"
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

// The pacer takes any delay above its target for a queue. See "Jitter" in journal/decisions/write-path.md.
func TestKnownIssueJitterOfDistantReplicasShrinksTheWindow(t *testing.T) {
	load := modelLoad{
		offeredPerTick: 2000, writesPerCall: 1000, appliedPerTick: 1500,
		delay: 200 / clock.MillisecondsPerTick, meanJitter: 50 / clock.MillisecondsPerTick, isShared: true,
	}
	rate, _, _ := load.runLoad()
	testutil.ExpectFailure(t, "of the replicas' capacity", func() error {
		if percentage := 100 * rate / (load.appliedPerTick * int(ticksPerSecond)); percentage < 80 {
			return fmt.Errorf("the load uses %d%% of the replicas' capacity, expected at least 80%%", percentage)
		}
		return nil
	})
}
