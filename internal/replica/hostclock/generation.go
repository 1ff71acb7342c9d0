package hostclock

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The parts of struct vmclock_abi in Linux's include/uapi/linux/vmclock-abi.h. It is little-endian.
const (
	vmclockMagic             = 0x4b4c4356
	vmclockVersion           = 1
	vmclockVersionOffset     = 8
	vmclockMarkerOffset      = 16
	vmclockFlagsOffset       = 24
	vmclockGenerationOffset  = 104
	vmclockMinSize           = vmclockGenerationOffset + 8
	vmclockHasGenerationFlag = 1 << 8
)

// GenerationGuard ends a process whose memory was restored from a snapshot of its
// virtual machine. Such a process has forgotten promises that it made after the snapshot.
//
// The hypervisor changes the generation counter of the VMClock device before any
// instruction runs again. Whatever passes CheckGeneration was thus computed before
// the snapshot, and its later delivery is only a delay. A nil guard checks nothing.
type GenerationGuard struct {
	path     string
	counter  *atomic.Uint64
	expected uint64
	exit     func()
}

// OpenGenerationGuard maps the VMClock device at path for the life of the process. exit must not return.
// With acceptsMarker, the disruption marker takes the place of a missing generation counter.
func OpenGenerationGuard(path string, acceptsMarker bool, exit func()) (*GenerationGuard, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Reading first also refuses a short file, whose mapping would raise SIGBUS.
	var header [vmclockMinSize]byte
	if _, err := io.ReadFull(file, header[:]); err != nil {
		return nil, fmt.Errorf("read %d bytes of %s: %w", len(header), path, err)
	}
	magic, version := binary.LittleEndian.Uint32(header[:]), binary.LittleEndian.Uint16(header[vmclockVersionOffset:])
	if magic != vmclockMagic || version != vmclockVersion {
		return nil, fmt.Errorf(
			"%s has magic number %#x and version %d, expected a VMClock device with %#x and %d",
			path,
			magic,
			version,
			vmclockMagic,
			vmclockVersion,
		)
	}
	counterOffset := vmclockGenerationOffset
	if binary.LittleEndian.Uint64(header[vmclockFlagsOffset:])&vmclockHasGenerationFlag == 0 {
		if !acceptsMarker {
			return nil, fmt.Errorf("%s lacks VMCLOCK_FLAG_VM_GEN_COUNTER_PRESENT; set vmclock_marker_signals_snapshots "+
				"if the hypervisor changes the disruption marker whenever it loads a snapshot, as QEMU does", path)
		}
		counterOffset = vmclockMarkerOffset
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	counter := (*atomic.Uint64)(unsafe.Pointer(&memory[counterOffset]))
	return &GenerationGuard{path: path, counter: counter, expected: counter.Load(), exit: exit}, nil
}

// CheckGeneration does not return if the machine was restored since the guard was opened.
// Call it after the last input that an output depends on, and before that output.
func (g *GenerationGuard) CheckGeneration() {
	if g != nil && g.counter.Load() != g.expected {
		g.exit()
	}
}

// GetOrigin returns the device and the generation with which g was opened, or zero values for a nil guard.
func (g *GenerationGuard) GetOrigin() (path string, generation uint64) {
	if g == nil {
		return "", 0
	}
	return g.path, g.expected
}
