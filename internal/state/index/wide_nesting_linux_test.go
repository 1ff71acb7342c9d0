package index

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

var wideNestingSeedCount = flag.Uint64("wide-nesting-seed-count", 2, "the number of random graphs with wide nesting")

// appendWideEntry is appendEntry for a graph in which a few groups have more parents than one nesting visits.
func (h *graphHistory) appendWideEntry() []func(*Index) {
	floor := h.floors[len(h.floors)-1].Add(model.RetryWindow / 3)
	h.floors = append(h.floors, floor)
	h.writes = nil
	index, position := h.getLastIndex(), 0
	addRecord := func(record model.Record) {
		position++
		record.ID, record.NotBefore = newTestID(index, position), floor
		record.ExpiresAt = floor.Add(graphStep + h.drawDuration(200))
		h.addRecord(&graphRecord{Record: record})
	}
	drawGroup := func() string { return h.drawName("n", h.groupCount) }
	hub := drawGroup()
	for range pickOne(h.random, 0, 0, maxDescendantSteps-10, maxDescendantSteps+30) {
		addRecord(model.Record{Subject: model.GetGroupKey(hub), MemberOf: h.drawName("top", 500)})
	}
	for range 20 {
		addRecord(model.Record{Subject: h.drawGrantee(60), MemberOf: pickOne(h.random, hub, drawGroup(), drawGroup(), drawGroup())})
		grantee := model.GetGroupKey(pickOne(h.random, drawGroup(), h.drawName("top", 500)))
		addRecord(model.Record{Subject: grantee, Permission: model.Permission{Resource: h.drawName("s", 50), Actions: []string{"read"}}})
	}
	for range 4 {
		if target := h.drawLiveRecord(floor); target != nil {
			h.revokeWhere(index, func(record *graphRecord) bool { return record == target })
			h.addWrite(func(x *Index) { x.Revoke(target.ID, index) })
		}
	}
	return h.writes
}

// newBatchVerifier draws queries, and returns a function that compares their decisions at the last index with the model.
func newBatchVerifier(h *graphHistory) func(*Reader) error {
	state := h.drawState(h.getLastIndex())
	queries := make([]model.Query, 2*batchWidth+1)
	ranks, grantIDs := make([]rank, len(queries)), make([][]model.ID, len(queries))
	for position := range queries {
		queries[position] = newQuery(h.drawGrantee(0), "read", h.drawName("s", 50))
		ranks[position], grantIDs[position] = state.findBestGrants(queries[position])
	}
	return func(source *Reader) error {
		decisions := make([]model.Decision, len(queries))
		source.DecideWithinBudget(queries, state.at, state.interval, decisions, &Budget{Yield: func() bool { return true }})
		for position, actual := range decisions {
			expected := ranks[position]
			if ranksByReason[actual.Reason] != expected || expected != rankNone && !slices.Contains(grantIDs[position], actual.GrantID) {
				return fmt.Errorf("%v at %+v = %+v, expected rank %d by one of %v", queries[position], state.at, actual, expected, grantIDs[position])
			}
		}
		return nil
	}
}

func TestWideNestingChangesNoDecisionOfAConcurrentReader(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range *wideNestingSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h, x := newGraphHistory(seed), newSharedIndex(t)
			h.subjectCount, h.groupCount = 6, 80
			for range 4 {
				source := openSecondMapping(t, x)
				for range 5 {
					applyWideEntryBesideReader(t, x, source, h)
				}
			}
			var empty descendantFilter
			if empty.includesFilter(&x.unpropagatedDescendants) {
				t.Fatal("no nesting exceeded maxDescendantSteps")
			}
		})
	}
}

func applyWideEntryBesideReader(t *testing.T, x *Index, source *Reader, h *graphHistory) {
	t.Helper()
	verifyBatch, floor := newBatchVerifier(h), h.floors[h.getLastIndex()]
	writes := h.appendWideEntry()
	var isApplied atomic.Bool
	var readers sync.WaitGroup
	var err error
	readers.Go(func() {
		for isLast := false; !isLast && err == nil; {
			isLast = isApplied.Load()
			err = verifyBatch(source)
		}
	})
	x.Reclaim(floor, 1000)
	applyWrites(x, writes)
	isApplied.Store(true)
	readers.Wait()
	if err != nil {
		t.Fatal(err)
	}
}
