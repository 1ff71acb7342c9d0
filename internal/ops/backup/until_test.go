package backup

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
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

// The first restore abandons the entries after it. Its history has no entry of their time, and must not hide them.
func TestRestoreUntilATimeRefusesAFork(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	var states []StateDescription
	for number := range 12 {
		v.issueGrant(fmt.Sprint("user", number))
		state, err := describeState(v.disk)
		testutil.RequireNoError(t, err)
		if states = append(states, state); number%3 == 2 {
			v.followOnce(directory)
		}
	}
	v.loseDisk()
	v.builder.Now = v.builder.Now.Add(time.Minute)
	const restoredNumber = 1
	restore := v.newRestoreOptions("restored", "")
	restore.Input = newInputUntil(directory, model.NewTime(states[restoredNumber].TimeFloor))
	v.restoreAndResume(restore)
	v.updateArchives()

	newInput := func(endTime time.Time) Input {
		input := newInputUntil(directory, model.NewTime(endTime))
		input.Directories = []string{v.settings.DataDirectory}
		return input
	}
	for _, number := range []int{0, restoredNumber, 2, 5, 9} {
		expected := states[number]
		input := newInput(expected.TimeFloor)
		report, err := Verify(input, v.getConfigPath())
		if number > restoredNumber {
			end := storage.NewPosition(expected.Index, expected.LogHash).String()
			requireErrorText(t, err, "has a fork", "--log-end "+end)
			input.End, err = logarchive.ParseEnd(end)
			testutil.RequireNoError(t, err)
			input.End.Time = model.NewTime(expected.TimeFloor)
			report, err = Verify(input, v.getConfigPath())
		}
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "restored state", fmt.Sprint(report.Log.StateDescription), fmt.Sprint(expected))
	}
	// The abandoned history ends before this time.
	_, err := Verify(newInput(states[11].TimeFloor.Add(time.Second)), "")
	requireErrorText(t, err, "has a fork")

	// The time ends the history that --log-end selects.
	input := newInput(states[5].TimeFloor)
	input.End.Index = states[11].Index
	report, err := Verify(input, "")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "restored index", report.Log.Index, states[5].Index)

	// A gap in the abandoned history includes the time.
	paths, _ := filepath.Glob(filepath.Join(getGenerationPath(directory, 1), "*.entries"))
	testutil.RequireNoError(t, errors.Join(os.Remove(paths[0]), os.Remove(paths[1])))
	_, err = Verify(newInput(states[4].TimeFloor), "")
	requireErrorText(t, err, "has a fork", "cannot be applied")
}

func TestRestoreUntilATimeRequiresATrustedLaterEntry(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	endTime, previous := v.getFloor(), v.disk.GetAppliedPosition()
	v.issueGrant("alice")
	entries, last, err := v.disk.ReadEntriesAfter(previous, previous.Index+1, logarchive.SegmentSize)
	testutil.RequireNoError(t, err)
	signer := v.archiver.GetSigner()
	signer.Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	forged := signer.EncodeSegment(logarchive.Span{Previous: previous, Last: last, Entries: entries}, v.disk.GetMachine().GetSummary())
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(getGenerationPath(directory, 1), "forged.entries"), forged, 0o600))
	_, err = Verify(newInputUntil(directory, endTime), v.getConfigPath())
	requireErrorText(t, err, "may be forged")
}

func TestRestoreUntilATimeEndsWithinTheLogTailOfAnOfflineBackup(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	span := logarchive.Span{Previous: v.disk.GetAppliedPosition(), Last: v.disk.GetAppliedPosition()}
	endTimes := []model.Time{v.builder.Now}
	for range 3 {
		v.builder.Now = v.builder.Now.Add(time.Second)
		entry := v.saveEntry(v.builder.NewEntry(statetest.NewCaller("admin"), v.builder.NewGrant("alice", time.Hour)), false)
		span.Entries, span.Last, endTimes = append(span.Entries, entry), span.Last.ChainEntry(entry), append(endTimes, v.builder.Now)
	}
	encoded := v.archiver.GetSigner().EncodeSegment(span, &tables.Summary{Floor: v.builder.Now})
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "copy.entries"), encoded, 0o600))
	backupPath := v.createOfflineBackup()
	for grantCount, endTime := range endTimes[:3] {
		v.loseDisk()
		options := v.newRestoreOptions(fmt.Sprint("restored", grantCount), backupPath, directory)
		options.End = &logarchive.End{Time: endTime}
		_, err := Restore(options)
		testutil.RequireNoError(t, err)
		v.openDisk()
		summary, err := v.disk.ApplyCommitted()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "index of the restore", summary.Index, span.Previous.Index+uint64(grantCount)+1)
		testutil.RequireEqual(t, "grant count", v.disk.GetMachine().GetGrantCount(), grantCount)
	}
}

func TestRestoreUntilATimeRefusesToEndAtARecovery(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		v := newTestVoter(t, 1)
		backupPath := v.createOnlineBackup()
		v.issueGrant("alice")
		v.updateArchives()
		lastTime := v.getFloor()
		if v.builder.Now = v.builder.Now.Add(time.Minute); isRestored {
			v.restoreAndResume(v.newRestoreOptions("restored", backupPath, v.loseDisk()))
		} else {
			v.acceptDataLoss()
		}
		v.updateArchives()
		verifyUntil := func(end logarchive.End) error {
			_, err := Verify(Input{BackupPath: backupPath, Archives: Archives{Directories: []string{v.settings.DataDirectory}, End: &end}}, "")
			return err
		}
		err := verifyUntil(logarchive.End{Time: lastTime.Add(time.Second)})
		requireErrorText(t, err, "the archive of the abandoned history", "--log-end ")
		_, position, _ := strings.Cut(err.Error(), "--log-end ")
		end, err := logarchive.ParseEnd(position)
		testutil.RequireNoError(t, err)
		end.Time = lastTime.Add(time.Second)
		testutil.RequireNoError(t, verifyUntil(*end))
		for _, provenTime := range []model.Time{lastTime - 1, v.getFloor().Add(-time.Second)} {
			testutil.RequireNoError(t, verifyUntil(logarchive.End{Time: provenTime}))
		}
	}
}

func TestRestoreUntilATimeBeforeARestoreThatTheFollowerContinued(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	v.issueGrant("alice")
	endTime, expectedIndex := v.getFloor(), v.disk.GetAppliedPosition().Index
	v.issueGrant("bob")
	v.followOnce(directory)
	v.loseDisk()
	v.restoreAndResume(v.newRestoreOptions("restored", directory))
	v.followOnce(directory)
	v.issueGrant("carol")
	v.followOnce(directory)
	v.requireCurrentCopy(directory, 1, 2)
	report, err := Verify(newInputUntil(directory, endTime), v.getConfigPath())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "restored index", report.Log.Index, expectedIndex)
}
