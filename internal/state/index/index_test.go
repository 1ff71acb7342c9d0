package index

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

func stripChangedIndex(decision model.Decision) model.Decision {
	decision.ChangedIndex = 0
	return decision
}

// compareWithModel checks a random query and a random grant's revoked index at a lagging horizon.
func compareWithModel(t *testing.T, x *Index, h *history) {
	t.Helper()
	query := h.drawQuery()
	at, interval := h.drawReadPoint(h.getLastIndex() - min(h.getLastIndex(), h.random.Uint64N(3)))
	actual := x.Decide(query, at, interval)
	if expected := h.decideQuery(query, at, interval); stripChangedIndex(actual) != expected || actual.ChangedIndex > at.Index {
		t.Fatalf("Decide(%v, %v, %v) = %+v, expected %+v", query, at, interval, actual, expected)
	}
	for _, index := range []uint64{actual.ChangedIndex, actual.ChangedIndex + h.random.Uint64N(at.Index-actual.ChangedIndex+1)} {
		earlier := h.decideQuery(query, model.Horizon{Index: index, Floor: at.Floor}, interval)
		if earlier.Reason != actual.Reason || index < actual.GrantID.GetIndex() {
			t.Fatalf("Decide(%v, %v, %v) = %+v, but the answer at index %d is %+v", query, at, interval, actual, index, earlier)
		}
	}
	if grant := h.drawRecentGrant(h.floors[h.getLastIndex()]); grant != nil {
		expected := grant.cascadedIndex
		if expected > at.Index {
			expected = 0
		}
		if revokedIndex := x.GetRevokedIndex(grant.ID, at.Index); revokedIndex != expected {
			t.Fatalf("GetRevokedIndex(%v, %d) = %d, expected %d", grant.ID, at.Index, revokedIndex, expected)
		}
	}
}

func TestIndexAgreesWithModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, x := newHistory(seed), New()
			for entry := 1; entry <= 1000; entry++ {
				applyWrites(x, h.appendEntry())
				if entry%400 == 0 {
					x = h.loadIndex()
				}
				compareWithModel(t, x, h)
				compareWithModel(t, x, h)
			}
			x.Reclaim(startTime.Add(1000*time.Hour), 1<<20)
			if x.GetGrantCount()+x.grants.entries.entryCount+x.chains.entryCount+x.names.entryCount != 0 {
				t.Errorf(
					"%d grants, %d chains and %d names remain after all were reclaimed",
					x.GetGrantCount(),
					x.chains.entryCount,
					x.names.entryCount,
				)
			}
		})
	}
}

// TestReadersAgreeWithModelDuringWrites runs readers against a writer that splits
// buckets, reclaims grants and reuses their blocks.
func TestReadersAgreeWithModelDuringWrites(t *testing.T) {
	const readerCount = 3
	type expectation struct {
		queries   []model.Query
		at        model.Horizon
		interval  model.Interval
		decisions []model.Decision
	}
	for seed := range uint64(3) {
		h, x := newHistory(100+seed), New()
		h.step = 25 * time.Second
		// The writer runs two entries ahead in each round, which keeps the readers within the reclaim delay.
		expectations := make(chan expectation)
		var running, readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				for expected := range expectations {
					actual := make([]model.Decision, len(expected.queries))
					for range 4 {
						x.DecideBatch(expected.queries, expected.at, expected.interval, actual)
						for position := range actual {
							if stripChangedIndex(actual[position]) != expected.decisions[position] {
								t.Errorf(
									"seed %d: %v at %v = %+v, expected %+v",
									seed,
									expected.queries[position],
									expected.at,
									actual[position],
									expected.decisions[position],
								)
							}
						}
					}
					running.Done()
				}
			})
		}
		for h.getLastIndex() < 800 {
			index := h.getLastIndex()
			writes := append(h.appendEntry(), h.appendEntry()...)
			var round [readerCount]expectation
			for reader := range round {
				expected := &round[reader]
				expected.at, expected.interval = h.drawReadPoint(index)
				for range 3 {
					query := h.drawQuery()
					expected.queries = append(expected.queries, query)
					expected.decisions = append(expected.decisions, h.decideQuery(query, expected.at, expected.interval))
				}
			}
			running.Add(readerCount)
			for _, expected := range round {
				expectations <- expected
			}
			applyWrites(x, writes)
			running.Wait()
		}
		close(expectations)
		readers.Wait()
	}
}

// fixture writes one grant or revocation per log entry.
type fixture struct {
	*Index
	index uint64
	now   model.Time
}

func newFixture() *fixture { return &fixture{Index: New(), now: startTime} }

func (f *fixture) addGrant(parent model.ID, query model.Query, lifetime time.Duration) model.ID {
	f.index++
	id := newTestID(f.index, 0)
	f.Add(model.Record{
		ID: id, Parent: parent, Subject: query.Subject,
		NotBefore: f.now, ExpiresAt: f.now.Add(lifetime),
		Permission: model.Permission{Resource: query.Resource, Actions: []string{query.Action}},
	})
	return id
}

func (f *fixture) revokeGrant(id model.ID) {
	f.index++
	f.Revoke(id, f.index)
}

func (f *fixture) getReadPoint() (model.Horizon, model.Interval) {
	return model.Horizon{Index: f.index, Floor: f.now}, model.Interval{Earliest: f.now, Latest: f.now.Add(time.Millisecond)}
}

func (f *fixture) decideQuery(query model.Query) model.Decision {
	at, interval := f.getReadPoint()
	return f.Decide(query, at, interval)
}

func (f *fixture) expectDecision(t *testing.T, query model.Query, reason pb.Reason, id model.ID, changedIndex uint64) {
	t.Helper()
	if actual := f.decideQuery(query); actual.Reason != reason || actual.GrantID != id || actual.ChangedIndex != changedIndex {
		t.Fatalf("Decide(%v) = %+v, expected %v by %v since index %d", query, actual, reason, id, changedIndex)
	}
}

func TestChangedIndexIgnoresOtherWrites(t *testing.T) {
	f, query := newFixture(), newQuery("alice", "read", "a/b")
	f.expectDecision(t, query, pb.Reason_NO_GRANT, model.ID{}, 0)
	oldest := f.addGrant(model.ID{}, newQuery("alice", "*", "a/**"), time.Hour)
	renewal := f.addGrant(model.ID{}, query, time.Hour)
	f.revokeGrant(f.addGrant(model.ID{}, query, time.Hour))
	f.expectDecision(t, query, pb.Reason_ALLOWED, oldest, 1)
	f.revokeGrant(oldest)
	f.expectDecision(t, query, pb.Reason_ALLOWED, renewal, 2)
	f.revokeGrant(renewal)
	f.revokeGrant(f.addGrant(model.ID{}, newQuery("alice", "write", "a/b"), time.Hour))
	f.expectDecision(t, query, pb.Reason_REVOKED, newTestID(3, 0), 6)
}

func TestGrantAtEveryLimit(t *testing.T) {
	f := newFixture()
	record := model.Record{
		ID: newTestID(1, 0), Subject: strings.Repeat("s", model.MaxSubjectBytes), NotBefore: f.now, ExpiresAt: f.now.Add(time.Hour),
		Permission: model.Permission{Resource: strings.Repeat("/"+strings.Repeat("r", 31), model.MaxResourceSegments)[1:] + "r"},
	}
	for position := range model.MaxActions {
		record.Actions = append(record.Actions, fmt.Sprintf("%0*d", model.MaxActionBytes, position))
	}
	f.Add(record)
	f.index = 1
	for _, action := range record.Actions {
		f.expectDecision(t, newQuery(record.Subject, action, record.Resource), pb.Reason_ALLOWED, record.ID, 1)
	}
}

func TestOtherHistoryIDsNameNothing(t *testing.T) {
	f, query := newFixture(), newQuery("alice", "read", "a")
	id := f.addGrant(model.ID{}, query, time.Hour)
	foreign := model.NewID(1, 0, [16]byte{0xff})
	f.revokeGrant(foreign)
	f.expectDecision(t, query, pb.Reason_ALLOWED, id, 1)
	f.addGrant(foreign, newQuery("bob", "read", "a"), time.Hour)
	f.expectDecision(t, newQuery("bob", "read", "a"), pb.Reason_NO_GRANT, model.ID{}, 0)
}

func TestSubjectRevocationLoadedOutOfOrderIsRetained(t *testing.T) {
	f := newFixture()
	id := f.addGrant(model.ID{}, newQuery("alice", "read", "a"), time.Hour)
	f.RevokeSubject("alice", 3, newTestID(3, 0))
	f.RevokeSubject("alice", 2, newTestID(2, 0))
	f.Reclaim(f.now, 100)
	for index := uint64(4); index < 20; index++ {
		f.RevokeSubject("alice", index, newTestID(index, 0))
	}
	if revokedIndex := f.GetRevokedIndex(id, 20); revokedIndex != 2 {
		t.Errorf("GetRevokedIndex = %d, expected 2", revokedIndex)
	}
}

func TestReadersFindEveryGrantWhileTablesGrow(t *testing.T) {
	f := newFixture()
	getQuery := func(index uint64) model.Query { return newQuery(fmt.Sprint("user:", index), "read", "a") }
	_, interval := f.getReadPoint()
	const grantCount = 60_000 // Enough to use mapped memory.
	var published atomic.Uint64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for attempt := uint64(0); published.Load() < grantCount; attempt++ {
				last := published.Load()
				index := 1 + attempt*goldenRatio>>32%(last+1)
				decision := f.Decide(getQuery(index), model.Horizon{Index: last, Floor: startTime}, interval)
				if isFound := decision.GrantID == newTestID(index, 0); isFound != (index <= last) {
					t.Errorf("grant %d at index %d: %+v", index, last, decision)
					return
				}
			}
		})
	}
	for f.index < grantCount {
		f.addGrant(model.ID{}, getQuery(f.index+1), time.Hour)
		published.Store(f.index)
	}
	readers.Wait()
}

func TestMemoryStaysFlatUnderChurn(t *testing.T) {
	f := newFixture()
	renewed := f.addMember("alice", "sre")
	runHours := func(hourCount int) (usedWords reference) {
		for range hourCount * 3600 {
			f.now = f.now.Add(time.Second)
			f.addGrant(model.ID{}, newQuery(fmt.Sprintf("user:%07d", f.index), "read", fmt.Sprintf("a/%07d", f.index)), time.Minute)
			f.RevokeSubject("service", f.index+1, f.addGrant(model.ID{}, newQuery("service", "read", "a"), time.Minute))
			f.index++
			f.Renew(renewed, f.index, f.now.Add(time.Hour))
			f.putViewerActions(fmt.Sprint("action", f.index/1000))
			f.Reclaim(f.now, 100)
		}
		return f.arena.GetUsage().FirstUnused
	}
	if before, after := runHours(2), runHours(8); after-before > 4096 {
		t.Errorf("the arena grew from reference %#x to %#x at a constant number of grants", before, after)
	}
	revocationCount := 0
	f.arena.getName(f.findName("service", f.hasher.hashText("service"))).revocations.walkElements(&f.arena, func(*subjectRevocation) bool {
		revocationCount++
		return true
	})
	if revocationCount > 2*3700 {
		t.Errorf("%d subject revocations remain for about 3,700 grants", revocationCount)
	}
}

func TestPausedReaderPreventsBlockReuse(t *testing.T) {
	f := newFixture()
	ref := f.grants.findID(f.addGrant(model.ID{}, newQuery("alice", "read", "a"), time.Minute))
	id := f.arena.getGrant(ref).getID()
	reuseBlock := func() (isReused bool) {
		f.now = f.now.Add(2 * model.RetryWindow)
		for range 3 {
			f.Reclaim(f.now, 100)
		}
		for range 20 {
			f.addGrant(model.ID{}, newQuery("alice", "read", "b"), 100*model.RetryWindow)
		}
		return f.arena.getGrant(ref).getID() != id || f.arena.getGrant(ref).getRoot() != "a"
	}
	readerCount := f.enterEpoch()
	if reuseBlock() {
		t.Fatal("a block was reused while a reader could hold it")
	}
	f.leaveEpoch(readerCount)
	if !reuseBlock() {
		t.Fatal("the block was not reused after the reader left")
	}
}

func TestCheckDoesNotAllocate(t *testing.T) {
	f, query := newFixture(), newQuery("bob", "read", "a/b/ü")
	for range 100 {
		f.RevokeSubject(
			"bob",
			f.index+1,
			f.addGrant(f.addGrant(model.ID{}, newQuery("alice", "*", "**"), time.Hour), newQuery("bob", "read", "a/**"), time.Hour),
		)
	}
	at, interval := f.getReadPoint()
	allocationCount := testing.AllocsPerRun(10, func() {
		var decisions [2]model.Decision
		f.DecideBatch([]model.Query{query, query}, at, interval, decisions[:])
		if model.ValidateQuery(query) != nil || f.decideQuery(query) != decisions[1] {
			t.Error("the query is invalid, or Decide and DecideBatch differ")
		}
	})
	if allocationCount != 0 {
		t.Errorf("a check makes %v allocations, expected 0", allocationCount)
	}
}
