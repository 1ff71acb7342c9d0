// Package sharedmemory maps a sparse anonymous file that a process can pass to its children.
package sharedmemory

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// Memory is a writable mapping of a whole file. A page takes memory, and counts toward
// the kernel's commit limit, only once a process has touched it. It is safe for concurrent use.
type Memory struct {
	file *os.File
	// data is the part of reservation that starts on the boundary of a huge page.
	reservation, data []byte
	releaseOnce       sync.Once
}

// Create returns size zeroed bytes. name appears in /proc/PID/maps.
func Create(name string, size int64) (*Memory, error) {
	file, err := CreateFile(name, size)
	if err != nil {
		return nil, err
	}
	return Open(file)
}

// CreateFile returns an anonymous file whose size is sealed, because access to a mapping of a truncated file raises SIGBUS.
func CreateFile(name string, size int64) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create the shared memory %s: %w", name, err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	if err := file.Truncate(size); err != nil {
		return nil, errors.Join(fmt.Errorf("extend shared memory to %d bytes, which RLIMIT_FSIZE must allow: %w", size, err), file.Close())
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL); err != nil {
		return nil, errors.Join(fmt.Errorf("seal the shared memory %s: %w", name, err), file.Close())
	}
	return file, nil
}

// Open maps file and takes ownership of it, also if it fails.
func Open(file *os.File) (*Memory, error) {
	memory := &Memory{file: file}
	if err := memory.mapFile(); err != nil {
		memory.Release()
		return nil, fmt.Errorf("map the shared memory %s: %w", file.Name(), err)
	}
	return memory, nil
}

func (m *Memory) mapFile() error {
	info, err := m.file.Stat()
	if err != nil {
		return err
	}
	size := int(info.Size())
	m.reservation, err = unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return fmt.Errorf("reserve %d bytes of address space, which RLIMIT_AS must allow: %w", size, err)
	}
	padding := -uintptr(unsafe.Pointer(&m.reservation[0])) % hugePageBytes
	m.data = m.reservation[padding:][:size]
	start := unsafe.Pointer(&m.reservation[padding])
	_, err = unix.MmapPtr(int(m.file.Fd()), 0, start, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	if err != nil {
		return err
	}
	// A core dump would allocate every untouched page.
	return unix.Madvise(m.data, unix.MADV_DONTDUMP)
}

// GetFile returns the file to pass to another process. It is open until Release.
func (m *Memory) GetFile() *os.File { return m.file }

// GetBytes returns the mapping, which is valid until Release.
func (m *Memory) GetBytes() []byte { return m.data }

// RequestHugePage tries to back the 2 MiB from offset on, a multiple of 2 MiB, with one page. Unlike MADV_HUGEPAGE,
// that needs no setting of the host. A kernel before 6.1 or without a free huge page refuses, and small pages remain.
func (m *Memory) RequestHugePage(offset int64) {
	page := m.data[offset:][:hugePageBytes]
	// The kernel collapses only a range that has a page.
	if unix.Madvise(page[:1], unix.MADV_POPULATE_WRITE) == nil {
		_ = unix.Madvise(page, unix.MADV_COLLAPSE)
	}
}

// Release unmaps the memory and closes its file. The kernel frees the pages once no process has either.
func (m *Memory) Release() {
	m.releaseOnce.Do(func() {
		_ = unix.Munmap(m.reservation) // Fails only if nothing is mapped.
		_ = m.file.Close()
	})
}
