package index

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// nestingModel specifies the results that apply depends on, and which therefore may never change. It has the live memberships.
type nestingModel struct {
	byMember, byGroup map[string][]*model.Record
}

func newNestingModel(memberships []*model.Record, floor model.Time) nestingModel {
	m := nestingModel{map[string][]*model.Record{}, map[string][]*model.Record{}}
	for _, membership := range memberships {
		if key := model.GetGroupKey(membership.MemberOf); membership.RevokedIndex == 0 && membership.ExpiresAt > floor {
			m.byMember[membership.Subject] = append(m.byMember[membership.Subject], membership)
			m.byGroup[key] = append(m.byGroup[key], membership)
		}
	}
	return m
}

// measurePath returns the groups on the longest path up or down from key.
func (m nestingModel) measurePath(key string, isUpward bool, lengths map[string]int) int {
	if lengths[key] != 0 {
		return lengths[key]
	}
	length := 1
	if isUpward {
		for _, membership := range m.byMember[key] {
			length = max(length, 1+m.measurePath(model.GetGroupKey(membership.MemberOf), true, lengths))
		}
	}
	for _, membership := range m.byGroup[key] {
		if _, isGroup := model.ParseGroupKey(membership.Subject); isGroup && !isUpward {
			length = max(length, 1+m.measurePath(membership.Subject, false, lengths))
		}
	}
	lengths[key] = length
	return length
}

// findRefusal returns a part of the message that refuses a nesting, or "".
func (m nestingModel) findRefusal(memberKey, groupKey string) string {
	ancestors := map[string]int{}
	depth := m.measurePath(groupKey, true, ancestors) + m.measurePath(memberKey, false, map[string]int{})
	switch {
	case ancestors[memberKey] != 0:
		return "a cycle"
	case depth > model.MaxGroupDepth:
		return fmt.Sprint("groups ", depth, " deep")
	}
	return ""
}

// findFirstPath is a depth-first search without pruning, among the memberships that end after limit.
func (m nestingModel) findFirstPath(member, target string, limit model.Time, isVisited map[string]bool) []*model.Record {
	getOrder := func(membership *model.Record) uint32 {
		return uint32(xxhash.Sum64String(model.GetGroupKey(membership.MemberOf)))
	}
	compare := func(left, right *model.Record) int { return cmp.Compare(getOrder(left), getOrder(right)) }
	for _, membership := range slices.SortedStableFunc(slices.Values(m.byMember[member]), compare) {
		key := model.GetGroupKey(membership.MemberOf)
		if membership.ExpiresAt <= limit || isVisited[key] {
			continue
		}
		if key == target {
			return []*model.Record{membership}
		}
		isVisited[key] = true
		if rest := m.findFirstPath(key, target, limit, isVisited); rest != nil {
			return append([]*model.Record{membership}, rest...)
		}
	}
	return nil
}

func (m nestingModel) findLatestPath(member, target string, limit model.Time) (ids []model.ID) {
	for range maxPathSearches {
		path := m.findFirstPath(member, target, limit, map[string]bool{})
		if path == nil {
			break
		}
		ids, limit = nil, model.MaxTime
		for _, membership := range path {
			ids, limit = append(ids, membership.ID), min(limit, membership.ExpiresAt)
		}
	}
	return ids
}

// nestingHistory builds a graph that is often at the limit of depth, with members of hundreds of groups.
type nestingHistory struct {
	*fixture
	random      *rand.Rand
	groupCount  int
	memberships []*model.Record
}

func (h *nestingHistory) addMembership(t *testing.T, member string, group int) {
	at, _ := h.getReadPoint()
	var expected string
	if _, isGroup := model.ParseGroupKey(member); isGroup {
		expected = newNestingModel(h.memberships, h.now).findRefusal(member, getNumberedKey(group))
	}
	refusal := h.CheckMembership(member, fmt.Sprint(group), at)
	if (refusal == nil) != (expected == "") || refusal != nil && !strings.Contains(refusal.Error(), expected) {
		t.Fatalf("CheckMembership(%q, %d) = %v, expected %q", member, group, refusal, expected)
	}
	if refusal == nil {
		h.index++
		added := &model.Record{ID: newTestID(h.index, 0), Subject: member, MemberOf: fmt.Sprint(group)}
		added.ExpiresAt = h.now.Add(time.Duration(1+h.random.IntN(200)) * time.Minute)
		h.Add(*added)
		h.memberships = append(h.memberships, added)
	}
}

func getNumberedKey(group int) string { return model.GetGroupKey(fmt.Sprint(group)) }

func (h *nestingHistory) applyRandomWrite(t *testing.T) {
	group := h.random.IntN(h.groupCount)
	switch choice := h.random.IntN(100); {
	case choice < 30 || len(h.memberships) == 0:
		h.addMembership(t, "alice", group)
	case choice < 85:
		// Most nestings go to a lower number, which makes long paths.
		h.addMembership(t, getNumberedKey(group), pickOne(h.random, group*3/4, max(group-1, 0), group/30, h.random.IntN(h.groupCount)))
	case choice < 99:
		revoked := pickOne(h.random, h.memberships...)
		h.revokeGrant(revoked.ID)
		revoked.RevokedIndex = h.index
		if choice%2 == 0 {
			h.Remove(revoked.ID)
		}
	default:
		h.now = h.now.Add(5 * time.Minute)
		h.Reclaim(h.now, 20)
	}
}

func TestNestingsAndPathsAgreeWithModel(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	for seed := range *graphSeedCount / 4 {
		h := nestingHistory{fixture: newFixture(), random: rand.New(rand.NewPCG(seed, 4)), groupCount: []int{40, 150, 400}[seed%3]}
		for range 1500 {
			h.applyRandomWrite(t)
			member, group := pickOne(
				h.random,
				"alice",
				getNumberedKey(h.random.IntN(h.groupCount)),
			), h.random.IntN(
				h.groupCount,
			)/pickOne(
				h.random,
				1,
				9,
			)
			at, interval := h.getReadPoint()
			actual, _ := h.FindPath(member, fmt.Sprint(group), at, interval)
			expected := newNestingModel(h.memberships, h.now).findLatestPath(member, getNumberedKey(group), interval.Latest)
			if !slices.Equal(actual.Memberships, expected) {
				t.Fatalf("seed %d: FindPath(%q, %d) = %v, expected %v", seed, member, group, actual.Memberships, expected)
			}
		}
	}
}

// addGroupTree nests the groups from 1 to groupCount-1 below group 0.
func (f *fixture) addGroupTree(groupCount, subgroupCount int) {
	for group := 1; group < groupCount; group++ {
		f.addSubgroup(fmt.Sprint(group), fmt.Sprint((group-1)/subgroupCount))
	}
}

func TestNewAncestorsAllowWhileTheyPropagate(t *testing.T) {
	const groupCount = 3000
	f, random, propagatingCount := newFixture(), rand.New(rand.NewPCG(1, 1)), 0
	f.addGroupTree(groupCount, 5)
	for group := range groupCount {
		f.addMember(fmt.Sprint("user", group), fmt.Sprint(group))
	}
	var grants []model.ID
	for round := range 100 {
		parent, grantee := fmt.Sprint("parent", round), fmt.Sprint("grantee", round)
		grants = append(grants, f.addGrant(model.ID{}, newQuery(model.GetGroupKey(grantee), "read", grantee), time.Hour))
		nestings := [][2]string{{"0", parent}, {parent, grantee}}
		for _, position := range random.Perm(2) {
			f.addSubgroup(nestings[position][0], nestings[position][1])
		}
		// This group is queued when its last use ends.
		for _, id := range []model.ID{f.addSubgroup("1", "temporary"), f.addSubgroup("temporary", "other")} {
			f.Remove(id)
		}
		propagatingCount += min(len(f.propagation.groups), 1)
		for number, grant := range grants {
			decision := f.decideQuery(newQuery(fmt.Sprint("user", random.IntN(groupCount)), "read", fmt.Sprint("grantee", number)))
			testutil.RequireEqual(t, "is allowed", decision.Reason == pb.Reason_ALLOWED && decision.GrantID == grant, true)
		}
		for round%10 == 9 && len(f.propagation.groups) > 0 {
			f.Reclaim(f.now, 0)
		}
	}
	testutil.RequireEqual(t, "has checked during a propagation", propagatingCount > 10, true)
	testutil.RequireEqual(
		t,
		"name of the removed group",
		f.findName(model.GetGroupKey("temporary"), f.hasher.hashText(model.GetGroupKey("temporary"))),
		0,
	)
}

func TestCachedPathEndsWithAWriteInTheSameEntry(t *testing.T) {
	for name, write := range map[string]func(*fixture, model.ID){
		"Revoke":        func(f *fixture, id model.ID) { f.Revoke(id, f.index) },
		"RevokeSubject": func(f *fixture, _ model.ID) { f.RevokeSubject("alice", f.index, newTestID(f.index, 1)) },
		"SetSuspension": func(f *fixture, _ model.ID) { f.SetSuspension(newTestID(f.index, 1), f.index) },
		"Remove":        func(f *fixture, id model.ID) { f.Remove(id) },
	} {
		f := newFixture()
		f.addGroupTree(500, 500)
		for group := range 500 {
			f.addMember("alice", fmt.Sprint(group))
		}
		at, interval := f.getReadPoint()
		before, _ := f.FindPath("alice", "0", at, interval)
		testutil.RequireEqual(t, "is cached", f.lastPath.Load() != nil, true)
		write(f, before.Memberships[0])
		after, _ := f.FindPath("alice", "0", at, interval)
		testutil.RequireEqual(t, "same path after "+name, slices.Equal(after.Memberships, before.Memberships), false)
	}
}

func TestSkippedEdgesStayVisibleToOlderReaders(t *testing.T) {
	for _, step := range []struct {
		write    func(f *fixture)
		expected pb.Reason
	}{
		{func(f *fixture) { f.SetSuspension(newTestID(f.index, 0), f.index) }, pb.Reason_REVOKED},
		{func(f *fixture) { f.SetSuspension(model.ID{}, f.index) }, pb.Reason_EXPIRED},
		{func(f *fixture) { f.RevokeSubject("alice", f.index, newTestID(f.index, 0)) }, pb.Reason_REVOKED},
	} {
		f, query := newFixture(), newQuery("alice", "read", "a")
		f.addGroupTree(2000, 2000)
		grant := f.addGrant(model.ID{}, newQuery(getNumberedKey(0), "read", "a"), time.Hour)
		f.now = startTime.Add(-time.Minute)
		for group := 1; group < 1000; group++ {
			f.addMember("alice", fmt.Sprint(group))
		}
		f.now = startTime
		older, later, source := *f, *f, f
		if step.expected == pb.Reason_EXPIRED {
			later.now, source = startTime.Add(time.Hour-time.Second), &later
		}
		f.index++
		step.write(f)
		for range 2 {
			decision := source.decideQuery(query)
			testutil.RequireEqual(t, "Reason", decision.Reason, step.expected)
			testutil.RequireEqual(t, "depends on the write", decision.ChangedIndex == f.index, source == f)
			decision = older.decideQuery(query)
			testutil.RequireEqual(t, "is allowed earlier", decision.Reason == pb.Reason_ALLOWED && decision.GrantID == grant, true)
		}
	}
}
