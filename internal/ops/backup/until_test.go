package backup

import (
	"fmt"
	"math"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/logarchive"
)

func newInputUntil(location string, endTime model.Time) Input {
	return Input{BackupPath: location, Archives: Archives{End: &logarchive.End{Time: endTime}}}
}

func (v *testVoter) getFloor() model.Time { return v.disk.GetMachine().GetSummary().Floor }

func TestRestoreUntilATimeReachesTheStateOfThatTime(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	v, options := newTestVoter(t, 1), newFollowOptions(t.TempDir())
	v.followOnce(options.Directory)
	var states []StateDescription
	for number := range 9 {
		v.issueGrant(fmt.Sprint("user", number))
		state, err := describeState(v.disk)
		testutil.RequireNoError(t, err)
		// Three entries share a segment, and each segment ends a generation.
		if states, options.BackupInterval = append(states, state), time.Nanosecond; number%3 == 2 {
			v.updateArchives()
			testutil.RequireNoError(t, Follow(t.Context(), v, options))
		}
	}
	for _, expected := range states[:8] {
		for _, offset := range []time.Duration{0, 999 * time.Millisecond} {
			report, err := Verify(newInputUntil(options.Directory, model.NewTime(expected.TimeFloor).Add(offset)), v.getConfigPath())
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "restored state", fmt.Sprint(report.Log.StateDescription), fmt.Sprint(expected))
		}
	}
	_, err := Verify(newInputUntil(options.Directory, v.getFloor()), "")
	requireErrorText(t, err, "has no later entry", "Omit --until")
	_, err = Verify(newInputUntil(options.Directory, v.getFloor().Add(-time.Hour)), "")
	requireErrorText(t, err, "has no backup from before --until")
	_, err = Verify(newInputUntil(v.createOnlineBackup(), v.getFloor().Add(-time.Second)), "")
	requireErrorText(t, err, "use an earlier backup")

	v.loseDisk()
	restore := v.newRestoreOptions("restored", "")
	restore.Input = newInputUntil(options.Directory, model.NewTime(states[4].TimeFloor))
	v.restoreAndResume(restore)
	v.expectCheck("user4", pb.Reason_ALLOWED)
	v.expectCheck("user5", pb.Reason_NO_GRANT)
}

func TestRestoreUntilATimeInAGapFails(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	v.issueGrant("alice")
	endTime := v.getFloor()
	v.issueGrant("bob")
	v.issueGrant("carol")
	testutil.RequireNoError(t, v.disk.Compact(math.MaxUint64))
	v.followOnce(directory)
	v.issueGrant("dave")
	v.followOnce(directory)
	v.requireCurrentCopy(directory, 1, 2)
	_, err := Verify(newInputUntil(directory, endTime), "")
	requireErrorText(t, err, "cannot be applied", "are missing")
}
