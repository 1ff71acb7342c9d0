package index

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// memory provides zeroed regions that hold no pointers. Unless they are shared, small ones come from
// the Go heap, so that a small index is cheap. Large ones are mapped outside it,
// where they do not count toward the collector's heap target and can use huge pages.
type memory struct {
	// shared, unless it is nil, holds every region.
	shared SharedMemory

	mutex    sync.Mutex
	mappings [][]byte
	// regions are in the order of allocation, and offsets has the position of each in a SharedMemory.
	regions [][]uint64
	offsets []int64
}

// allocateRegion returns size bytes that stay valid until releaseRegions. Pages
// of a mapped region become resident only when they are first touched.
func (m *memory) allocateRegion(offset int64, size int) unsafe.Pointer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	start := m.allocateBytes(offset, size)
	m.regions = append(m.regions, unsafe.Slice((*uint64)(start), size/wordBytes))
	m.offsets = append(m.offsets, offset)
	return start
}

func (m *memory) getSharedAddress(offset int64) unsafe.Pointer {
	return unsafe.Pointer(&m.shared.GetBytes()[offset])
}

func (m *memory) allocateBytes(offset int64, size int) unsafe.Pointer {
	if m.shared != nil {
		return m.getSharedAddress(offset)
	}
	if size < hugePageBytes {
		return unsafe.Pointer(unsafe.SliceData(make([]uint64, size/8)))
	}
	mapping, err := unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		// Out of memory, which is fatal on the Go heap as well.
		panic(fmt.Sprintf("index: mapping %d bytes for the check index: %v", size, err))
	}
	m.mappings = append(m.mappings, mapping)
	padding := int(-uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes)
	adviseHugePages(mapping[padding : padding+size])
	return unsafe.Pointer(&mapping[padding])
}

// prepareRange precedes the first write to size bytes at offset, in a region of at least
// hugePageBytes. Shared memory gets a huge page only on request, so it requests each that starts in the range.
func (m *memory) prepareRange(offset, size int64) {
	if m.shared == nil {
		return
	}
	for start := (offset + hugePageBytes - 1) &^ (hugePageBytes - 1); start < offset+size; start += hugePageBytes {
		m.shared.RequestHugePage(start)
	}
}

func (m *memory) releaseRegions() {
	if m.shared != nil {
		m.shared.Release()
	}
	for _, mapping := range m.mappings {
		_ = unix.Munmap(mapping) // Fails only for a slice that Mmap did not return.
	}
}
