package tables

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
)

func TestRecentOperationsExcludeNewIDsAndNoUsedOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	now := 1_800_000_000 * model.Time(time.Second)
	recent := newRecentOperations()
	var used []keyspace.OperationID
	excludedCount := 0
	for range 5 * operationsPerGeneration {
		now = now.Add(time.Millisecond)
		skew := time.Duration(random.NormFloat64() * float64(time.Second))
		id := keyspace.GetFirstOperationID(now.Add(skew))
		binary.BigEndian.PutUint64(id[8:], random.Uint64())
		if !recent.mayHaveOutcome(id) {
			excludedCount++
		}
		recent.addID(id)
		used = append(used, id)
		testutil.RequireEqual(t, "a used ID may have an outcome", recent.mayHaveOutcome(used[random.IntN(len(used))]), true)
	}
	testutil.RequireEqual(t, "99% of the new IDs need no read", excludedCount > len(used)*99/100, true)
}
