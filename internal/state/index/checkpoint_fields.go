package index

import (
	"maps"
	"slices"
	"unsafe"
)

// codec appends values to data in their memory representation or, if isDecoding, consumes them from it.
// One function thus describes both directions. Encoding stores to no value, because readers are running.
type codec struct {
	isDecoding bool
	data       []byte
}

// getBytes returns the memory of values. T holds no pointers, here and in the functions below.
func getBytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), uintptr(len(values))*unsafe.Sizeof(values[0]))
}

func (c *codec) transcodeBytes(value []byte) {
	if c.isDecoding {
		c.data = c.data[copy(value, c.data):]
	} else {
		c.data = append(c.data, value...)
	}
}

func transcodeValue[T any](c *codec, value *T) { c.transcodeBytes(getBytes(unsafe.Slice(value, 1))) }

func transcodeLength[T any](c *codec, values *[]T) {
	length := len(*values)
	if transcodeValue(c, &length); c.isDecoding {
		*values = make([]T, length)
	}
}

func transcodeSlice[T any](c *codec, values *[]T) {
	transcodeLength(c, values)
	c.transcodeBytes(getBytes(*values))
}

func transcodeMap[K comparable, V any](c *codec, values map[K]V, transcodeElement func(*codec, *V)) {
	keys := slices.Collect(maps.Keys(values))
	transcodeSlice(c, &keys)
	for _, key := range keys {
		value := values[key]
		if transcodeElement(c, &value); c.isDecoding {
			values[key] = value
		}
	}
}

func transcodePointer[T any](c *codec, value **T) {
	if c.isDecoding {
		*value = new(T)
	}
	transcodeValue(c, *value)
}

// transcodeManifest covers the list of parts, and every field of the index that New does not set for good.
func (c *codec) transcodeManifest(x *Index, parts *contents) {
	transcodeSlice(c, &parts.extents)
	transcodeSlice(c, &parts.patches)
	c.transcodeArena(&x.arena)
	for _, t := range x.listTables() {
		transcodeValue(c, &t.entryCount)
		c.transcodeAddresses(x.arena.memory, t.segments[:])
	}
	transcodeValue(c, &x.savedHeader)
	transcodeValue(c, &x.grantCount)
	transcodeValue(c, &x.lastReclaimedExpiry)
	transcodeValue(c, &x.lastSequence)
	transcodeValue(c, &x.reclaimedBefore)
	transcodeMap(c, x.expiries.pages, transcodePointer)
	transcodeSlice(c, (*[]int64)(&x.expiries.periods))
	transcodeValue(c, &x.versions.oldestIndex)
	transcodeValue(c, &x.versions.sampledIndex)
	transcodeValue(c, &x.versions.sampledFloor)
	transcodeSlice(c, &x.versions.renewals)
	transcodeSlice(c, &x.versions.actionChanges)
	transcodeSlice(c, &x.propagation.groups)
	transcodeValue(c, &x.propagation.nextSequence)
	transcodeMap(c, x.excessUses, transcodeValue)
	transcodeSlice(c, &x.droppedGrants)
	transcodeSlice(c, &x.heldNames)
}

func (c *codec) transcodeArena(a *arena) {
	offsets := a.memory.offsets
	var regionSizes []int
	for _, region := range a.memory.regions {
		regionSizes = append(regionSizes, len(region)*wordBytes)
	}
	transcodeSlice(c, &offsets)
	if transcodeSlice(c, &regionSizes); c.isDecoding {
		a.memory.regions, a.memory.offsets = nil, nil
		for number, size := range regionSizes {
			a.memory.allocateRegion(offsets[number], size)
		}
	}
	c.transcodeAddresses(a.memory, a.chunks[:])
	transcodeValue(c, &a.chunkCount)
	transcodeValue(c, &a.chunkBytes)
	transcodeValue(c, &a.unused)
	transcodeSlice(c, &a.freeLists)
	transcodeSlice(c, &a.retired)
	transcodeSlice(c, &a.draining)
	transcodeSlice(c, &a.drained)
	transcodeValue(c, &a.retiredWordCount)
}

// transcodeAddresses covers the addresses before the first nil.
func (c *codec) transcodeAddresses(m *memory, addresses []unsafe.Pointer) {
	var spans []span
	for len(spans) < len(addresses) && addresses[len(spans)] != nil && !c.isDecoding {
		spans = append(spans, m.findSpan(addresses[len(spans)], wordBytes))
	}
	if transcodeSlice(c, &spans); c.isDecoding {
		for position, target := range spans {
			addresses[position] = unsafe.Pointer(&m.getWords(target)[0])
		}
	}
}
