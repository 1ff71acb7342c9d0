package allocator

import (
	"fmt"
	"sync"
	"unsafe"
)

const hugePageBytes = 2 << 20

// SharedMemory is a mapping that other processes can map too. Package sharedmemory implements it.
type SharedMemory interface {
	GetBytes() []byte
	// RequestHugePage tries to back the 2 MiB from offset on with one page. It changes no content.
	RequestHugePage(offset int64)
	// Release ends this process's use of the memory.
	Release()
}

// Memory provides zeroed regions that hold no pointers. Unless they are shared, small ones come from
// the Go heap, so that a small index is cheap. Large ones are mapped outside it,
// where they do not count toward the collector's heap target and can use huge pages.
type Memory struct {
	// Shared, unless it is nil, holds every region.
	Shared SharedMemory

	mutex    sync.Mutex
	mappings [][]byte
	// regions are in the order of allocation.
	regions [][]uint64
}

// AllocateRegion returns size bytes that stay valid until ReleaseRegions. Pages
// of a mapped region become resident only when they are first touched.
func (m *Memory) AllocateRegion(offset int64, size int) unsafe.Pointer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	start := m.allocateBytes(offset, size)
	m.regions = append(m.regions, unsafe.Slice((*uint64)(start), size/WordBytes))
	return start
}

// ListRegions returns the words of each region, in the order of allocation. Only the writer may call it.
func (m *Memory) ListRegions() [][]uint64 { return m.regions }

// GetSharedAddress returns the address of the byte at offset in m.Shared.
func (m *Memory) GetSharedAddress(offset int64) unsafe.Pointer {
	return unsafe.Pointer(&m.Shared.GetBytes()[offset])
}

func (m *Memory) allocateBytes(offset int64, size int) unsafe.Pointer {
	if m.Shared != nil {
		return m.GetSharedAddress(offset)
	}
	if size < hugePageBytes {
		return unsafe.Pointer(unsafe.SliceData(make([]uint64, size/8)))
	}
	mapping := m.addMapping(size + hugePageBytes)
	padding := int(-uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes)
	adviseHugePages(mapping[padding : padding+size])
	return unsafe.Pointer(&mapping[padding])
}

func (m *Memory) addMapping(size int) []byte {
	mapping, err := mapMemory(size)
	if err != nil {
		// Out of memory, which is fatal on the Go heap as well.
		panic(fmt.Sprintf("index: mapping %d bytes for the check index: %v", size, err))
	}
	m.mappings = append(m.mappings, mapping)
	return mapping
}

// allocateBitmap returns one zero bit for each of the wordCount words of a region. Only the writer's process can read it.
func (m *Memory) allocateBitmap(wordCount int) []uint64 {
	if wordCount*WordBytes < hugePageBytes {
		return make([]uint64, wordCount/64)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return unsafe.Slice((*uint64)(unsafe.Pointer(&m.addMapping(wordCount / 8)[0])), wordCount/64)
}

// discardRange frees the pages within size bytes of a region of at least hugePageBytes. Their content is undefined afterwards.
func (m *Memory) discardRange(start unsafe.Pointer, size int) {
	discardPages(unsafe.Slice((*byte)(start), size), m.Shared != nil)
}

// PrepareRange precedes the first write to size bytes at offset, in a region of at least
// hugePageBytes. Shared memory gets a huge page only on request, so it requests each that starts in the range.
func (m *Memory) PrepareRange(offset, size int64) {
	if m.Shared == nil {
		return
	}
	for start := (offset + hugePageBytes - 1) &^ (hugePageBytes - 1); start < offset+size; start += hugePageBytes {
		m.Shared.RequestHugePage(start)
	}
}

// ReleaseRegions invalidates every region.
func (m *Memory) ReleaseRegions() {
	if m.Shared != nil {
		m.Shared.Release()
	}
	for _, mapping := range m.mappings {
		unmapMemory(mapping)
	}
}
