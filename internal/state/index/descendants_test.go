package index

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestNewSubgroupReachesEveryAncestor(t *testing.T) {
	for _, ancestorCount := range []int{maxDescendantSteps / 2, 3 * maxDescendantSteps} {
		f := newFixture()
		var queries []model.Query
		for number := range ancestorCount {
			application := fmt.Sprint("application", number)
			f.addSubgroup("staff", application)
			f.addGrant(model.ID{}, newQuery(model.GetGroupKey(application), "read", application), time.Hour)
			queries = append(queries, newQuery("user:ada", "read", application))
		}
		f.addMember("user:ada", "team")
		f.addSubgroup("team", "department")
		f.addSubgroup("department", "staff")

		var empty descendantFilter
		isPropagated := empty.includesFilter(&f.unpropagatedDescendants)
		testutil.RequireEqual(t, "the nesting has visited every ancestor", isPropagated, ancestorCount < maxDescendantSteps)
		at, interval := f.getReadPoint()
		decisions := make([]model.Decision, len(queries))
		f.DecideBatch(queries, at, interval, decisions)
		for position, decision := range decisions {
			testutil.RequireEqual(t, "reason for "+queries[position].Resource, decision.Reason, pb.Reason_ALLOWED)
		}
	}
}

func TestDescendantFiltersChangeNoDecision(t *testing.T) {
	const groupCount, subjectCount, resourceCount = 300, 30, 60
	for seed := range uint64(10) {
		f, random := newFixture(), rand.New(rand.NewPCG(seed, 1))
		var ids []model.ID
		for range 2 * groupCount {
			member := 1 + random.IntN(groupCount-1)
			ids = append(ids, f.addSubgroup(fmt.Sprint(member), fmt.Sprint(random.IntN(1+member/3))))
		}
		for range 10 * subjectCount {
			ids = append(ids, f.addMember(fmt.Sprint("user:", random.IntN(subjectCount)), fmt.Sprint(random.IntN(groupCount))))
		}
		for range 2 * resourceCount {
			grant := newQuery(getNumberedKey(random.IntN(groupCount/2)), "read", fmt.Sprint(random.IntN(resourceCount)))
			ids = append(ids, f.addGrant(model.ID{}, grant, time.Hour))
		}
		for range len(ids) / 5 {
			f.index++
			f.Revoke(pickOne(random, ids...), f.index)
		}
		var queries []model.Query
		for number := range subjectCount * resourceCount {
			queries = append(queries, newQuery(fmt.Sprint("user:", number%subjectCount), "read", fmt.Sprint(number/subjectCount)))
		}
		at, interval := f.getReadPoint()
		pruned := make([]model.Decision, len(queries))
		f.DecideBatch(queries, at, interval, pruned)

		for hash := range uint32(64 * descendantWords) {
			f.unpropagatedDescendants.addGroup(hash)
		}
		for position, query := range queries {
			expected := f.Decide(query, at, interval)
			// A longer search may start a descent, whose denial depends on more writes.
			if expected.Reason != pb.Reason_ALLOWED {
				expected.ChangedIndex = pruned[position].ChangedIndex
			}
			testutil.RequireEqual(t, fmt.Sprintf("seed %d: decision for %v", seed, query), pruned[position], expected)
		}
	}
}
