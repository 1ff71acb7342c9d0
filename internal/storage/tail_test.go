package storage_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
)

func TestRetainedLogGrowsWithTheNumberOfGrants(t *testing.T) {
	const grantCount, lastIndex = 20, 100
	options := smallOptions
	options.TailSizePerGrant = tickSize
	disk := openDisk(t, memorykv.NewVolume(), options)
	commitEntries(t, disk, newFoundingEntry(), newGrantEntry(rand.New(rand.NewPCG(1, 1)), 2, grantCount))
	commitEntries(t, disk, newTicks(3, lastIndex, 1)...)
	testutil.RequireNoError(t, disk.Compact(math.MaxUint64))
	firstIndex, err := disk.FirstIndex()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "retained entry count", lastIndex-firstIndex+1, grantCount)
}

func TestCompactKeepsTheEntriesAfterMaxIndex(t *testing.T) {
	const maxIndex = 10
	disk := createHistory(t, memorykv.NewVolume(), 100, 1)
	testutil.RequireNoError(t, disk.Compact(maxIndex))
	if firstIndex, err := disk.FirstIndex(); err != nil || firstIndex == 1 || firstIndex > maxIndex+1 {
		t.Fatalf("first index is %d with error %v, expected 2 to %d", firstIndex, err, maxIndex+1)
	}
}

func TestPinRetainsABoundedLogUntilItEnds(t *testing.T) {
	const pinnedIndex, tailEntryCount, maxEntryCount = 10, 3, 24
	options := smallOptions
	options.MaxPinnedTailCount = maxEntryCount / tailEntryCount
	disk := openDisk(t, memorykv.NewVolume(), options)
	commitEntries(t, disk, newFoundingEntry())
	commitEntries(t, disk, newTicks(2, 20, 1)...)
	compactLog := func() (firstIndex uint64) {
		testutil.RequireNoError(t, disk.Compact(math.MaxUint64))
		firstIndex, err := disk.FirstIndex()
		testutil.RequireNoError(t, err)
		return firstIndex
	}
	disk.PinLog(pinnedIndex)
	testutil.RequireEqual(t, "first index with a pin", compactLog(), pinnedIndex+1)
	commitEntries(t, disk, newTicks(21, 100, 1)...)
	testutil.RequireEqual(t, "first index beyond the limit of a pin", compactLog(), 100-maxEntryCount+1)
	disk.PinLog(storage.NoPin)
	testutil.RequireEqual(t, "first index after the pin", compactLog(), 100-tailEntryCount+1)
}
