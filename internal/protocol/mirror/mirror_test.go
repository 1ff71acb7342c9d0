package mirror

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

const snapshotIndex = 1 << 20

type changeList [][]byte

func (*changeList) NeedsChange(model.Pattern) bool { return true }
func (l *changeList) AddChange(change feed.Change) { *l = append(*l, change.Encoded) }

func newQuery(number int) model.Query {
	return model.Query{Subject: "user:" + strconv.Itoa(number%128_000), Action: "read", Resource: "storage/projects/" + strconv.Itoa(number)}
}

// newMirror returns a Mirror with a snapshot of grantCount grants.
func newMirror(t testing.TB, grantCount int, readClocks func() clock.Reading) *Mirror {
	var changes changeList
	recorder := feed.NewRecorder(&changes)
	for number := range grantCount {
		query := newQuery(number)
		recorder.Add(model.Record{
			ID: model.NewID(uint64(1+number/100), number%100, [16]byte{}), Subject: query.Subject,
			ExpiresAt: model.Time(time.Hour),
			Permission: model.Permission{
				Resource: query.Resource,
				Actions:  []string{query.Action},
			},
		})
	}
	return loadMirror(t, changes, readClocks)
}

func loadMirror(t testing.TB, changes changeList, readClocks func() clock.Reading) *Mirror {
	m := New(feed.Scope{model.NewPattern("storage/**")}, readClocks)
	snapshot := &wire.FeedUpdate{StartsSnapshot: true, Changes: changes, Cursor: &wire.FeedCursor{Index: snapshotIndex}}
	testutil.RequireNoError(t, m.HandleUpdate(snapshot))
	return m
}

func newUpdate(m *Mirror, duration time.Duration) *wire.FeedUpdate {
	request, heartbeat := m.StartStream()
	return &wire.FeedUpdate{
		Cursor: request.Cursor, Sublease: &wire.Sublease{Anchor: heartbeat.Anchor, DurationNanos: int64(duration), ReleasedIndex: snapshotIndex},
	}
}

func decideQuery(m *Mirror, query model.Query) (pb.Reason, Cause) {
	var decisions [1]model.Decision
	var causes [1]Cause
	m.DecideQueries([]model.Query{query}, decisions[:], causes[:])
	return decisions[0].Reason, causes[0]
}

func TestMirrorUsesOnlyASubleaseThatItCanTrust(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*wire.FeedUpdate)
		expected Cause
	}{
		"valid":               {func(*wire.FeedUpdate) {}, CauseNone},
		"ended":               {func(u *wire.FeedUpdate) { u.Sublease.DurationNanos = 0 }, CauseNoSublease},
		"unreleased snapshot": {func(u *wire.FeedUpdate) { u.Sublease.ReleasedIndex-- }, CauseUnreleased},
		"frozen agent":        {func(u *wire.FeedUpdate) { u.Sublease.AnchorAgeNanos = int64(time.Second) }, CauseClock},
		"later format":        {func(u *wire.FeedUpdate) { u.ClusterFormat = uint32(migration.LatestFormat) + 1 }, CauseNoSnapshot},
		"unknown change":      {func(u *wire.FeedUpdate) { u.Changes = [][]byte{nil} }, CauseNoSnapshot},
	} {
		m := newMirror(t, 1, func() clock.Reading { return clock.Reading{} })
		testutil.RequireNoError(t, m.HandleUpdate(newUpdate(m, time.Second)))
		update := newUpdate(m, time.Second)
		test.change(update)
		testutil.RequireEqual(t, name+": HandleUpdate fails", m.HandleUpdate(update) != nil, test.expected == CauseNoSnapshot)
		_, cause := decideQuery(m, newQuery(0))
		testutil.RequireEqual(t, name+": cause", cause, test.expected)
	}
}

func TestQueriesOfOneCallShareABudget(t *testing.T) {
	const groupCount, expensiveCount = 2 * index.StepsPerSlice, 8
	expensive := model.Query{Subject: "user:wide", Action: "read", Resource: "storage/wiki"}
	var changes changeList
	recorder := feed.NewRecorder(&changes)
	permission := model.Permission{Resource: expensive.Resource, Actions: []string{expensive.Action}}
	for number := range groupCount {
		name := strconv.Itoa(number)
		for position, record := range []model.Record{
			{Subject: expensive.Subject, MemberOf: "team" + name},
			{Subject: model.GetGroupKey("holder" + name), Permission: permission},
		} {
			record.ID, record.ExpiresAt = model.NewID(uint64(1+number), position, [16]byte{}), model.Time(time.Hour)
			recorder.Add(record)
		}
	}
	m := loadMirror(t, changes, func() clock.Reading { return clock.Reading{} })
	testutil.RequireNoError(t, m.HandleUpdate(newUpdate(m, time.Second)))

	for count, expected := range map[int]Cause{1: CauseNone, expensiveCount: CauseExpensive} {
		queries := append(slices.Repeat([]model.Query{expensive}, count), newQuery(0))
		causes := make([]Cause, len(queries))
		m.DecideQueries(queries, make([]model.Decision, len(queries)), causes)
		testutil.RequireEqual(t, "cause of a cheap query after "+strconv.Itoa(count)+" expensive ones", causes[count], expected)
	}
}

// BenchmarkLocalCheck validates and decides uniformly random queries of 3M grants, one at a time, on the real clock.
func BenchmarkLocalCheck(b *testing.B) {
	const grantCount = 3_000_000
	host := hostclock.New()
	m := newMirror(b, grantCount, func() clock.Reading {
		bootTime, monotonic := host.ReadClocks()
		return clock.Reading{Host: bootTime, Counter: monotonic}
	})
	testutil.RequireNoError(b, m.HandleUpdate(newUpdate(m, time.Hour)))
	queries := make([]model.Query, 1<<20)
	for position := range queries {
		queries[position] = newQuery(rand.IntN(grantCount))
	}
	runCheck := func(query model.Query) {
		if reason, cause := decideQuery(m, query); model.ValidateQuery(query) != nil || reason != pb.Reason_ALLOWED || cause != CauseNone {
			b.Fatalf("%v got %v with the cause %q, expected a local allow", query, reason, cause)
		}
	}
	for count := 0; b.Loop(); count++ {
		runCheck(queries[count%len(queries)])
	}
	latencies := make([]time.Duration, len(queries))
	for position, query := range queries {
		start := time.Now()
		runCheck(query)
		latencies[position] = time.Since(start)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100]), "p99-ns")
}

func TestEndedSubleaseStaysEndedWhenBothTimebasesStepBack(t *testing.T) {
	anchor := clock.Reading{Host: time.Hour, Counter: time.Minute}
	for name, test := range map[string]struct {
		hasTick bool
		reading clock.Reading
	}{
		"to before the anchor":        {false, clock.Reading{Host: time.Minute}},
		"to the anchor, after a tick": {true, anchor},
	} {
		now := anchor
		m := newMirror(t, 1, func() clock.Reading { return now })
		testutil.RequireNoError(t, m.HandleUpdate(newUpdate(m, 35*time.Millisecond)))
		now = clock.Reading{Host: anchor.Host + TickInterval, Counter: anchor.Counter + TickInterval}
		if test.hasTick {
			m.Tick()
		}
		now = test.reading
		if _, cause := decideQuery(m, newQuery(0)); cause == CauseNone {
			t.Errorf("%s: the check was answered locally, expected that it is forwarded", name)
		}
	}
}
