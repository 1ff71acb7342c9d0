package witness

import (
	"runtime"
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
)

// linkSlot is the replica's state of its links, and the page's clocks when it was written.
type linkSlot struct {
	host, counter, witnessRunTime time.Duration
	length                        uint64
	data                          [continuity.MaxStateSize]byte
}

// WriteLinks stores the result of continuity.Table.EncodeState in the page, beside the disk mark. It retains data.
func (c *Client) WriteLinks(data []byte) {
	now := continuity.Sample{Reading: c.ReadClocks(), WitnessRunTime: c.GetRunTime()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.links, c.linksWrittenAt = data, now
	if c.page != nil {
		c.storeLinks(c.page)
	}
}

// storeLinks requires c.mutex, and that c.pageView is that of target.
func (c *Client) storeLinks(target *page) {
	generation := target.layout.linkGeneration.Load() + 1
	slot := &target.layout.links[generation%2]
	slot.host = c.linksWrittenAt.Host
	slot.counter = c.linksWrittenAt.Counter - c.pageView.offset
	slot.witnessRunTime = c.linksWrittenAt.WitnessRunTime - c.pageView.runTimeOffset
	slot.length = uint64(copy(slot.data[:], c.links))
	target.layout.linkGeneration.Store(generation)
	runtime.KeepAlive(target)
}

// ReadLinks returns what the previous process stored, or the zero value.
func (c *Client) ReadLinks() continuity.SavedState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.page == nil {
		return continuity.SavedState{}
	}
	defer runtime.KeepAlive(c.page)
	slot := &c.page.layout.links[c.page.layout.linkGeneration.Load()%2]
	if slot.length == 0 {
		return continuity.SavedState{}
	}
	bootTime, rawTime := c.host.ReadClocks()
	return continuity.SavedState{
		Data: slices.Clone(slot.data[:min(slot.length, continuity.MaxStateSize)]),
		Age: continuity.Sample{
			Reading: clock.Reading{
				Host:    model.SubtractSaturating(bootTime, slot.host),
				Counter: c.page.readCounter(rawTime) - slot.counter,
			},
			WitnessRunTime: c.page.readRunTime() - slot.witnessRunTime,
		},
	}
}
