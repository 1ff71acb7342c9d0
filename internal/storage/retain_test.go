package storage_test

import (
	"errors"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestStoresOfThreeDivergencesOutlastTransfersAndRestarts(t *testing.T) {
	source, volume := createHistory(t, memorykv.NewVolume(), 5, 1), memorykv.NewVolume()
	disk := createHistory(t, volume, 5, 1)
	firstStores := listStores(t, volume)
	for _, expectedCount := range []int{2, 4, 6, 6} {
		requireErrorIs(t, disk.MarkDiverged(errors.New("other outcomes")), kv.ErrCorrupt)
		testutil.RequireNoError(t, disk.Close())
		disk = openDisk(t, volume, smallOptions)
		testutil.RequireEqual(t, "condition", disk.GetMetadata().Condition, wire.DiskCondition_DISK_EMPTY)
		testutil.RequireNoError(t, installTransfer(disk, encodeTransfer(t, source, disk)))
		testutil.RequireNoError(t, disk.Close())
		disk = openDisk(t, volume, smallOptions)
		testutil.RequireEqual(t, "retained store count", len(disk.GetRetainedStores()), expectedCount)
		retained := disk.GetRetainedStores()
		testutil.RequireEqual(t, "oldest retained stores", retained[0]+" "+retained[expectedCount/2], firstStores)
		testutil.RequireEqual(t, "store count", len(strings.Fields(listStores(t, volume))), 2+2*expectedCount)
	}
}
