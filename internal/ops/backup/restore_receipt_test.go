package backup

import (
	"os"
	"path/filepath"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRepeatedRestoreWithTheFormerConfigurationKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	options := v.newRestoreOptions("restored", v.createOnlineBackup())
	former := []byte(testutil.ReadFile(t, options.ConfigPath))
	v.loseDisk()
	first := v.restoreAndResume(options)
	restored := testutil.ReadFile(t, options.ConfigPath)
	v.issueGrant("erin")
	v.closeDisk()

	testutil.RequireNoError(t, os.WriteFile(options.ConfigPath, former, 0o600))
	otherID, otherInput := options, options
	otherID.ClusterID, otherInput.AllowUnsigned = "other", true
	for _, other := range []RestoreOptions{otherID, otherInput} {
		_, err := Restore(other)
		requireErrorText(t, err, "is not empty")
	}
	second, err := Restore(options)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "index in the report", second.Log.Index, first.Log.Index)
	testutil.RequireEqual(t, "configuration", testutil.ReadFile(t, options.ConfigPath), restored)
	v.openDisk()
	v.expectCheck("erin", pb.Reason_ALLOWED)
}

func TestInterruptedRestoreStartsAgain(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	v.issueGrant("erin")
	options := v.newRestoreOptions("restored", v.createOnlineBackup())
	// The present stores stand for those of the interrupted attempt: they must not count as restored.
	v.closeDisk()
	testutil.RequireNoError(t, saveRestoreReceipt(v.settings.DataDirectory, options, nil, nil))
	v.restoreAndResume(options)
	v.expectCheck("erin", pb.Reason_ALLOWED)
	kept, err := filepath.Glob(v.settings.DataDirectory + ".interrupted-*")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "count of renamed directories", len(kept), 1)
}

func TestRepeatedApplyLogKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	v.issueGrant("dana")
	v.followOnce(directory)
	v.commitEntry(statetest.NewDataLossEntry())
	position := v.disk.GetAppliedPosition()
	v.closeDisk()
	_, err := ApplyLog(v.getConfigPath(), Archives{Directories: []string{directory}})
	testutil.RequireNoError(t, err)
	v.openDisk()
	testutil.RequireEqual(t, "position", v.disk.GetAppliedPosition(), position)
}
