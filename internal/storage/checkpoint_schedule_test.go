package storage_test

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage/checkpoint"
)

func TestCheckpointSurvivesAPowerLoss(t *testing.T) {
	f := newCheckpointFixture(t, 1)
	f.files = vfs.NewCrashableMem()
	f.restartAndCompare()
	for range 10 {
		f.commitWrites(50) // This exceeds the FlushSize.
		f.completeCheckpoint()
		f.files = f.files.CrashClone(vfs.CrashCloneCfg{})
		testutil.RequireEqual(t, "the checkpoint is loaded", f.restartAndCompare(), true)
	}
}

func TestNoCheckpointStartsBetweenTheEntriesOfABulkLoad(t *testing.T) {
	f := newCheckpointFixture(t, 1)
	f.options.MaxGrowthPerPoll = 1
	f.restartAndCompare()
	for range 10 {
		for grantCount := f.disk.GetMachine().GetGrantCount() + 10; f.disk.GetMachine().GetGrantCount() < grantCount; {
			f.commitWrites(1)
		}
		for range 5 {
			f.disk.AdvanceCheckpoint()
			testutil.RequireEqual(t, "files", f.listFiles(), "")
		}
		testutil.RequireNoError(t, f.disk.Compact(math.MaxUint64))
	}
	f.completeCheckpoint()
	testutil.RequireEqual(t, "files after the load", f.listFiles(), checkpoint.FileName)
}
