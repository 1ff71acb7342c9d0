package index

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const exceptionIndex = 6

// newChain returns an index of 20 copies of common, one per log index, with exception at exceptionIndex.
func newChain(common, exception model.Record) *Index {
	x := New()
	for index := uint64(1); index <= 20; index++ {
		record := common
		if index == exceptionIndex {
			record = exception
		}
		record.ID, record.Subject, record.Resource = newTestID(index, 0), "alice", "a"
		x.Add(record)
	}
	return x
}

func TestCachedScanHoldsOnlyAtItsOwnTimes(t *testing.T) {
	const window = model.Time(model.RetryWindow)
	for name, test := range map[string]struct {
		common, exception [2]model.Time // Validity.
		first, second     [2]model.Time // Intervals; the floor is the lower bound.
		expected          pb.Reason
	}{
		"later lower bound":   {[2]model.Time{20, 99}, [2]model.Time{10, 99}, [2]model.Time{5, 25}, [2]model.Time{15, 25}, pb.Reason_ALLOWED},
		"earlier upper bound": {[2]model.Time{0, 20}, [2]model.Time{0, 30}, [2]model.Time{15, 35}, [2]model.Time{15, 25}, pb.Reason_ALLOWED},
		"earlier floor": {
			[2]model.Time{0, 10}, [2]model.Time{0, 20}, [2]model.Time{window + 20, window + 20}, [2]model.Time{window + 19, window +
				20}, pb.Reason_EXPIRED,
		},
	} {
		actions := []string{"read"}
		x := newChain(
			model.Record{NotBefore: test.common[0], ExpiresAt: test.common[1], Permission: model.Permission{Actions: actions}},
			model.Record{NotBefore: test.exception[0], ExpiresAt: test.exception[1], Permission: model.Permission{Actions: actions}})
		var decision model.Decision
		for _, bounds := range [][2]model.Time{test.first, test.second} {
			decision = x.Decide(
				newQuery("alice", "read", "a"),
				model.Horizon{Index: 20, Floor: bounds[0]},
				model.Interval{Earliest: bounds[0], Latest: bounds[1]},
			)
		}
		if decision.Reason != test.expected || decision.GrantID.GetIndex() != exceptionIndex {
			t.Errorf("%s: got %+v, expected %v by the exception", name, decision, test.expected)
		}
	}
}

func TestCachedScanHoldsOnlyForItsOwnAction(t *testing.T) {
	var actions []string
	for position := range model.MaxActions {
		actions = append(actions, fmt.Sprint("action", position))
	}
	x := newChain(
		model.Record{ExpiresAt: 10, Permission: model.Permission{Actions: actions}},
		model.Record{ExpiresAt: 99, Permission: model.Permission{Actions: actions[model.MaxActions-1:]}},
	)
	for position, action := range actions {
		decision := x.Decide(newQuery("alice", action, "a"), model.Horizon{Index: 20, Floor: 50}, model.Interval{Earliest: 50, Latest: 50})
		if isAllowed := decision.Reason == pb.Reason_ALLOWED; isAllowed != (position == model.MaxActions-1) {
			t.Errorf("%s: %+v", action, decision)
		}
	}
}

// TestLongChainUsesCachedScans covers a tree of five levels, at current and older horizons.
func TestLongChainUsesCachedScans(t *testing.T) {
	const childCount = 70_000
	f, query := newFixture(), newQuery("bob", "read", "a")
	root := f.addGrant(model.ID{}, newQuery("alice", "*", "**"), time.Hour)
	for range childCount {
		f.addGrant(root, query, time.Hour)
	}
	beforeRevocation := *f
	f.revokeGrant(root)
	horizons := []fixture{*f}
	for range 3000 {
		f.revokeGrant(f.addGrant(model.ID{}, query, time.Hour))
		f.expectDecision(t, query, pb.Reason_REVOKED, newTestID(f.index-1, 0), f.index)
		horizons = append(horizons, *f)
	}
	for _, lag := range []int{1, 10, 200, 2999} {
		older := horizons[len(horizons)-1-lag]
		older.expectDecision(t, query, pb.Reason_REVOKED, newTestID(older.index-1, 0), older.index)
	}
	beforeRevocation.expectDecision(t, query, pb.Reason_ALLOWED, newTestID(2, 0), 2)
	f.expectDecision(t, query, pb.Reason_REVOKED, newTestID(f.index-1, 0), f.index)

	// A scan that visited the middle of the chain again would now find a valid grant there.
	middle := f.arena.getGrant(f.grants.findID(newTestID(childCount/2, 0)))
	middle.parent = 0
	middle.revocation.Store(stateClear)
	renewal := f.addGrant(model.ID{}, query, time.Hour)
	f.expectDecision(t, query, pb.Reason_ALLOWED, renewal, f.index)
}

func TestCachedScanEndsWithRenewalOrActionSetChange(t *testing.T) {
	f, query := newFixture(), newQuery("bob", "read", "a")
	f.putViewerActions("read")
	root := f.addRecord(model.Record{Subject: "alice", Permission: model.Permission{Resource: "a", ActionSets: []string{"viewer"}}})
	var children []model.ID
	for range 300 {
		children = append(children, f.addGrant(root, query, time.Minute))
	}
	f.now = f.now.Add(2 * time.Minute)
	// expectChange reads at the horizon before a write, on both sides of that write.
	expectChange := func(write func(), reason pb.Reason, id model.ID) {
		t.Helper()
		older, before := *f, f.decideQuery(query)
		write()
		for range 2 {
			older.expectDecision(t, query, before.Reason, before.GrantID, before.ChangedIndex)
			f.expectDecision(t, query, reason, id, f.index)
		}
	}
	expectChange(func() {
		f.index++
		f.Renew(children[100], f.index, f.now.Add(time.Minute))
	}, pb.Reason_ALLOWED, children[100])
	expectChange(func() { f.putViewerActions("list") }, pb.Reason_NO_GRANT, model.ID{})
	expectChange(func() { f.putViewerActions("read") }, pb.Reason_ALLOWED, children[100])
}
