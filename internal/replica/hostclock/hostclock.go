// Package hostclock reads the host's clocks, and lets fault injection distort the
// replica's view of them without changing the machine's real clocks.
package hostclock

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

// Limits of a Fault, which keep every derived value within the range of time.Duration.
const (
	MaxOffset = 100 * 365 * 24 * time.Hour
	MaxRate   = 1000
)

// Fault distorts a Clock. Fault{Rate: 1} is healthy; the zero value is frozen.
type Fault struct {
	Offset time.Duration `json:"offset"`
	Rate   float64       `json:"rate"`
}

// Validate returns an error if a field is out of range.
func (f Fault) Validate() error {
	if f.Offset.Abs() > MaxOffset {
		return fmt.Errorf("offset %v exceeds the limit of %v", f.Offset, MaxOffset)
	}
	if isInRange := f.Rate >= 0 && f.Rate <= MaxRate; !isInRange {
		return fmt.Errorf("rate %v is outside the range 0 to %d", f.Rate, MaxRate)
	}
	return nil
}

// view maps the real CLOCK_BOOTTIME to the one that the replica sees. It is immutable.
type view struct {
	bootTime clock.LinearClock
	offset   time.Duration
}

// Clock is a view of the host's clocks. Reads take no lock and do not allocate.
type Clock struct {
	bootTime *bootTimeReader
	view     atomic.Pointer[view]
	// faultMutex serializes SetFault.
	faultMutex sync.Mutex
}

// New returns a Clock without a fault.
func New() *Clock {
	result := &Clock{bootTime: &bootTimeReader{readBootTime: readKernelBootTime}}
	result.view.Store(&view{bootTime: clock.LinearClock{Rate: 1}})
	return result
}

// ReadClocks returns CLOCK_BOOTTIME as distorted by the fault, and the real CLOCK_MONOTONIC_RAW.
func (c *Clock) ReadClocks() (bootTime, rawTime time.Duration) {
	current := c.view.Load()
	realBootTime, monotonic := c.readRealClocks()
	return current.bootTime.GetValue(realBootTime) + current.offset, kernelRawClock.getRawTime(monotonic)
}

func (c *Clock) readRealClocks() (bootTime, monotonic time.Duration) {
	now := time.Now()
	monotonic = toMonotonic(now)
	return c.bootTime.getBootTime(monotonic, time.Duration(now.UnixNano())), monotonic
}

// SetFault replaces the fault, which must pass Validate. A change of Offset steps the
// boot time. Drift from an earlier Rate stays in it.
func (c *Clock) SetFault(fault Fault) {
	c.faultMutex.Lock()
	defer c.faultMutex.Unlock()
	realBootTime, _ := c.readRealClocks()
	c.view.Store(&view{bootTime: c.view.Load().bootTime.ChangeRate(realBootTime, fault.Rate), offset: fault.Offset})
}

// GetMapping returns the function from the real CLOCK_BOOTTIME to that of ReadClocks.
func (c *Clock) GetMapping() clock.LinearClock {
	current := c.view.Load()
	mapping := current.bootTime
	mapping.BaseValue += current.offset
	return mapping
}
