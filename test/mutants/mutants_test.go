//go:build integration

package mutants

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

var surveySeedCount = flag.Int("survey-seed-count", 0, "also report which of this many seeds first catches each mutant that has a scenario")

const (
	moduleRoot = "../.."
	// maxSeedCount bounds the search for a mutant without a scenario. Any change
	// to the protocol changes what a seed does, so no single seed is named.
	maxSeedCount = 200
)

// edit replaces the only occurrence of pattern in the file at path, relative to internal/.
type edit struct{ path, pattern, replacement string }

type mutant struct {
	name  string
	edits []edit
	// scenario is the test of internal/dev/sim that must fail. If it is empty, one of the first maxSeedCount seeds must.
	scenario string
	// testPackage, relative to internal/, has the scenario in place of dev/sim.
	testPackage string
	// hasGroups adds the workload on groups to those seeds.
	hasGroups bool
	// hasPolicy adds that workload with deny rules and conditions.
	hasPolicy bool
	// hasBundles adds that workload with elevations.
	hasBundles bool
	// expectedFailure is a regular expression. A failure for another reason does not count.
	expectedFailure string
}

var mutants = slices.Concat(
	leaseMutants,
	logArchiveMutants,
	releaseMutants,
	checkMutants,
	checkProcessMutants,
	imageProofMutants,
	confirmationMutants,
	clockMutants,
	clockStepMutants,
	manyClockFaultMutants,
	freezeMutants,
	imageMutants,
	syncLeaseMutants,
	subleaseMutants,
	electionMutants,
	earlyCommitMutants,
	leaseDurationMutants,
	pacingMutants,
	leaseBackoffMutants,
	recoveryMutants,
	restoreMutants,
	upgradeMutants,
	nodeChangeMutants,
	sixVoterMutants,
	divergenceMutants,
	consensusMutants,
	regressionMutants,
	availabilityMutants,
	groupMutants,
	policyMutants,
	checkpointMutants,
	localAnswerMutants,
	sdkMutants,
	sessionMutants,
)

// This test finds a stale pattern in a second, without building a simulator for each mutant.
func TestEveryPatternOccursOnce(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) { writeEditedFiles(t, t.TempDir(), m.edits) })
	}
}

func TestSimulatorCatchesMutant(t *testing.T) {
	// Builds that run side by side share nothing that is not in the cache yet, so one command first compiles the originals.
	// Every selected subtest has added its package before the first one returns from t.Parallel.
	var packagePaths []string
	compileOriginals := sync.OnceValues(func() ([]byte, error) {
		return newBuildCommand(t, []string{"go", "list", "-export", "-test"}, packagePaths...).CombinedOutput()
	})
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			packagePath := "./internal/" + cmp.Or(m.testPackage, "dev/sim")
			packagePaths = append(packagePaths, packagePath)
			t.Parallel()
			if output, err := compileOriginals(); err != nil {
				t.Fatalf("the original code does not compile: %v\n%.3000s", err, output)
			}
			executable, expected := buildTests(t, packagePath, m.edits), regexp.MustCompile(m.expectedFailure)
			if m.scenario == "" {
				if !m.searchSeeds(t, executable, expected, maxSeedCount) {
					t.Errorf("no seed failed with %q", expected)
				}
				return
			}
			output := runSimulator(t, executable, "-test.run=^"+m.scenario+"$")
			if !expected.MatchString(output) {
				t.Fatalf("%s did not fail with %q; the output of its failure, if any:\n%.3000s", m.scenario, expected, output)
			}
			t.Logf("caught by %s: %s", m.scenario, expected.FindString(output))
			if *surveySeedCount > 0 {
				m.searchSeeds(t, executable, expected, *surveySeedCount)
			}
		})
	}
}

// searchSeeds reports whether one of the first seedCount seeds fails as expected.
func (m mutant) searchSeeds(t *testing.T, executable string, expected *regexp.Regexp, seedCount int) bool {
	otherFailureCount := 0
	for seed := 1; seed <= seedCount; seed++ {
		output := runSimulator(t, executable, "-test.run=^TestSeeds$", "-seed-count=1",
			fmt.Sprint("-first-seed=", seed), fmt.Sprint("-groups=", m.hasGroups), fmt.Sprint("-policy=", m.hasPolicy),
			fmt.Sprint("-bundles=", m.hasBundles))
		if expected.MatchString(output) {
			t.Logf("caught by seed %d: %s", seed, expected.FindString(output))
			return true
		}
		if output != "" {
			otherFailureCount++
		}
	}
	t.Logf("missed by %d seeds, of which %d failed for another reason", seedCount, otherFailureCount)
	return false
}

// runSimulator returns the output of a run that failed, or "" if it passed.
// Its timeout only ends a hang, so it allows for the steps of CI that share the cores.
func runSimulator(t *testing.T, executable string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), executable, append(arguments, "-test.timeout=10m")...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	output, err := command.CombinedOutput()
	if err == nil {
		return ""
	}
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		t.Fatal(err)
	}
	return string(output)
}

// newBuildCommand returns the go command in prefix, followed by the build flags of all mutants and by arguments.
func newBuildCommand(t *testing.T, prefix []string, arguments ...string) *exec.Cmd {
	// Without inlining, the simulator's own package compiles in half the time and runs no slower.
	flags := []string{"-tags=integration", "-gcflags=all=-dwarf=false", "-gcflags=./internal/dev/sim=-dwarf=false -l"}
	command := exec.CommandContext(t.Context(), prefix[0], slices.Concat(prefix[1:], flags, arguments)...)
	command.Dir, command.Env = moduleRoot, append(os.Environ(), "GOGC=400")
	return command
}

// buildTests returns the path of the test binary of packagePath with edits applied.
func buildTests(t *testing.T, packagePath string, edits []edit) string {
	directory := t.TempDir()
	overlay, err := json.Marshal(map[string]any{"Replace": writeEditedFiles(t, directory, edits)})
	if err != nil {
		t.Fatal(err)
	}
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "sim.test")
	writeFile(t, overlayPath, string(overlay))
	// The build yields the CPU to the scenarios of other mutants, some of which use real timers. With one thread it needs less CPU time.
	command := newBuildCommand(t, []string{"nice", "-n", "19", "go", "test", "-c"},
		"-vet=off", "-ldflags=-s", "-overlay", overlayPath, "-o", executable, packagePath)
	command.Env = append(command.Env, "GOMAXPROCS=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("the mutant does not compile: %v\n%s", err, output)
	}
	return executable
}

// writeEditedFiles returns the path of each edited copy in directory, by the absolute path of its original.
func writeEditedFiles(t *testing.T, directory string, edits []edit) map[string]string {
	copies := map[string]string{}
	for _, e := range edits {
		originalPath, err := filepath.Abs(filepath.Join(moduleRoot, "internal", e.path))
		if err != nil {
			t.Fatal(err)
		}
		sourcePath, isEdited := copies[originalPath]
		if !isEdited {
			sourcePath, copies[originalPath] = originalPath, filepath.Join(directory, fmt.Sprint(len(copies), ".go"))
		}
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			t.Fatal(err)
		}
		if count := strings.Count(string(source), e.pattern); count != 1 {
			t.Fatalf("internal/%s contains %q %d times, expected once; update the mutant", e.path, e.pattern, count)
		}
		writeFile(t, copies[originalPath], strings.Replace(string(source), e.pattern, e.replacement, 1))
	}
	return copies
}

func writeFile(t *testing.T, path, content string) {
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}
