package bench

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
)

// indexedWorkload is a check index with the data of a workload, and no cluster around it.
type indexedWorkload struct {
	*population
	index   *index.Index
	horizon model.Horizon
}

func (w *indexedWorkload) addRecord(record model.Record) model.ID {
	w.horizon.Index++
	record.ID, record.ExpiresAt = model.NewID(w.horizon.Index, 0, [16]byte{}), model.Time(time.Hour)
	w.index.Add(record)
	return record.ID
}

func (w *indexedWorkload) addTeams() {
	t := &w.teams
	for _, actions := range actionSets {
		w.index.PutActionSet(model.ActionSet{Name: t.getActionSetName(actions), Actions: actions, ChangedIndex: 1})
	}
	for group := t.rootCount; group < t.groupCount; group++ {
		w.addRecord(model.Record{Subject: model.GetGroupKey(t.getGroupName(group)), MemberOf: t.getGroupName(t.getParentGroup(group))})
	}
	for position := range t.memberships {
		membership := &t.memberships[position]
		w.addRecord(model.Record{Subject: w.formatSubject(int(membership.subject)), MemberOf: t.getGroupName(int(membership.group))})
	}
}

// addGrants revokes one grant in a thousand.
func (w *indexedWorkload) addGrants(grantCount int, random *rand.Rand) {
	ids := make([]model.ID, grantCount+1)
	for range grantCount {
		n := w.allocateNumber()
		write := w.newGrantWrite(n, time.Hour, 0, random)
		grant, delegation := write.GetGrant(), write.GetDelegate()
		record := model.Record{
			Parent: ids[w.grants[n].parent.Load()], Subject: w.getSubject(n),
			Permission: model.Permission{
				Resource: grant.GetResource() + delegation.GetResource(), HasWildcards: w.hasWildcard(n),
				Actions: append(grant.GetActions(), delegation.GetActions()...), ActionSets: grant.GetActionSets(),
			},
		}
		if _, group := w.getGrantee(n); group != "" {
			record.Subject = model.GetGroupKey(group)
		}
		ids[n] = w.addRecord(record)
		w.grants[n].expiresAt.Store(int64(time.Hour))
		if !n.isParent() && random.IntN(1000) == 0 {
			w.index.Revoke(ids[n], w.horizon.Index)
			w.grants[n].isRevoked.Store(true)
			w.recentlyRevoked.addGrant(n)
			w.recentlyExpired.addGrant(n)
		}
	}
}

// drawQueries stores the strings of successive queries next to each other, as a message does.
func (w *indexedWorkload) drawQueries(workload *Workload, queryCount int, random *rand.Rand) []model.Query {
	generator := checkGenerator{population: w.population, workload: workload, random: random}
	queries := make([]model.Query, queryCount)
	var text strings.Builder
	text.Grow(128 * queryCount)
	for position := range queries {
		planned := generator.planCheck(history.Time(position) * history.Time(10*time.Microsecond)).query
		query := model.Query{Subject: planned.Subject, Action: planned.Action, Resource: planned.Resource}
		for _, field := range []*string{&query.Subject, &query.Action, &query.Resource} {
			text.WriteString(*field)
			*field = text.String()[text.Len()-len(*field):]
		}
		queries[position] = query
	}
	return queries
}

// BenchmarkIndex times the check index alone on the data and the checks of a workload at full size.
func BenchmarkIndex(b *testing.B) {
	for _, name := range []string{Polaris, Teams} {
		b.Run(name, func(b *testing.B) {
			workload, err := NewWorkload(name)
			if err != nil {
				b.Fatal(err)
			}
			random := rand.New(rand.NewPCG(workload.Seed, 1))
			w := indexedWorkload{population: newPopulation(&workload, "run-0123abcd", "admin"), index: index.New()}
			w.addTeams()
			w.addGrants(workload.GrantCount, random)
			queries := w.drawQueries(&workload, 1<<20, random)
			b.Run("batch", func(b *testing.B) { w.measureDecisions(b, queries, 16) })
			b.Run("single", func(b *testing.B) { w.measureDecisions(b, queries, 1) })
		})
	}
}

func (w *indexedWorkload) measureDecisions(b *testing.B, queries []model.Query, batchSize int) {
	decisions := make([]model.Decision, batchSize)
	var budget index.Budget
	allowedCount := 0
	for position := 0; position < b.N; position += batchSize {
		batch := queries[position%len(queries):][:batchSize]
		w.index.DecideWithinBudget(batch, w.horizon, model.Interval{Earliest: 1, Latest: 2}, decisions, &budget)
		for _, decision := range decisions {
			if decision.Reason == pb.Reason_ALLOWED {
				allowedCount++
			}
		}
	}
	b.ReportMetric(float64(budget.StepCount)/float64(b.N), "steps/op")
	b.ReportMetric(float64(allowedCount)/float64(b.N), "allows/op")
}
