package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"

	"polaris.example/grantd/internal/base/testutil"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount     = flag.Uint64("seed-count", 6, "number of seeds of TestSeeds")
	processCount  = flag.Int("process-count", 1, "number of processes that share the seeds of TestSeeds; 0 selects one per core")
	hasGroups     = flag.Bool("groups", false, "add the workload on groups, action sets, wildcards and renewals to each seed")
	hasBundles    = flag.Bool("bundles", false, "like -groups, with elevations through those groups")
	hasPolicy     = flag.Bool("policy", false, "like -groups, with deny rules and conditions")
	hasBulkLoad   = flag.Bool("bulk-load", false, "add large batches to each seed, in place of -groups or -bundles")
	hasConfirmers = flag.Bool("confirmers", false, "run each seed under may-freeze with confirmers, and with no added workload")
	traceRuns     = flag.Bool("print-trace", false, "print the faults and the replicas' logs")
)

const (
	// countPrefix starts the output lines that hold a count, followed by a tab and its name.
	countPrefix = "count\t"
	// shardSize is the number of seeds that one child process runs.
	shardSize = 10
)

func runSeed(t *testing.T, seed uint64, trace io.Writer) Counts {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed)
	report := func(failure any) {
		t.Errorf("seed %d failed; replay it with -first-seed %d -seed-count 1 -confirmers=%t "+
			"-groups=%t -bundles=%t -policy=%t -bulk-load=%t -print-trace:\n%v",
			seed, seed, *hasConfirmers, *hasGroups, *hasBundles, *hasPolicy, *hasBulkLoad, failure)
	}
	defer func() {
		if failure := recover(); failure != nil {
			report(fmt.Sprintf("panic: %v\n%s", failure, debug.Stack()))
		}
	}()
	runSimulation := Run
	switch {
	case *hasConfirmers:
		runSimulation = RunWithConfirmers
	case *hasBulkLoad:
		runSimulation = RunWithBulkLoad
	case *hasPolicy:
		runSimulation = RunWithPolicy
	case *hasBundles:
		runSimulation = RunWithBundles
	case *hasGroups:
		runSimulation = RunWithGroups
	}
	counts, err := runSimulation(seed, trace)
	if err != nil {
		report(err)
	}
	return counts
}

func runSeeds(t *testing.T, first, count uint64) Counts {
	var trace io.Writer
	if *traceRuns {
		trace = os.Stdout
	}
	totals := Counts{"seeds": int(count)}
	for seed := first; seed < first+count; seed++ {
		for name, occurrenceCount := range runSeed(t, seed, trace) {
			totals[name] += occurrenceCount
		}
	}
	return totals
}

// runShards runs the seeds in child processes, one per core if workerCount is 0.
// Goroutines cannot share the work, because each seed replaces the global crypto/rand.
func runShards(t *testing.T, first, count uint64, workerCount int) Counts {
	if workerCount == 0 {
		workerCount = runtime.GOMAXPROCS(0)
	}
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	totals, slots := Counts{}, make(chan struct{}, workerCount)
	var mutex sync.Mutex
	var shards sync.WaitGroup
	for start := first; start < first+count; start += shardSize {
		slots <- struct{}{}
		shards.Go(func() {
			defer func() { <-slots }()
			command := exec.CommandContext(t.Context(), executable, "-test.run=^TestSeeds$", "-test.v", "-test.timeout=10m",
				fmt.Sprint("-groups=", *hasGroups), fmt.Sprint("-bundles=", *hasBundles), fmt.Sprint("-bulk-load=", *hasBulkLoad),
				fmt.Sprint("-policy=", *hasPolicy), fmt.Sprint("-confirmers=", *hasConfirmers),
				fmt.Sprint("-first-seed=", start), fmt.Sprint("-seed-count=", min(shardSize, first+count-start)))
			command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
			output, err := command.CombinedOutput()
			mutex.Lock()
			defer mutex.Unlock()
			if rest := mergeCounts(totals, string(output)); err != nil {
				t.Errorf("the shard from seed %d: %v\n%s", start, err, rest)
			}
		})
	}
	shards.Wait()
	return totals
}

// mergeCounts adds the counts in output to totals, and returns the other lines.
func mergeCounts(totals Counts, output string) string {
	var rest strings.Builder
	for line := range strings.Lines(output) {
		fields, isCount := strings.CutPrefix(line, countPrefix)
		number, name, _ := strings.Cut(fields, "\t")
		if count, err := strconv.Atoi(number); isCount && err == nil {
			totals[strings.TrimSpace(name)] += count
		} else {
			rest.WriteString(line)
		}
	}
	return rest.String()
}

func printCounts(totals Counts) {
	if testing.Verbose() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			fmt.Printf("%s%d\t%s\n", countPrefix, totals[name], name)
		}
	}
}

// TestSeeds prints, with -v, how often each fault, recovery path and answer occurred.
func TestSeeds(t *testing.T) {
	if *processCount == 1 {
		printCounts(runSeeds(t, *firstSeed, *seedCount))
	} else {
		printCounts(runShards(t, *firstSeed, *seedCount, *processCount))
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := uint64(1); seed <= 2; seed++ {
		var first, second bytes.Buffer
		firstCounts, secondCounts := runSeed(t, seed, &first), runSeed(t, seed, &second)
		if first.Len() == 0 || first.String() != second.String() || !maps.Equal(firstCounts, secondCounts) {
			t.Errorf("seed %d: two runs differ, or traced nothing", seed)
		}
	}
}
