package state

import (
	"testing"
	"time"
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
