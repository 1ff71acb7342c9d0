// Package resources detects that a replica's machine is short of disk space or memory.
package resources

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	mebibyte = 1 << 20
	// scarceFactor times a reserve is left to the callers that stay within their quotas.
	scarceFactor = 4
)

// Capacity describes a file system, or the memory of a machine or a control group.
type Capacity struct{ TotalBytes, AvailableBytes uint64 }

// GetDiskReserve returns the default reserve of a file system. The minimum holds the writes in flight, a flush and a compaction.
func GetDiskReserve(totalBytes uint64) uint64 {
	return min(max(totalBytes/20, 256*mebibyte), 2048*mebibyte)
}

// getMemoryReserve returns the default reserve of memory. The minimum is the growth of the heap between two collections.
func getMemoryReserve(totalBytes uint64) uint64 {
	return min(max(totalBytes/10, 192*mebibyte), 1024*mebibyte)
}

// Monitor compares what is available with the reserves that revocations and checks need.
type Monitor struct {
	Directory string
	// A reserve of 0 selects the default.
	DiskReserveBytes, MemoryReserveBytes uint64
	// root replaces "/" in the paths of /proc and /sys.
	root string
}

// ReadStatus returns the present status. A shortage that previous reports lasts until an eighth more than
// the reserve is available. A resource that cannot be measured has a reserve of 0, and is never short.
func (m Monitor) ReadStatus(previous *pb.ResourceStatus, stateSizeBytes uint64) *pb.ResourceStatus {
	status, wasScarce := &pb.ResourceStatus{StateSizeBytes: stateSizeBytes}, previous.GetCapacityScarce()
	if disk, err := ReadDiskCapacity(m.Directory); err == nil && disk.TotalBytes > 0 {
		status.DiskReserveBytes = cmp.Or(m.DiskReserveBytes, GetDiskReserve(disk.TotalBytes))
		status.DiskLow = isLow(disk.AvailableBytes, status.DiskReserveBytes, previous.GetDiskLow())
		status.CapacityScarce = isLow(disk.AvailableBytes, scarceFactor*status.DiskReserveBytes+stateSizeBytes, wasScarce)
	}
	if memory, err := readMemoryCapacity(cmp.Or(m.root, "/")); err == nil {
		status.MemoryAvailableBytes = memory.AvailableBytes
		status.MemoryReserveBytes = cmp.Or(m.MemoryReserveBytes, getMemoryReserve(memory.TotalBytes))
		status.MemoryLow = isLow(memory.AvailableBytes, status.MemoryReserveBytes, previous.GetMemoryLow())
		status.CapacityScarce = status.CapacityScarce || isLow(memory.AvailableBytes, scarceFactor*status.MemoryReserveBytes, wasScarce)
	}
	return status
}

// IsDiskTight reports whether less than twice the disk reserve of status is available.
// Optional data is then deleted, so that it never causes a shortage.
func (m Monitor) IsDiskTight(status *pb.ResourceStatus) bool {
	disk, err := ReadDiskCapacity(m.Directory)
	return err == nil && disk.AvailableBytes < 2*status.DiskReserveBytes
}

func isLow(availableBytes, reserveBytes uint64, wasLow bool) bool {
	return availableBytes < reserveBytes || wasLow && availableBytes < reserveBytes+reserveBytes/8
}
