package groups_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

// Apply reads paths, cycles and limits from the check index, whose layout depends on restarts and on reclamation.
func TestGroupWritesGiveEqualResultsWhateverTheBatchesAndRestarts(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 3))
		subjects := []string{"alice", "bob", "carol"}
		f := statetest.NewFixture(t)
		replica := statetest.NewFixture(t)
		generator := groupload.NewGenerator(random, subjects, subjects)
		var batch []state.Entry
		var expected []*pb.WriteResult
		for range 2000 {
			f.Now = f.Now.Add(time.Duration(random.IntN(100)) * time.Millisecond)
			if random.IntN(300) == 0 {
				f.Now = f.Now.Add(45 * time.Minute)
			}
			step := generator.DrawStep()
			_, operationID := writekind.GetRequest(step.Write)
			*operationID = f.NewID()
			data := f.NewEntry(statetest.NewCaller(cmp.Or(step.Caller, "admin")), step.Write)
			applied := f.ApplyEntry(data)
			result := applied.Results[0].Writes[0]
			if result.Error == nil {
				generator.ObserveResult(step.Write, result)
			}
			batch = append(batch, state.Entry{Index: applied.Summary.Index, Term: 1, Hash: applied.Summary.Hash, Data: data})
			expected = append(expected, result)
			if random.IntN(20) > 0 {
				continue
			}

			replica.ReopenMachine(state.Options{ReclaimBudget: 1})
			actual, err := replica.Machine.Apply(batch)
			testutil.RequireNoError(t, err)
			for position, result := range actual.Results {
				testutil.RequireEqual(t, fmt.Sprint("seed ", seed, ", ", batch[position].Data), result.Writes[0].String(), expected[position].String())
			}
			batch = nil
			expected = nil
			replica.Now = f.Now
			for range 20 {
				query := groupload.DrawQuery(random, subjects)
				replica.ExpectCheck(query.Subject, query.Resource, f.DecideCheck(query.Subject, query.Resource).Reason)
			}
		}
	}
}
