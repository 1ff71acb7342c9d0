package index

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

var graphSeedCount = flag.Uint64("graph-seeds", 12, "random graphs to compare with the model")

func decideWithPath(x *Index, query model.Query, s graphState, descentSteps int) (decision model.Decision, memberships []model.ID) {
	snapshot := x.OpenSnapshot(s.at, s.interval)
	defer snapshot.Close()
	snapshot.reader.firstDescentSteps = descentSteps
	access := snapshot.FindAccess(query)
	for _, membership := range access.Path {
		memberships = append(memberships, membership.ID)
	}
	return access.Decision, memberships
}

// combinePath returns what a record answers through memberships, which must lead from subject to grantee.
func combinePath(t *testing.T, s graphState, subject, grantee string, memberships []model.ID, decision model.Decision) model.Decision {
	t.Helper()
	for _, id := range memberships {
		membership := s.findRecord(id)
		if membership.Subject != subject {
			t.Fatalf("the path %v is not connected at %v", memberships, id)
		}
		subject = model.GetGroupKey(membership.MemberOf)
		decision.NotBefore, decision.ExpiresAt = max(
			decision.NotBefore,
			membership.NotBefore,
		), min(
			decision.ExpiresAt,
			membership.getExpiry(s.at.Index),
		)
		decision.Reason = slices.MaxFunc([]pb.Reason{decision.Reason, s.getReason(membership)}, model.CompareReasons)
	}
	if subject != grantee {
		t.Fatalf("the path %v ends at %q, expected %q", memberships, subject, grantee)
	}
	return decision
}

func compareDecisionWithGraph(t *testing.T, x *Index, s graphState, query model.Query) {
	t.Helper()
	// The second search starts with a descent, which a small graph does not get otherwise.
	expected, expectedPath := decideWithPath(x, query, s, firstDescentSteps)
	actual, actualPath := decideWithPath(x, query, s, 0)
	if stripChangedIndex(actual) != stripChangedIndex(expected) || !slices.Equal(actualPath, expectedPath) {
		t.Fatalf("%v: a descent gives %+v through %v, expected %+v through %v", query, actual, actualPath, expected, expectedPath)
	}
	verifyDecision(t, s, query, expected, expectedPath)
	if actual != expected {
		verifyDecision(t, s, query, actual, actualPath)
	}
}

func verifyDecision(t *testing.T, s graphState, query model.Query, actual model.Decision, memberships []model.ID) {
	t.Helper()
	expectedRank, ids := s.findBestGrants(query)
	if ranksByReason[actual.Reason] != expectedRank || expectedRank != rankNone && !slices.Contains(ids, actual.GrantID) ||
		actual.ChangedIndex > s.at.Index {
		t.Fatalf("Decide(%v, %v, %v) = %+v, expected rank %d by one of %v", query, s.at, s.interval, actual, expectedRank, ids)
	}
	if expectedRank != rankNone {
		grant := s.findRecord(actual.GrantID)
		alone := model.Decision{Reason: s.getReason(grant), GrantID: grant.ID, NotBefore: grant.NotBefore, ExpiresAt: grant.getExpiry(s.at.Index)}
		expected := combinePath(t, s, query.Subject, grant.Subject, memberships, alone)
		if ranksByReason[alone.Reason] == rankEnded {
			expected = alone
		}
		if stripChangedIndex(actual) != expected {
			t.Fatalf("Decide(%v, %v, %v) = %+v, but its path gives %+v", query, s.at, s.interval, actual, expected)
		}
	}
	for _, s.at.Index = range []uint64{
		actual.ChangedIndex, (actual.ChangedIndex + s.at.Index) / 2, max(actual.ChangedIndex+1, s.at.Index) - 1,
	} {
		if earlier, _ := s.findBestGrants(query); earlier != expectedRank {
			t.Fatalf("Decide(%v, %v) = %+v, but the rank at %v is %d", query, s.interval, actual, s.at, earlier)
		}
	}
}

func comparePathWithGraph(t *testing.T, x *Index, s graphState, subject, group string) {
	t.Helper()
	key := model.GetGroupKey(group)
	path, isFound := x.FindPath(subject, group, s.at, s.interval)
	if isFound {
		unbounded := model.Decision{Reason: pb.Reason_ALLOWED, NotBefore: model.MinTime, ExpiresAt: model.MaxTime}
		expected := model.Decision{Reason: pb.Reason_ALLOWED, NotBefore: path.NotBefore, ExpiresAt: path.ExpiresAt}
		if combined := combinePath(t, s, subject, key, path.Memberships, unbounded); combined != expected {
			t.Fatalf("the memberships of %+v give %+v", path, combined)
		}
		s.interval.Latest = path.ExpiresAt
	}
	if s.rankGrantees(subject)[key] == rankAllowed {
		t.Fatalf("FindPath(%q, %q) = %+v, but a path is valid throughout %v", subject, group, path, s.interval)
	}
}

func TestIndexAgreesWithGraphModel(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range *graphSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, x, loadedIndex := newGraphHistory(seed), New(), uint64(1)
			for index := uint64(1); index <= 700; index++ {
				applyWrites(x, h.appendEntry())
				if index%450 == 0 {
					loaded := h.loadIndex()
					compareIndexes(t, h, x, loaded)
					x, loadedIndex = loaded, index
				}
				s := h.drawState(index - min(index-loadedIndex, h.random.Uint64N(3)))
				compareDecisionWithGraph(t, x, s, h.drawQuery())
				compareDecisionWithGraph(t, x, s, h.drawQuery())
				comparePathWithGraph(t, x, s, h.drawGrantee(0), h.drawName("n", h.groupCount))
			}
			x.Reclaim(startTime.Add(1000*time.Hour), 1<<20)
			// The action sets and their four actions stay.
			if count := x.GetGrantCount() + x.chains.entryCount + x.patterns.entries.entryCount +
				x.groupPatterns.entryCount + x.groupChains.entryCount; count != 0 ||
				x.names.entryCount > actionSetCount+4 {
				t.Errorf("%d entries and %d names remain after all records were reclaimed", count, x.names.entryCount)
			}
		})
	}
}

// compareIndexes requires the same choice of grants and paths from indexes with different seeds and histories.
func compareIndexes(t *testing.T, h *graphHistory, first, second *Index) {
	t.Helper()
	for range 200 {
		s, query := h.drawState(h.getLastIndex()), h.drawQuery()
		expected, expectedPath := decideWithPath(first, query, s, firstDescentSteps)
		actual, actualPath := decideWithPath(second, query, s, 0)
		if stripChangedIndex(actual) != stripChangedIndex(expected) || !slices.Equal(actualPath, expectedPath) {
			t.Fatalf("%v: %+v through %v after a restart, and %+v through %v before", query, actual, actualPath, expected, expectedPath)
		}
	}
}

func TestWritesChangeNoDecisionAtAnOlderHorizon(t *testing.T) {
	t.Parallel()
	for seed := range *graphSeedCount / 4 {
		h, x := newGraphHistory(1000+seed), New()
		for range 300 {
			applyWrites(x, h.appendEntry())
			s := h.drawState(h.getLastIndex())
			queries, expected := make([]model.Query, batchWidth+3), make([]model.Decision, batchWidth+3)
			for position := range queries {
				queries[position] = h.drawQuery()
				expected[position] = stripChangedIndex(x.Decide(queries[position], s.at, s.interval))
			}
			writes := h.appendEntry()
			var group sync.WaitGroup
			for range 2 {
				group.Go(func() {
					actual := make([]model.Decision, len(queries))
					x.DecideBatch(queries, s.at, s.interval, actual)
					for position, decision := range actual {
						if stripChangedIndex(decision) != expected[position] || decision.ChangedIndex > s.at.Index {
							t.Errorf("seed %d: %v at %v = %+v, expected %+v", seed, queries[position], s.at, decision, expected[position])
						}
					}
				})
			}
			applyWrites(x, writes)
			group.Wait()
		}
	}
}

// addRecord completes a record with the next ID and a validity of an hour.
func (f *fixture) addRecord(record model.Record) model.ID {
	f.index++
	record.ID, record.NotBefore, record.ExpiresAt = newTestID(f.index, 0), f.now, f.now.Add(time.Hour)
	f.Add(record)
	return record.ID
}

func (f *fixture) addMember(member, group string) model.ID {
	return f.addRecord(model.Record{Subject: member, MemberOf: group})
}

func (f *fixture) addSubgroup(subgroup, group string) model.ID {
	return f.addMember(model.GetGroupKey(subgroup), group)
}

func (f *fixture) putViewerActions(actions ...string) {
	f.index++
	f.PutActionSet(model.ActionSet{Name: "viewer", Actions: actions, ChangedIndex: f.index})
}

func TestChangedIndexIgnoresUnrelatedGroupsAndActions(t *testing.T) {
	f, query := newFixture(), newQuery("alice", "read", "pods/a/logs")
	writeUnrelated := func() {
		f.revokeGrant(f.addMember("bob", "sre"))
		f.revokeGrant(f.addMember("alice", "sales"))
		f.revokeGrant(f.addSubgroup("sre", "staff"))
		f.revokeGrant(f.addGrant(model.ID{}, newQuery(model.GetGroupKey("legal"), "read", "pods/a/logs"), time.Hour))
		f.revokeGrant(f.addGrant(model.ID{}, newQuery(model.GetGroupKey("sales"), "write", "pods/a/logs"), time.Hour))
		f.putViewerActions("read", "list")
		f.putViewerActions("read")
	}
	writeUnrelated()
	f.expectDecision(t, query, pb.Reason_NO_GRANT, model.ID{}, 0)
	grant := f.addRecord(model.Record{
		Subject:    model.GetGroupKey("engineering"),
		Permission: model.Permission{Resource: "pods/*/logs", HasWildcards: true, ActionSets: []string{"viewer"}},
	})
	f.addSubgroup("sre", "engineering")
	membership := f.addMember("alice", "sre")
	writeUnrelated()
	f.expectDecision(t, query, pb.Reason_ALLOWED, grant, membership.GetIndex())
	if count := testing.AllocsPerRun(200, func() { f.decideQuery(query) }); count != 0 {
		t.Errorf("a check through groups makes %v allocations, expected 0", count)
	}
	f.revokeGrant(membership)
	revokedIndex := f.index
	writeUnrelated()
	f.expectDecision(t, query, pb.Reason_REVOKED, grant, revokedIndex)
}

func TestCheckMembershipRefusesCyclesAndExcess(t *testing.T) {
	f := newFixture()
	expectReason := func(member, group, expected string) {
		t.Helper()
		at, _ := f.getReadPoint()
		if err := f.CheckMembership(member, group, at); (err == nil) != (expected == "") || err != nil && err.Reason != expected {
			t.Errorf("CheckMembership(%q, %q) = %v, expected %q", member, group, err, expected)
		}
	}
	var last model.ID
	for depth := 1; depth < model.MaxGroupDepth; depth++ {
		expectReason(model.GetGroupKey(fmt.Sprint(depth)), fmt.Sprint(depth+1), "")
		last = f.addSubgroup(fmt.Sprint(depth), fmt.Sprint(depth+1))
	}
	top := fmt.Sprint(model.MaxGroupDepth)
	expectReason(model.GetGroupKey("new"), "new", apierror.FailedPrecondition)
	expectReason(model.GetGroupKey(top), "1", apierror.FailedPrecondition)
	expectReason(model.GetGroupKey(top), "new", apierror.LimitExceeded)
	expectReason(model.GetGroupKey("new"), "1", apierror.LimitExceeded)
	expectReason("alice", "1", "")
	f.revokeGrant(last)
	expectReason(model.GetGroupKey(top), "1", "")

	for number := range model.MaxDirectGroups {
		last = f.addMember("alice", fmt.Sprint(number))
	}
	expectReason("alice", "new", apierror.LimitExceeded)
	expectReason("alice", "1", "")
	f.revokeGrant(last)
	expectReason("alice", "new", "")
}

func TestGroupGrantIsFoundAmongMorePatternsThanAreProbed(t *testing.T) {
	f, path := newFixture(), "s"
	var grants []model.ID
	for depth := 1; depth < model.MaxResourceSegments; depth, path = depth+1, path+"/s" {
		f.addMember(fmt.Sprint(depth), fmt.Sprint(depth))
		grants = append(grants, f.addRecord(model.Record{
			Subject: model.GetGroupKey(
				fmt.Sprint(depth),
			),
			Permission: model.Permission{
				Resource:     path + []string{"/**", "/*/**"}[depth%2],
				HasWildcards: true,
				Actions:      []string{"read"},
			},
		}))
	}
	for position, grant := range grants {
		f.expectDecision(t, newQuery(fmt.Sprint(position+1), "read", path), pb.Reason_ALLOWED, grant, grant.GetIndex())
	}
}

func TestRemovalInAnyOrderKeepsDescendantsRevoked(t *testing.T) {
	f, query := newFixture(), newQuery("bob", "read", "a")
	membership, parent := f.addMember("alice", "sre"), f.addGrant(model.ID{}, newQuery(model.GetGroupKey("sre"), "read", "a"), time.Hour)
	var children []model.ID
	for range 300 { // More than a storedGrant.useCount holds.
		children = append(
			children,
			f.addRecord(
				model.Record{
					Parent:     parent,
					Path:       []model.ID{membership},
					Subject:    "bob",
					Permission: model.Permission{Resource: "a", Actions: []string{"read"}},
				},
			),
		)
	}
	f.revokeGrant(membership)
	f.Remove(membership)
	f.Remove(parent)
	for _, child := range children {
		f.Reclaim(f.now, 1)
		if revokedIndex := f.GetRevokedIndex(child, f.index); revokedIndex != f.index {
			t.Fatalf("GetRevokedIndex(%v) = %d, expected %d", child, revokedIndex, f.index)
		}
		f.Remove(child)
	}
	f.expectDecision(t, query, pb.Reason_NO_GRANT, model.ID{}, 0)
	if count := f.names.entryCount + len(f.excessUses); count != 0 {
		t.Errorf("%d names and use counts remain, expected 0", count)
	}
}
