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

func (f *fixture) putCondition(name, expression string, requiredGroups ...string) {
	f.index++
	f.PutCondition(model.Condition{Name: name, Expression: expression, RequiredGroups: requiredGroups, ChangedIndex: f.index})
}

func (f *fixture) addConditionalGrant(parent model.ID, subject, condition string, notBefore, expiresAt model.Time) model.ID {
	f.index++
	id := newTestID(f.index, 0)
	f.Add(model.Record{
		ID: id, Parent: parent, Subject: subject, NotBefore: notBefore, ExpiresAt: expiresAt,
		Permission: model.Permission{Resource: "a", Actions: []string{"read"}, Condition: condition},
	})
	return id
}

func newContextQuery(t *testing.T, subject, contextJSON string) model.Query {
	t.Helper()
	query := newQuery(subject, "read", "a")
	parsed, err := model.ParseContext([]byte(contextJSON))
	if err != nil {
		t.Fatal(err)
	}
	query.Context = parsed
	return query
}

func TestCheckEvaluatesEachSetOfConditionsOnce(t *testing.T) {
	const delegationCount, conditionCount = 5000, 20
	for name, grantee := range map[string]string{"subject": "alice", "group": model.GetGroupKey("staff"), "everyone": everyoneKey} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.addMember("alice", "staff")
			for number := range conditionCount {
				f.putCondition(fmt.Sprint("level", number), fmt.Sprint("context.level == ", number, ".0"))
			}
			expiresAt := f.now.Add(time.Hour)
			for number := range delegationCount {
				parent := f.addConditionalGrant(model.ID{}, "bob", "", f.now, expiresAt)
				f.addConditionalGrant(parent, grantee, fmt.Sprint("level", number%conditionCount), f.now, expiresAt)
			}
			f.decideQuery(newQuery("alice", "read", "a")) // The first check fills the caches.
			for contextJSON, expected := range map[string]pb.Reason{
				`{"level": -1}`: pb.Reason_CONDITION_FAILED, `{"other": 1}`: pb.Reason_CONTEXT_MISSING, `{"level": 19}`: pb.Reason_ALLOWED,
			} {
				budget := Budget{Yield: func() bool { return true }}
				decisions, _ := f.decideWithinBudget(&budget, newContextQuery(t, "alice", contextJSON))
				testutil.RequireEqual(t, "reason for "+contextJSON, decisions[0].Reason, expected)
				if budget.StepCount > StepsPerSlice {
					t.Errorf("the check with %s took %d steps, expected at most %d", contextJSON, budget.StepCount, StepsPerSlice)
				}
			}
		})
	}
}

// decideByEachGrant evaluates each of ids by itself, which uses no cached scan.
func (f *fixture) decideByEachGrant(ids []model.ID, query model.Query, at model.Horizon, interval model.Interval) model.Decision {
	r, best := newReader(f.Index, at, interval), candidate{}
	r.conditions = conditionScope{subject: r.findName(query.Subject), checkContext: query.Context}
	for _, id := range ids {
		found, _ := r.findBest(getLinkReference(f.grants.findID(id), 0))
		best.keepBetter(found)
	}
	if best.rank == rankNone {
		return model.Decision{Reason: pb.Reason_NO_GRANT}
	}
	var decision model.Decision
	r.describeCandidate(best, &decision)
	return decision
}

func TestCachedScansOfConditionalGrantsEqualUncachedOnes(t *testing.T) {
	conditions := []string{"x", "y", "staff", "x", "y", "staff", ""}
	contexts := []string{
		`{"z": 1}`, `{"x": false}`, `{"x": false, "y": false}`, `{"x": true, "y": false}`, `{"y": true}`, `{"x": true, "y": true}`,
	}
	reasonCounts := map[pb.Reason]int{}
	for seed := range uint64(6) {
		f, random := newFixture(), rand.New(rand.NewPCG(seed, 7))
		f.putCondition("x", "context.x == true")
		f.putCondition("y", "context.y == true")
		f.putCondition("staff", "", "staff")
		var parents, ids, memberships []model.ID
		for _, delegator := range []string{"bob", "carol"} {
			for _, condition := range conditions[:3] {
				parents = append(parents, f.addConditionalGrant(model.ID{}, delegator, condition, f.now, model.MaxTime))
			}
		}
		drawSeconds := func(limit int) time.Duration { return time.Duration(random.IntN(limit)) * time.Second }
		for range 500 {
			switch choice := random.IntN(20); {
			case choice < 13 || len(ids) == 0:
				parent, condition, notBefore := pickOne(random, parents...), pickOne(random, conditions...), f.now.Add(drawSeconds(10))
				if random.IntN(30) == 0 {
					parent = model.ID{}
				}
				ids = append(ids, f.addConditionalGrant(parent, "alice", condition, notBefore, notBefore.Add(time.Second+drawSeconds(1+20*int(seed)))))
			case choice < 16:
				f.revokeGrant(pickOne(random, ids...))
			case choice == 16:
				memberships = append(memberships, f.addMember(pickOne(random, "alice", "bob", "carol"), "staff"))
			case choice == 17 && len(memberships) > 0:
				f.revokeGrant(memberships[0])
				memberships = memberships[1:]
			case choice == 18:
				f.putCondition("y", pickOne(random, "context.y == true", "false"))
			default:
				f.representatives.listsByHash.Clear()
			}
			f.now = f.now.Add(drawSeconds(2))
			for range 2 {
				query := newContextQuery(t, "alice", pickOne(random, contexts...))
				at := model.Horizon{Index: f.index - random.Uint64N(3), Floor: f.now}
				interval := model.Interval{Earliest: f.now, Latest: f.now.Add(drawSeconds(3))}
				actual, expected := f.Decide(query, at, interval), f.decideByEachGrant(ids, query, at, interval)
				earlier := f.decideByEachGrant(ids, query, model.Horizon{Index: actual.ChangedIndex, Floor: at.Floor}, interval)
				if actual.Reason != expected.Reason || actual.GrantID != expected.GrantID || earlier.Reason != actual.Reason {
					t.Fatalf("seed %d at %v: got %+v, expected %+v, and %v at its ChangedIndex", seed, at, actual, expected, earlier.Reason)
				}
				reasonCounts[actual.Reason]++
			}
		}
	}
	for _, reason := range []pb.Reason{
		pb.Reason_ALLOWED, pb.Reason_VALIDITY_UNCERTAIN, pb.Reason_CONTEXT_MISSING, pb.Reason_CONDITION_FAILED,
	} {
		if reasonCounts[reason] == 0 {
			t.Errorf("no check answered %v", reason)
		}
	}
}
