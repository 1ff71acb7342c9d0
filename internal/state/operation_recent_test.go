package state

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestRecentOperationsExcludeNewIDsAndNoUsedOne(t *testing.T) {
	f := newFixture(t)
	recent := f.machine.recentOperations
	var used []operationID
	excludedCount := 0
	for range 5 * operationsPerGeneration {
		f.now = f.now.Add(time.Millisecond)
		skew := time.Duration(f.random.NormFloat64() * float64(time.Second))
		id, _ := parseOperationID(f.newIDAt(f.now.Add(skew)))
		if !recent.mayHaveOutcome(id) {
			excludedCount++
		}
		recent.addID(id)
		used = append(used, id)
		requireEqual(t, "a used ID may have an outcome", recent.mayHaveOutcome(used[f.random.IntN(len(used))]), true)
	}
	requireEqual(t, "99% of the new IDs need no read", excludedCount > len(used)*99/100, true)
}

func TestRetriesWithSkewedIDsKeepTheirOutcomesAcrossRestarts(t *testing.T) {
	f := newFixture(t)
	var writes []*pb.Write
	var grantIDs []string
	for range 500 {
		f.advanceTime(time.Duration(f.random.Int64N(int64(time.Second))))
		write := f.newGrant("alice", time.Hour)
		skew := time.Duration(f.random.Int64N(int64(maxSkew))) - maxSkew/2
		write.GetGrant().OperationId = f.newIDAt(f.now.Add(skew))
		writes = append(writes, write)
		grantIDs = append(grantIDs, f.expectWrite("admin", write, succeeded).Grant.GrantId)
		if f.random.IntN(20) == 0 {
			f.reopen(Options{})
		}
		for _, position := range []int{len(writes) - 1, f.random.IntN(len(writes))} {
			requireEqual(t, "grant ID of a retry", f.expectWrite("admin", writes[position], succeeded).Grant.GrantId, grantIDs[position])
		}
	}
}
