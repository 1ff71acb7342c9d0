package index

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

var benchmarkGrantCount = flag.Int("grants", 3_000_000, "grants in the index that benchmarks start from")

// queryCount is large enough for the queried grants not to fit in a processor cache.
const queryCount = 1 << 20

// getTypicalRecord returns grant number n of a population with 128,000 subjects,
// 1.5 actions per grant, a quarter subtree patterns and a tenth delegations.
func getTypicalRecord(n int) (model.Record, model.Query) {
	hash := mixHashes(uint64(n+1)*goldenRatio, goldenRatio)
	query := model.Query{
		Subject:  fmt.Sprintf("user:u%06d@polaris.example", hash%128_000),
		Action:   "read",
		Resource: fmt.Sprintf("org/%03d/project/%04d/object/%08d", hash>>20%1000, hash>>30%10_000, n),
	}
	record := model.Record{
		ID: newTestID(uint64(n+1), 0), Subject: query.Subject,
		NotBefore: startTime, ExpiresAt: startTime.Add(24 * time.Hour),
		Permission: model.Permission{
			Resource: query.Resource,
			Actions:  []string{"read", "write"}[:1+n%2],
		},
	}
	if hash>>50%4 == 0 {
		record.Resource += "/**"
		query.Resource += "/part/7"
	}
	if n%10 == 9 {
		record.Parent = newTestID(1+hash%uint64(n), 0)
	}
	return record, query
}

func newTypicalFixture() *fixture {
	f := newFixture()
	for n := range *benchmarkGrantCount {
		record, _ := getTypicalRecord(n)
		f.Add(record)
	}
	f.index = uint64(*benchmarkGrantCount)
	return f
}

// getSharedFixture returns the index that all check benchmarks add their grants to.
var getSharedFixture = sync.OnceValue(newTypicalFixture)

// drawQueries returns queryCount queries, uniform over getQuery(0) to getQuery(count-1).
// Their text is laid out in order, since a server reads it from a message that it has just received.
func drawQueries(count int, getQuery func(int) model.Query) []model.Query {
	random := rand.New(rand.NewPCG(1, 1))
	queries := make([]model.Query, queryCount)
	var text strings.Builder
	appendText := func(value string) string {
		text.WriteString(value)
		return text.String()[text.Len()-len(value):]
	}
	for position := range queries {
		if count == 1 && position > 0 {
			queries[position] = queries[0]
			continue
		}
		query := getQuery(random.IntN(count))
		queries[position] = newQuery(appendText(query.Subject), appendText(query.Action), appendText(query.Resource))
	}
	return queries
}

func getTypicalQuery(n int) model.Query {
	_, query := getTypicalRecord(n)
	return query
}

// addShapeGrants adds a grant for each of getQuery(0) to getQuery(count-1) and returns queries for them.
func addShapeGrants(f *fixture, parent model.ID, count int, getQuery func(int) model.Query) []model.Query {
	for n := range count {
		f.addGrant(parent, getQuery(n), time.Hour)
	}
	return drawQueries(count, getQuery)
}

func repeatQuery(query model.Query) func(int) model.Query {
	return func(int) model.Query { return query }
}

var benchmarkShapes = []struct {
	name     string
	expected pb.Reason
	prepare  func(f *fixture) []model.Query
}{
	{"typical", pb.Reason_ALLOWED, func(*fixture) []model.Query { return drawQueries(*benchmarkGrantCount, getTypicalQuery) }},
	{"cached", pb.Reason_ALLOWED, func(*fixture) []model.Query { return drawQueries(100, getTypicalQuery) }},
	{"no_grant", pb.Reason_NO_GRANT, func(*fixture) []model.Query {
		return drawQueries(*benchmarkGrantCount, func(n int) model.Query { return getTypicalQuery(*benchmarkGrantCount + n) })
	}},
	{"subject_1M", pb.Reason_ALLOWED, func(f *fixture) []model.Query {
		return addShapeGrants(
			f,
			model.ID{},
			1_000_000,
			func(n int) model.Query { return newQuery("service:large", "read", fmt.Sprint("large/", n)) },
		)
	}},
	{"resource_1M", pb.Reason_ALLOWED, func(f *fixture) []model.Query {
		return addShapeGrants(f, model.ID{}, 1_000_000, func(n int) model.Query { return newQuery(fmt.Sprint("device:", n), "read", "firmware") })
	}},
	{"actions_100k", pb.Reason_ALLOWED, func(f *fixture) []model.Query {
		return addShapeGrants(
			f,
			model.ID{},
			100_000,
			func(n int) model.Query { return newQuery("service:actions", fmt.Sprint("call", n), "api") },
		)
	}},
	{"segments_64", pb.Reason_ALLOWED, func(f *fixture) []model.Query {
		prefix := strings.Repeat("segment/", 63)
		return addShapeGrants(f, model.ID{}, 100_000, func(n int) model.Query { return newQuery("service:deep", "read", fmt.Sprint(prefix, n)) })
	}},
	{"segments_64_subtree_at_every_depth", pb.Reason_ALLOWED, func(f *fixture) []model.Query {
		for depth := 1; depth <= 64; depth++ {
			f.addGrant(model.ID{}, newQuery("service:nested", "read", strings.Repeat("segment/", depth)+"**"), time.Hour)
		}
		return drawQueries(1, repeatQuery(newQuery("service:nested", "read", strings.Repeat("segment/", 63)+"segment")))
	}},
	{"segments_64_two_revoked_at_every_depth", pb.Reason_REVOKED, func(f *fixture) []model.Query {
		segment := strings.Repeat("s", 30) + "/"
		for depth := 1; depth <= 64; depth++ {
			for _, action := range []string{"read", "*"} {
				f.revokeGrant(f.addGrant(model.ID{}, newQuery("service:prefixes", action, strings.Repeat(segment, depth)+"**"), time.Hour))
			}
		}
		return drawQueries(1, repeatQuery(newQuery("service:prefixes", "read", strings.TrimSuffix(strings.Repeat(segment, 64), "/"))))
	}},
	{"depth_32_children_100k", pb.Reason_ALLOWED, func(f *fixture) []model.Query {
		var parent model.ID
		for depth := range model.MaxDelegationDepth {
			parent = f.addGrant(parent, newQuery(fmt.Sprint("level:", depth), "*", "**"), time.Hour)
		}
		return addShapeGrants(f, parent, 100_000, func(n int) model.Query { return newQuery(fmt.Sprint("leaf:", n), "read", "tree") })
	}},
	{"key_300k_expired", pb.Reason_ALLOWED, func(f *fixture) []model.Query {
		query := newQuery("service:expired", "read", "key")
		for range 300_000 {
			f.addGrant(model.ID{}, query, -time.Second)
		}
		return addShapeGrants(f, model.ID{}, 1, repeatQuery(query))
	}},
	{"key_300k_revoked", pb.Reason_REVOKED, func(f *fixture) []model.Query {
		query := newQuery("service:revoked", "read", "key")
		for range 300_000 {
			f.revokeGrant(f.addGrant(model.ID{}, query, time.Hour))
		}
		return drawQueries(1, repeatQuery(query))
	}},
	{"key_300k_ancestor_revoked", pb.Reason_REVOKED, func(f *fixture) []model.Query {
		root := f.addGrant(model.ID{}, newQuery("service:root", "*", "**"), time.Hour)
		defer f.revokeGrant(root)
		return addShapeGrants(f, root, 300_000, repeatQuery(newQuery("service:cascaded", "read", "key")))
	}},
	{"key_300k_not_yet_valid", pb.Reason_NOT_YET_VALID, func(f *fixture) []model.Query {
		f.now = f.now.Add(time.Hour)
		defer func() { f.now = startTime }()
		return addShapeGrants(f, model.ID{}, 300_000, repeatQuery(newQuery("service:scheduled", "read", "key")))
	}},
}

// BenchmarkDecide reports the time per check for each shape, and for the first
// check, which finds no cached scan.
func BenchmarkDecide(b *testing.B) {
	for _, shape := range benchmarkShapes {
		b.Run(shape.name, func(b *testing.B) {
			f := getSharedFixture()
			measureChecks(b, f, shape.prepare(f), shape.expected)
		})
	}
}

func measureChecks(b *testing.B, f *fixture, queries []model.Query, expected pb.Reason) {
	at, interval := f.getReadPoint()
	runtime.GC()
	start := time.Now()
	f.Decide(queries[0], at, interval)
	firstCheck := time.Since(start)
	b.Run("single", func(b *testing.B) {
		for n := range b.N {
			if decision := f.Decide(queries[n%queryCount], at, interval); decision.Reason != expected {
				b.Fatalf("%v: %+v", queries[n%queryCount], decision)
			}
		}
		b.ReportMetric(float64(firstCheck.Microseconds()), "first-µs")
	})
	b.Run("batch", func(b *testing.B) {
		var decisions [64]model.Decision
		for n := 0; n < b.N; n += len(decisions) {
			f.DecideBatch(queries[n%queryCount:][:len(decisions)], at, interval, decisions[:])
			for position := range decisions {
				if decisions[position].Reason != expected {
					b.Fatalf("%v: %+v", queries[n%queryCount+position], decisions[position])
				}
			}
		}
	})
}

// BenchmarkRewriteKey times one grant, one revocation and two checks on one
// key, one of them up to 200 log entries behind the writer.
func BenchmarkRewriteKey(b *testing.B) {
	f, query := getSharedFixture(), newQuery("service:rewritten", "read", "key")
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		f.revokeGrant(f.addGrant(model.ID{}, query, time.Hour))
		at, interval := f.getReadPoint()
		current := f.Decide(query, at, interval)
		at.Index -= 2 * random.Uint64N(101)
		if older := f.Decide(query, at, interval); current.Reason != pb.Reason_REVOKED || older.Reason == pb.Reason_ALLOWED {
			b.Fatalf("current %+v, older %+v", current, older)
		}
	}
}

// BenchmarkLoad reports the time per Add and per reclaimed grant, and the longest Add.
func BenchmarkLoad(b *testing.B) {
	var addTime, longestAdd, reclaimTime time.Duration
	for b.Loop() {
		x := New()
		for n := range *benchmarkGrantCount {
			record, _ := getTypicalRecord(n)
			start := time.Now()
			x.Add(record)
			elapsed := time.Since(start)
			addTime, longestAdd = addTime+elapsed, max(longestAdd, elapsed)
		}
		start := time.Now()
		for x.GetGrantCount() > 0 {
			x.Reclaim(startTime.Add(48*time.Hour), 1000)
		}
		reclaimTime += time.Since(start)
	}
	b.ReportMetric(float64(addTime)/float64(b.N**benchmarkGrantCount), "ns/add")
	b.ReportMetric(float64(reclaimTime)/float64(b.N**benchmarkGrantCount), "ns/reclaim")
	b.ReportMetric(float64(longestAdd.Microseconds()), "longest-add-µs")
}

func BenchmarkSmallIndex(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		newFixture().addGrant(model.ID{}, newQuery("alice", "read", "a"), time.Hour)
	}
}

// BenchmarkShortWindows times checks, 10 µs apart, of a key with 100,000 validities of 1 ms in random order within ten minutes.
func BenchmarkShortWindows(b *testing.B) {
	f, query, random := newFixture(), newQuery("service:windows", "read", "key"), rand.New(rand.NewPCG(1, 1))
	root := f.addGrant(model.ID{}, newQuery("service:root", "*", "**"), time.Hour)
	for range 100_000 {
		f.now = startTime.Add(time.Duration(random.Int64N(int64(10 * time.Minute))))
		f.addGrant(root, query, time.Millisecond)
	}
	f.now = startTime
	start := time.Now()
	f.decideQuery(query)
	firstCheck := time.Since(start)
	for b.Loop() {
		f.now = f.now.Add(10 * time.Microsecond)
		at, interval := f.getReadPoint()
		// The width of the interval varies with the age of the clock evidence.
		interval.Latest = interval.Latest.Add(time.Duration(random.Int64N(int64(5 * time.Millisecond))))
		if decision := f.Decide(query, at, interval); decision.Reason == pb.Reason_ALLOWED {
			b.Fatalf("a validity contains a wider interval: %+v", decision)
		}
	}
	b.ReportMetric(float64(firstCheck.Microseconds()), "first-µs")
}

// BenchmarkAddToLongChains times the addition of a grant of 64 actions to chains of 100,000 and more.
func BenchmarkAddToLongChains(b *testing.B) {
	x, record := New(), model.Record{Subject: "service:windows", ExpiresAt: startTime, Permission: model.Permission{Resource: "key"}}
	for position := range model.MaxActions {
		record.Actions = append(record.Actions, fmt.Sprintf("call%02d", position))
	}
	for n := range 100_000 + b.N {
		if n == 100_000 {
			b.ResetTimer()
		}
		record.ID = newTestID(uint64(n+1), 0)
		x.Add(record)
	}
}
