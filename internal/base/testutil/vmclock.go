package testutil

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
)

// vmclockABI is struct vmclock_abi of Linux's include/uapi/linux/vmclock-abi.h.
type vmclockABI struct {
	Magic, Size                                                 uint32
	Version                                                     uint16
	CounterID, TimeType                                         uint8
	SeqCount                                                    uint32
	DisruptionMarker, Flags                                     uint64
	_                                                           [2]uint8
	ClockStatus, LeapSecondSmearingHint                         uint8
	TAIOffset                                                   int16
	LeapIndicator, CounterPeriodShift                           uint8
	CounterValue, Period, PeriodEstimatedError, PeriodMaxError  uint64
	TimeSeconds, TimeFraction, TimeEstimatedError, TimeMaxError uint64
	VMGenerationCounter                                         uint64
}

// VMClock is a file that stands in for a VMClock device.
type VMClock struct {
	Path string
	abi  vmclockABI
}

// NewVMClock creates the file, with or without the flag of the generation counter.
func NewVMClock(t testing.TB, hasGenerationCounter bool) *VMClock {
	device := &VMClock{Path: filepath.Join(t.TempDir(), "vmclock0"), abi: vmclockABI{Magic: 0x4b4c4356, Size: 4096, Version: 1}}
	if hasGenerationCounter {
		device.abi.Flags = 1 << 8
	}
	device.SignalSnapshot(t)
	return device
}

// SignalSnapshot changes the disruption marker and any generation counter in place, as a hypervisor does before it resumes a snapshot.
func (d *VMClock) SignalSnapshot(t testing.TB) {
	t.Helper()
	if d.abi.Flags != 0 {
		d.abi.VMGenerationCounter++
	}
	d.SignalMigration(t)
}

// SignalMigration changes only the disruption marker.
func (d *VMClock) SignalMigration(t testing.TB) {
	t.Helper()
	d.abi.DisruptionMarker++
	file, err := os.OpenFile(d.Path, os.O_WRONLY|os.O_CREATE, 0o600)
	RequireNoError(t, err)
	defer file.Close()
	RequireNoError(t, binary.Write(file, binary.LittleEndian, d.abi))
}
