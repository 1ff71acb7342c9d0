package witness

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/protocol/clock"
)

const (
	// MaxMarkLength is the capacity of the page's disk mark, in bytes.
	MaxMarkLength = 64

	pageSize = 4096
	// pageFormat identifies pageLayout. Change it with the layout, except to append a field whose zero value means absent.
	pageFormat = 0x6772616e74640001
)

// ErrLocked reports that another process holds the witness page.
var ErrLocked = errors.New("the witness page is locked by another replica process")

// pageLayout is the shared memory. The counter, the mark and the links each have one writer, which
// fills the inactive slot and then increments the generation that selects it. A writer
// that is paused or killed at any instruction thus leaves a complete value and blocks no reader.
type pageLayout struct {
	// Constant after creation.
	format, bootID uint64

	// Written by the witness.
	counter sharedmemory.Value[clock.LinearClock]

	// Read and written by the owner of the lock. The padding gives the counter, which every
	// check reads, a cache line of its own.
	_              [56]byte
	markGeneration atomic.Uint64
	marks          [2]struct {
		length uint8
		data   [MaxMarkLength]byte
	}
	// This unused space keeps the offsets of the following fields.
	_ [2]int64

	// Written by the witness, in nanoseconds of CLOCK_MONOTONIC_RAW.
	heartbeatAt, totalStall atomic.Int64

	// Read and written by the owner of the lock.
	linkGeneration atomic.Uint64
	links          [2]linkSlot

	// Written once, by a replica that was attached to the page of the previous witness. previousCounterLag is this counter less that page's.
	previousCounterLag atomic.Int64
	previousBootID     atomic.Uint64
}

// page is a mapping of the shared memory. It is unmapped by the garbage collector, because
// readers take no lock, so every method keeps the page alive while it uses layout.
type page struct {
	bootID uint64
	layout *pageLayout
}

// createPage returns a new page with a blank mark, and the file to pass to clients.
func createPage(bootID uint64) (*page, *os.File, error) {
	descriptor, err := unix.MemfdCreate("grantd-witness", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, nil, fmt.Errorf("memfd_create: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "witness page")
	if err := file.Truncate(pageSize); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	// Access to a mapping of a truncated file would raise SIGBUS.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("seal the witness page: %w", err), file.Close())
	}
	result, err := mapPage(file)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	result.bootID, result.layout.bootID, result.layout.format = bootID, bootID, pageFormat
	return result, file, nil
}

// openPage maps a page that a witness created. The mapping outlives file.
func openPage(file *os.File) (*page, error) {
	result, err := mapPage(file)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(result)
	if format := result.layout.format; format != pageFormat {
		return nil, fmt.Errorf("the witness page has format %#x, expected %#x", format, uint64(pageFormat))
	}
	result.bootID = result.layout.bootID
	return result, nil
}

func mapPage(file *os.File) (*page, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != pageSize {
		return nil, fmt.Errorf("the witness page has %d bytes, expected %d", info.Size(), pageSize)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the witness page: %w", err)
	}
	result := &page{layout: (*pageLayout)(unsafe.Pointer(&memory[0]))}
	runtime.AddCleanup(result, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return result, nil
}

func (p *page) writeCounter(counter clock.LinearClock) {
	p.layout.counter.Store(&counter)
	runtime.KeepAlive(p)
}

// readCounter returns the counter at rawTime.
func (p *page) readCounter(rawTime time.Duration) time.Duration {
	return p.readCounterClock().GetValue(rawTime)
}

func (p *page) readCounterClock() (counter clock.LinearClock) {
	p.layout.counter.Load(&counter)
	runtime.KeepAlive(p)
	return counter
}

func (p *page) writePreviousBoot(bootID uint64, counterLag time.Duration) {
	p.layout.previousCounterLag.Store(int64(counterLag))
	p.layout.previousBootID.Store(bootID)
	runtime.KeepAlive(p)
}

// readPreviousBoot returns the arguments of writePreviousBoot. bootID is 0 if that was not called.
func (p *page) readPreviousBoot() (bootID uint64, counterLag time.Duration) {
	defer runtime.KeepAlive(p)
	return p.layout.previousBootID.Load(), time.Duration(p.layout.previousCounterLag.Load())
}

func (p *page) writeMark(mark []byte) {
	generation := p.layout.markGeneration.Load() + 1
	slot := &p.layout.marks[generation%2]
	slot.length = uint8(copy(slot.data[:], mark))
	p.layout.markGeneration.Store(generation)
	runtime.KeepAlive(p)
}

// readMark returns a copy of the mark, or nil if it is blank.
func (p *page) readMark() []byte {
	defer runtime.KeepAlive(p)
	slot := &p.layout.marks[p.layout.markGeneration.Load()%2]
	return append([]byte(nil), slot.data[:min(slot.length, MaxMarkLength)]...)
}

// pageLock is an exclusive lock on a page. The kernel releases it when the process exits.
type pageLock struct{ file *os.File }

// lockPage locks the page in file, or returns ErrLocked. A flock belongs to an open file
// description, which all recipients of a passed descriptor share with the witness. Locking
// file itself would exclude nobody, so lockPage opens a description of its own.
func lockPage(file *os.File) (pageLock, error) {
	private, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", file.Fd()), os.O_RDWR, 0)
	runtime.KeepAlive(file)
	if err != nil {
		return pageLock{}, fmt.Errorf("reopen the witness page: %w", err)
	}
	if err := unix.Flock(int(private.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		private.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return pageLock{}, ErrLocked
		}
		return pageLock{}, fmt.Errorf("lock the witness page: %w", err)
	}
	return pageLock{file: private}, nil
}

// releaseLock unlocks explicitly, because a forked child shares the description until it calls exec.
func (l pageLock) releaseLock() {
	_ = unix.Flock(int(l.file.Fd()), unix.LOCK_UN)
	l.file.Close()
}
