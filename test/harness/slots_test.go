package harness

import (
	"crypto/rand"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestPoolsOfOneNameShareTheirSlots(t *testing.T) {
	name := rand.Text()
	joinPool := func() *slotPool {
		pool, err := joinSlotPool(name, 3)
		RequireNoError(t, err)
		t.Cleanup(pool.releaseOwnSlot)
		return pool
	}
	var releases []func()
	acquireAll := func(pool *slotPool) (slotCount int) {
		for ; ; slotCount++ {
			releaseSlot, err := pool.tryAcquireSlot()
			RequireNoError(t, err)
			if releaseSlot == nil {
				return slotCount
			}
			releases = append(releases, releaseSlot)
		}
	}
	first, second := joinPool(), joinPool()
	testutil.RequireEqual(t, "slots of the first pool", acquireAll(first), 2)
	testutil.RequireEqual(t, "slots of the second pool", acquireAll(second), 1)
	for _, releaseSlot := range releases {
		releaseSlot()
	}
	first.releaseOwnSlot()
	testutil.RequireEqual(t, "slots of the remaining pool", acquireAll(second), 3)
}
