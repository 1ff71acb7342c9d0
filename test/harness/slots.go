package harness

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// A slot is the share of the machine that one cluster needs to keep its leases and its clock
// evidence while the host withholds part of each core. journal/decisions/test-scheduling.md has the measurements.
const (
	coresPerSlot     = 4
	coresPerRaceSlot = 10
)

// slots is set by Main.
var slots *slotPool

// slotPool is a semaphore that the test binaries of one `go test` command share. A slot is held
// by listening on an abstract Unix socket, so the kernel releases it however its process ends.
type slotPool struct {
	name      string
	slotCount int
	// releaseOwnSlot releases the slot that this process holds throughout, so that its tests never depend on another process.
	releaseOwnSlot func()
	// ownSlotUser has an element while a parallel test uses that slot.
	ownSlotUser chan struct{}
	// pollMutex lets one test poll at a time, which gives each process the same chance of a free slot.
	pollMutex sync.Mutex
}

// RunInParallel replaces t.Parallel in a test that starts a cluster or a browser. It returns
// once the machine has the cores for it. The test must have no parallel subtests.
func RunInParallel(t *testing.T) {
	t.Helper()
	t.Parallel()
	releaseSlot, err := slots.acquireSlot()
	RequireNoError(t, err)
	t.Cleanup(releaseSlot)
}

func getSlotCount() int {
	coreCount := coresPerSlot
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		coreCount = coresPerRaceSlot
	}
	return max(1, runtime.GOMAXPROCS(0)/coreCount)
}

// joinSlotPool waits for the process's own slot.
func joinSlotPool(name string, slotCount int) (pool *slotPool, err error) {
	pool = &slotPool{name: name, slotCount: slotCount}
	pool.releaseOwnSlot, err = pool.acquireSlot()
	pool.ownSlotUser = make(chan struct{}, 1)
	return pool, err
}

// acquireSlot waits for the process's own slot or a free one.
func (p *slotPool) acquireSlot() (releaseSlot func(), err error) {
	p.pollMutex.Lock()
	defer p.pollMutex.Unlock()
	for {
		if releaseSlot, err = p.tryAcquireSlot(); releaseSlot != nil || err != nil {
			return releaseSlot, err
		}
		time.Sleep(pollInterval)
	}
}

// tryAcquireSlot returns nil if every slot is in use.
func (p *slotPool) tryAcquireSlot() (releaseSlot func(), err error) {
	select {
	case p.ownSlotUser <- struct{}{}:
		return func() { <-p.ownSlotUser }, nil
	default:
	}
	for index := range p.slotCount {
		listener, err := net.Listen("unix", fmt.Sprintf("@grantd-test-slot-%s-%d", p.name, index))
		if err == nil {
			releaseSlot = func() { _ = listener.Close() }
			break
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			return nil, err
		}
	}
	return releaseSlot, nil
}
