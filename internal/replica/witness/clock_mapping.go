package witness

import (
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/hostclock"
)

// ClockMapping derives a Client's two timebases from the kernel's clocks, so that another process
// gets the same readings. It holds no address. Only a new witness or an injected fault changes it.
type ClockMapping struct{ host, counter clock.LinearClock }

// GetClockMapping takes no lock and does not allocate.
func (c *Client) GetClockMapping() ClockMapping {
	view := c.counter.Load()
	counter := view.holdover
	if view.page != nil {
		counter = view.page.readCounterClock()
		counter.BaseValue += view.offset
	}
	return ClockMapping{host: c.host.GetMapping(), counter: counter}
}

// ReadClocks is Client.ReadClocks, without the check of the VM generation. kernel must have no fault.
func (m *ClockMapping) ReadClocks(kernel *hostclock.Clock) clock.Reading {
	bootTime, rawTime := kernel.ReadClocks()
	return clock.Reading{Host: m.host.GetValue(bootTime), Counter: m.counter.GetValue(rawTime)}
}
