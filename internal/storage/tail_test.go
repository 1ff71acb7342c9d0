package storage_test

import (
	"math/rand/v2"
	"testing"

	"polaris.example/grantd/internal/kv/memorykv"
	"polaris.example/grantd/internal/testutil"
)

func TestRetainedLogGrowsWithTheNumberOfGrants(t *testing.T) {
	const grantCount, lastIndex = 20, 100
	options := smallOptions
	options.TailSizePerGrant = tickSize
	disk := openDisk(t, memorykv.NewVolume(), options)
	commitEntries(t, disk, newFoundingEntry(), newGrantEntry(rand.New(rand.NewPCG(1, 1)), 2, grantCount))
	commitEntries(t, disk, newTicks(3, lastIndex, 1)...)
	testutil.RequireNoError(t, disk.Compact())
	firstIndex, err := disk.FirstIndex()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "retained entry count", lastIndex-firstIndex+1, grantCount)
}
