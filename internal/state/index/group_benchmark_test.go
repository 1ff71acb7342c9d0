package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const teamCount, teamSubjectCount = 20_000, 128_000

// teams has 20,000 groups in a tree of depth 8, and subjects in 10 of them at the median and 1,000 at most.
// Half of its grants are held by groups, half have an action set, and a tenth have a wildcard.
type teams struct {
	*fixture
	// members has the direct members of each group.
	members [teamCount][]int32
}

func getTeamSubject(number int) string { return fmt.Sprintf("user:u%06d@polaris.example", number) }

var getTeams = sync.OnceValue(func() *teams {
	f, random := &teams{fixture: newFixture()}, rand.New(rand.NewPCG(1, 2))
	for number := range 4 {
		f.PutActionSet(
			model.ActionSet{Name: fmt.Sprint("role", number), Actions: []string{"read", "list", fmt.Sprint("call", number)}, ChangedIndex: 1},
		)
	}
	for group := 1; group < teamCount; group++ {
		f.addSubgroup(fmt.Sprint("team", group), fmt.Sprint("team", (group-1)/4))
	}
	for subject := range teamSubjectCount {
		groupCount := int(min(1+10*math.Exp(0.7*random.NormFloat64()), 1000))
		if subject < 20 {
			groupCount = 1000
		}
		for range groupCount {
			group := random.IntN(teamCount)
			f.addMember(getTeamSubject(subject), fmt.Sprint("team", group))
			f.members[group] = append(f.members[group], int32(subject))
		}
	}
	for n := range *benchmarkGrantCount {
		record, _ := f.getRecord(n)
		f.addRecord(record)
	}
	return f
})

func (f *teams) getRecord(n int) (model.Record, model.Query) {
	record, query := getTypicalRecord(n)
	random := rand.New(rand.NewPCG(uint64(n), 3))
	record.Parent = model.ID{}
	if random.IntN(2) == 0 {
		group := random.IntN(teamCount)
		query.Subject = getTeamSubject(int(pickOne(random, f.members[group]...)))
		for random.IntN(3) == 0 {
			group = max(group-1, 0) / 4
		}
		record.Subject = model.GetGroupKey(fmt.Sprint("team", group))
	}
	if random.IntN(2) == 0 {
		record.Actions, record.ActionSets = nil, []string{fmt.Sprint("role", random.IntN(4))}
	}
	if random.IntN(10) == 0 {
		segments := strings.Split(record.Resource, "/")
		segments[3] = "*"
		record.Resource, record.HasWildcards = strings.Join(segments, "/"), true
	}
	return record, query
}

func BenchmarkDecideTeams(b *testing.B) {
	f := getTeams()
	f.addGrant(model.ID{}, newQuery(model.GetGroupKey("outsiders"), "read", "closed"), time.Hour)
	f.addSubgroup("contractors", "outsiders")
	for group := range teamCount {
		f.addGrant(model.ID{}, newQuery(model.GetGroupKey(fmt.Sprint("team", group)), "read", "wiki"), time.Hour)
	}
	f.addGrant(model.ID{}, newQuery(model.GetGroupKey("outsiders"), "write", "wiki"), time.Hour)
	getQuery := func(n int) model.Query {
		_, query := f.getRecord(n)
		return query
	}
	varySubject := func(action, resource string) func(int) model.Query {
		return func(n int) model.Query { return newQuery(getTeamSubject(n), action, resource) }
	}
	for _, shape := range []struct {
		name     string
		expected pb.Reason
		count    int
		getQuery func(int) model.Query
	}{
		{"typical", pb.Reason_ALLOWED, *benchmarkGrantCount, getQuery},
		{"cached", pb.Reason_ALLOWED, 100, getQuery},
		{"no_grant", pb.Reason_NO_GRANT, *benchmarkGrantCount, func(n int) model.Query { return getQuery(*benchmarkGrantCount + n) }},
		{"1000_groups_denied", pb.Reason_NO_GRANT, 20, varySubject("read", "closed")},
		{"20000_grantees_allowed", pb.Reason_ALLOWED, teamSubjectCount, varySubject("read", "wiki")},
		{"20000_grantees_denied", pb.Reason_NO_GRANT, teamSubjectCount, varySubject("write", "wiki")},
		{"20000_grantees_1000_groups_denied", pb.Reason_NO_GRANT, 20, varySubject("write", "wiki")},
	} {
		b.Run(shape.name, func(b *testing.B) {
			measureChecks(b, f.fixture, drawQueries(shape.count, shape.getQuery), shape.expected)
		})
	}
}

// BenchmarkMoveGroup times the admission and addition of a membership for the group above all others.
func BenchmarkMoveGroup(b *testing.B) {
	f := getTeams()
	for b.Loop() {
		at, _ := f.getReadPoint()
		if err := f.CheckMembership(model.GetGroupKey("team0"), "company", at); err != nil {
			b.Fatal(err)
		}
		id := f.addSubgroup("team0", "company")
		b.StopTimer()
		f.revokeGrant(id)
		f.Remove(id)
		b.StartTimer()
	}
}
