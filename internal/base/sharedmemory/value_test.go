package sharedmemory

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestLoadReturnsAWholeValueThatIsNoOlderThanTheLastStore(t *testing.T) {
	const storeCount = 20_000
	var value Value[[32]uint64]
	var storedNumber atomic.Uint64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for loaded := new([32]uint64); loaded[0] < storeCount; {
				minNumber := storedNumber.Load()
				value.Load(loaded)
				if loaded[0] < minNumber || slices.Min(loaded[:]) != slices.Max(loaded[:]) {
					t.Errorf("Load returned %v after the store of %d", *loaded, minNumber)
					return
				}
			}
		})
	}
	for number := uint64(1); number <= storeCount; number++ {
		value.Store((*[32]uint64)(slices.Repeat([]uint64{number}, 32)))
		storedNumber.Store(number)
	}
	readers.Wait()
}
