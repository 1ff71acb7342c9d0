package index

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/state/index/allocator"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// maxWriteSteps is far below the size of each expensive state.
const maxWriteSteps = StepsPerSlice

// expensiveState makes the calls that apply would make, and bounds the steps of each.
type expensiveState struct {
	*fixture
	t      *testing.T
	random *rand.Rand
	size   int
	// prefix keeps the groups and the resources of one builder apart. All builders use the same subject.
	prefix string
	// checks repeat the checks so far.
	checks []func()
}

const expensiveSubject = "mallory"

func (s *expensiveState) getName(number int) string { return fmt.Sprint(s.prefix, number) }

func (s *expensiveState) getKey(number int) string { return model.GetGroupKey(s.getName(number)) }

// runWrite counts the steps of a write's reads, the groups that it visits, and the cache lines that it changes.
func (s *expensiveState) runWrite(name string, write func(r *reader)) {
	s.t.Helper()
	at, _ := s.getReadPoint()
	r, firstStep := newFloorReader(s.Index, at), s.arena.graphStepCount
	s.arena.Barrier = allocator.WriteBarrier{IsEnabled: true, Written: s.arena.Barrier.Written[:0]}
	write(&r)
	stepCount := r.meter.stepCount + s.arena.graphStepCount - firstStep
	for _, written := range s.arena.Barrier.Written {
		stepCount += 1 + int(written.Size)/cacheLineBytes
	}
	if stepCount > maxWriteSteps {
		s.t.Fatalf("%s: %s took %d steps at size %d, expected at most %d", s.prefix, name, stepCount, s.size, maxWriteSteps)
	}
}

func (s *expensiveState) joinGroup(member, group string) (id model.ID) {
	s.runWrite("a new membership", func(r *reader) {
		r.listMemberships(member, group)
		if refusal := (nestingSearch{r}).checkMembership(member, group); refusal != nil {
			s.t.Fatal(refusal)
		}
		id = s.addMember(member, group)
	})
	return id
}

func (s *expensiveState) leaveGroup(member, group string) {
	s.runWrite("the removal of a member", func(r *reader) {
		for _, id := range r.listMemberships(member, group) {
			s.revokeGrant(id)
		}
		r.horizon.Index = s.index
		r.findCachedPath(member, group, false)
	})
}

func (s *expensiveState) grantToGroup(group int, pattern string) (id model.ID) {
	s.runWrite("a grant", func(*reader) {
		id = s.addRecord(
			model.Record{
				Subject:    s.getKey(group),
				Permission: model.Permission{Resource: s.prefix + pattern, HasWildcards: true, ActionSets: []string{"viewer"}},
			},
		)
	})
	return id
}

// requireCheapCheck requires a check to stay within one slice once an earlier one has filled the caches.
func (s *expensiveState) requireCheapCheck(action, path string, expected pb.Reason) {
	query := newQuery(expensiveSubject, action, s.prefix+path)
	s.checks = append(s.checks, func() {
		testutil.RequireEqual(s.t, "reason for "+query.Resource, s.decideQuery(query).Reason, expected)
		budget := Budget{Yield: func() bool { return true }}
		decisions, _ := s.decideWithinBudget(&budget, query)
		if budget.StepCount > StepsPerSlice || decisions[0].Reason != expected {
			s.t.Errorf("%v = %v in %d steps, expected %v in one slice", query, decisions[0].Reason, budget.StepCount, expected)
		}
	})
	s.checks[len(s.checks)-1]()
}

// reachGroups lets the subject reach the groups below size through directCount of them.
func (s *expensiveState) reachGroups(directCount int) {
	for group := range s.size {
		if group < directCount {
			s.joinGroup(expensiveSubject, s.getName(group))
		} else {
			s.joinGroup(s.getKey(group%directCount), s.getName(group))
		}
	}
}

func (s *expensiveState) nestGroups() {
	subgroupCount := pickOne(s.random, 3, 100, s.size)
	for _, group := range s.random.Perm(s.size - 1) {
		s.joinGroup(s.getKey(group+1), s.getName(group/subgroupCount))
	}
}

func buildManyGrantees(s *expensiveState) {
	s.reachGroups(pickOne(s.random, 2, 20, 500))
	for group := range s.size {
		s.grantToGroup(group, "/wiki/**")
		s.revokeGrant(s.grantToGroup(group, "/old"))
	}
	for group := range 2 * maxListedGrants {
		s.grantToGroup(s.size+group, "/foreign")
	}
	s.grantToGroup(s.size-1, "/one")
	s.requireCheapCheck("read", "/wiki/a/b", pb.Reason_ALLOWED)
	s.checks = nil // Both sides of that check are large, so it is cheap only while most of the subject's groups are grantees.
	s.requireCheapCheck("write", "/wiki/a/b", pb.Reason_NO_GRANT)
	s.requireCheapCheck("read", "/old", pb.Reason_REVOKED)
	s.requireCheapCheck("read", "/foreign", pb.Reason_NO_GRANT)
	s.requireCheapCheck("read", "/one", pb.Reason_ALLOWED)
}

func buildCoveringShapes(s *expensiveState) {
	s.reachGroups(40)
	for number := range s.size {
		shape := model.Shape{Wildcards: ^uint64(1 << (number % 16)), SegmentCount: 63}
		s.revokeGrant(s.grantToGroup(s.random.IntN(s.size), "/"+shape.FormatPattern(strings.Repeat("x/", 63))))
	}
	s.requireCheapCheck("read", strings.Repeat("/x", 63), pb.Reason_REVOKED)
	s.requireCheapCheck("write", strings.Repeat("/x", 63), pb.Reason_NO_GRANT)
}

func buildOtherShapes(s *expensiveState) {
	s.reachGroups(40)
	for group := range s.size {
		shape := model.Shape{Wildcards: s.random.Uint64()<<6 | 1, SegmentCount: 20}
		s.grantToGroup(group, "/"+shape.FormatPattern(strings.Repeat("x/", 20)))
	}
	s.grantToGroup(s.size-1, "/*/y/**")
	s.requireCheapCheck("read", strings.Repeat("/y", 20), pb.Reason_ALLOWED)
	s.requireCheapCheck("read", strings.Repeat("/z", 20), pb.Reason_NO_GRANT)
}

func buildMembershipHistory(s *expensiveState) {
	s.grantToGroup(0, "/a")
	s.joinGroup(expensiveSubject, s.getName(1))
	member := pickOne(s.random, expensiveSubject, s.getKey(1))
	for range s.size {
		s.joinGroup(member, s.getName(0))
		s.leaveGroup(member, s.getName(0))
	}
	s.requireCheapCheck("read", "/a", pb.Reason_REVOKED)
}

func buildFormerGroups(s *expensiveState) {
	s.nestGroups()
	// The subject is not the member: with model.MaxDirectGroups stored edges, a write counts the live ones, of which it has hundreds.
	s.joinGroup(expensiveSubject, s.getName(-1))
	for group := 1; group < s.size; group++ {
		s.joinGroup(s.getKey(-1), s.getName(group))
		s.leaveGroup(s.getKey(-1), s.getName(group))
	}
	s.grantToGroup(s.size-1, "/former")
	s.requireCheapCheck("read", "/former", pb.Reason_REVOKED)
	s.joinGroup(s.getKey(-1), s.getName(s.size-2))
	s.runWrite("a delegation", func(r *reader) { r.findCachedPath(s.getKey(-1), s.getName(0), false) })
}

func buildManyDescendants(s *expensiveState) {
	s.nestGroups()
	for number := range 100 {
		id := s.joinGroup(s.getKey(0), s.getName(s.size+number))
		if number%2 == 0 {
			s.leaveGroup(s.getKey(0), s.getName(s.size+number))
			s.runWrite("a purge", func(*reader) { s.Remove(id) })
		}
	}
	for group := range model.MaxDirectGroups - 1 {
		s.joinGroup(s.prefix, s.getName(s.size-1-group))
	}
	at, _ := s.getReadPoint()
	s.FindPath(s.prefix, s.getName(0), at, model.Interval{Earliest: s.now, Latest: s.now})
	s.runWrite("a second delegation", func(r *reader) { r.findCachedPath(s.prefix, s.getName(0), false) })
}

func buildVersionHistory(s *expensiveState) {
	s.joinGroup(expensiveSubject, s.getName(0))
	renewed := s.grantToGroup(0, "/a")
	for number := range s.size {
		s.runWrite("a change of an action set", func(*reader) { s.putViewerActions("read", s.getName(number)) })
		s.runWrite("a renewal", func(*reader) { s.Renew(renewed, s.index, s.now.Add(2*time.Hour+time.Duration(number))) })
		s.runWrite("a subject's revocation", func(*reader) {
			s.RevokeSubject(s.prefix, s.index+1, s.addGrant(model.ID{}, newQuery(s.prefix, "read", "a"), time.Hour))
		})
	}
	s.requireCheapCheck("read", "/a", pb.Reason_ALLOWED)
	s.requireCheapCheck(s.getName(0), "/a", pb.Reason_NO_GRANT)
}

func TestStepsAreBoundedInRandomExpensiveStates(t *testing.T) {
	builders := []func(*expensiveState){
		buildCoveringShapes, buildOtherShapes, buildMembershipHistory, buildFormerGroups, buildManyDescendants, buildVersionHistory,
	}
	for seed := range *graphSeedCount / 4 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &expensiveState{fixture: newFixture(), t: t, random: rand.New(rand.NewPCG(seed, 5)), prefix: "first-"}
			s.size = 5000 + s.random.IntN(3000)
			s.putViewerActions("read")
			buildManyGrantees(s)
			for _, number := range s.random.Perm(len(builders)) {
				s.prefix = fmt.Sprint("builder", number, "-")
				builders[number](s)
			}
			for _, check := range s.checks {
				check()
			}
		})
	}
}
