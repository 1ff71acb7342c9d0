package tables_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

// countPurgeEntries revokes delegable grants among many buckets, and returns the entries that their purge takes.
// The expired delegations of some are still listed, but a restart does not load them into the check index.
func countPurgeEntries(t *testing.T, restarts bool) (entryCount int) {
	f := statetest.NewFixture(t)
	for hours := 1; hours < 100; hours += 3 {
		f.IssueGrant("other", time.Duration(hours)*time.Hour)
	}
	var revocations []*pb.Write
	for number := range 40 {
		parent := f.IssueGrant(fmt.Sprint("job:", number), statetest.LastingTTL)
		if revocations = append(revocations, f.NewRevoke(parent)); number%2 == 0 {
			f.RepeatWrite(parent.Subject, 50, func() *pb.Write {
				delegation := f.NewDelegation(parent, "step")
				delegation.GetDelegate().Ttl = durationpb.New(time.Second)
				return delegation
			})
		}
	}
	f.AdvanceTime(2 * time.Second)
	f.ApplyWrites("admin", revocations...)
	for f.StartPurge(); f.IsPurging(); entryCount++ {
		if restarts {
			f.ReopenMachine(state.Options{})
		}
		f.AdvanceTime(time.Millisecond)
	}
	return entryCount
}

func TestPurgeSkipsEmptyBucketsAtTheSamePaceAfterARestart(t *testing.T) {
	entryCount := countPurgeEntries(t, false)
	testutil.RequireEqual(t, "entries of a replica that restarts", countPurgeEntries(t, true), entryCount)
	if entryCount < 8 || entryCount > 10 {
		t.Errorf("the purge took %d entries, expected 8 to 10: a step for each listed delegation, and none for an empty bucket", entryCount)
	}
}
