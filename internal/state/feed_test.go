package state_test

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/memorykv"
)

func TestCopyOfAScopeDecidesAsTheReplicaDoes(t *testing.T) {
	for seed := range uint64(4) {
		history := statetest.RecordRandomHistory(t, seed)
		f := statetest.NewFixtureOnStore(t, statetest.OpenStore(t, memorykv.NewVolume()))
		var copies []*statetest.ScopedCopy
		for position, recorded := range history {
			if position%30 == 0 {
				copies = append(copies, f.CopyScope([]string{"**", "docs/a", "*/a", "docs/a/**"}[len(copies)%4]))
			}
			applied, err := f.Machine.Apply([]state.Entry{recorded.Entry})
			testutil.RequireNoError(t, err)
			f.Now = applied.Summary.Floor
			for _, c := range copies {
				c.ApplyNewEntries()
				for _, subject := range statetest.AllCallers {
					query := model.Query{Subject: subject, Action: "read", Resource: "docs/a"}
					actual := c.Index.Decide(query, model.Horizon{Index: recorded.Index, Floor: f.Now}, f.GetInterval())
					expected := f.DecideCheck(subject, query.Resource)
					// Below the present entry, ChangedIndex depends on what has been reclaimed.
					actual.ChangedIndex = max(actual.ChangedIndex, recorded.Index-1)
					expected.ChangedIndex = max(expected.ChangedIndex, recorded.Index-1)
					testutil.RequireEqual(t, fmt.Sprintf("decision for %s in %v at index %d of seed %d", subject, c.Scope, recorded.Index, seed), actual,
						expected)
				}
			}
		}
	}
}

func TestCopyOfAScopeHoldsNoOtherGrant(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueChain()
	other, part := f.CopyScope("mail/**"), f.CopyScope("docs/b")
	f.IssueChain()
	other.ApplyNewEntries()
	part.ApplyNewEntries()
	testutil.RequireEqual(t, "grants in mail/**", other.Index.GetGrantCount(), 0)
	testutil.RequireEqual(t, "grants in docs/b", part.Index.GetGrantCount(), 2)
}
