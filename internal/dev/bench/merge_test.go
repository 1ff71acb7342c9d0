package bench

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// recordParts runs one generator on each target at the same time.
func recordParts(t *testing.T, targets ...Target) (paths []string, results []*Result) {
	paths, results = make([]string, len(targets)), make([]*Result, len(targets))
	var generators sync.WaitGroup
	for i, target := range targets {
		options := newTestOptions(t, Polaris)
		paths[i] = filepath.Join(t.TempDir(), "record")
		options.RecordFile, options.Workload.Seed = paths[i], uint64(i)
		generators.Go(func() {
			var err error
			if results[i], err = Run(t.Context(), target, options); err != nil {
				t.Error(err)
			}
		})
	}
	if generators.Wait(); t.Failed() {
		t.FailNow()
	}
	// A slow machine must not decide whether the parts count as one run.
	for i, result := range results {
		result.StartTime = results[0].StartTime
		testutil.RequireNoError(t, saveRecord(paths[i], newTestOptions(t, Polaris).Workload, result))
	}
	return paths, results
}

func TestMergeOfRecordedParts(t *testing.T) {
	wrong := newFakeTarget()
	wrong.ignoresRevokes = true
	paths, results := recordParts(t, newFakeTarget(), wrong)

	merged, err := MergeRecordFiles(paths)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "check count", merged.CheckCount, results[0].CheckCount+results[1].CheckCount)
	testutil.RequireEqual(
		t,
		"revokes of site b",
		merged.Sites[1].Revokes.Count,
		results[0].Sites[1].Revokes.Count+results[1].Sites[1].Revokes.Count,
	)
	testutil.RequireEqual(t, "longest revoke", merged.RevokeMax, max(results[0].RevokeMax, results[1].RevokeMax))
	testutil.RequireEqual(t, "grant count", merged.GrantCount, 2*results[0].GrantCount)
	if !merged.IsVerified || merged.ViolationCount == 0 || merged.ViolationCount != results[1].ViolationCount {
		t.Errorf(
			"%d violations with IsVerified %t, expected the second part's %d",
			merged.ViolationCount,
			merged.IsVerified,
			results[1].ViolationCount,
		)
	}

	single, err := MergeRecordFiles(paths[:1])
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "checks of site a in one part", single.Sites[0].Checks, results[0].Sites[0].Checks)

	workload, directory := newTestOptions(t, Polaris).Workload, t.TempDir()
	late, other, text := filepath.Join(directory, "late"), filepath.Join(directory, "other"), filepath.Join(directory, "text")
	results[1].Target = TargetNoop
	testutil.RequireNoError(t, saveRecord(other, workload, results[1]))
	results[0].StartTime = results[0].StartTime.Add(2 * time.Second)
	testutil.RequireNoError(t, saveRecord(late, workload, results[0]))
	testutil.RequireNoError(t, os.WriteFile(text, []byte("{}"), 0o600))
	for path, expected := range map[string]string{paths[0]: "same part", late: "started 2s apart", other: "on noop", text: "not a file of"} {
		if _, err := MergeRecordFiles([]string{paths[0], path}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("merging %s gave %v, expected an error with %q", path, err, expected)
		}
	}
}

func TestShedWritesOfALoadAreRepeated(t *testing.T) {
	target := newFakeTarget()
	target.shedsBatchItems = true
	result := requireRun(t, target, newTestOptions(t, Polaris))
	if result.ViolationCount != 0 || result.VerifiedReadCount < int64(result.GrantCount) {
		t.Errorf(
			"%d violations and %d reads, expected none and all %d grants",
			result.ViolationCount,
			result.VerifiedReadCount,
			result.GrantCount,
		)
	}
}
