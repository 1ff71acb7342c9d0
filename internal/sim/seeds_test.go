package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
	"testing/cryptotest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount = flag.Uint64("seed-count", 20, "number of seeds of TestSeeds")
	traceRuns = flag.Bool("trace", false, "print the faults and the replicas' logs")
)

func runSeed(t *testing.T, seed uint64, trace io.Writer) Counts {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed)
	defer func() {
		if failure := recover(); failure != nil {
			panic(fmt.Sprintf("seed %d: %v", seed, failure))
		}
	}()
	counts, err := Run(seed, trace)
	if err != nil {
		t.Errorf("seed %d failed; replay it with -first-seed %d -seed-count 1 -trace:\n%v", seed, seed, err)
	}
	return counts
}

// TestSeeds prints, with -v, how often each fault, recovery path and answer occurred.
func TestSeeds(t *testing.T) {
	var trace io.Writer
	if *traceRuns {
		trace = os.Stdout
	}
	totals := Counts{"seeds": int(*seedCount)}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for name, count := range runSeed(t, seed, trace) {
			totals[name] += count
		}
	}
	if testing.Verbose() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			fmt.Printf("count\t%d\t%s\n", totals[name], name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		var first, second bytes.Buffer
		firstCounts, secondCounts := runSeed(t, seed, &first), runSeed(t, seed, &second)
		if first.Len() == 0 || first.String() != second.String() || !maps.Equal(firstCounts, secondCounts) {
			t.Errorf("seed %d: two runs differ, or traced nothing", seed)
		}
	}
}
