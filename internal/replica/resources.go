package replica

import (
	"log/slog"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/replica/resources"
)

const (
	resourcePollInterval = 250 * time.Millisecond
	// minSpareIndexBytes of the check index are left to the callers that stay within their quotas.
	minSpareIndexBytes = 4 << 30
)

// monitorResources tells the node of a shortage of disk space or memory, until the replica stops.
func (r *Replica) monitorResources(monitor resources.Monitor, logger *slog.Logger) {
	for wasLow, wasScarce, wasTight := false, false, false; r.ctx.Err() == nil; _ = wait.Sleep(r.ctx, resourcePollInterval) {
		status := monitor.ReadStatus(r.resourceStatus.Load(), r.disk.EstimateStateSize())
		checkIndex := r.disk.GetMachine().GetIndex()
		isIndexFull := checkIndex != nil && checkIndex.IsNearlyFull()
		status.MemoryLow = status.MemoryLow || isIndexFull
		status.CapacityScarce = status.CapacityScarce || checkIndex != nil && checkIndex.GetAvailableBytes() < minSpareIndexBytes
		isLow, isScarce := status.DiskLow || status.MemoryLow, status.CapacityScarce
		if isLow != wasLow || isScarce != wasScarce {
			logger.Warn("resource shortage changed", "refuses_grants", isLow, "capacity_scarce", isScarce,
				"disk_low", status.DiskLow, "memory_low", status.MemoryLow, "index_full", isIndexFull)
			r.runEvent(func() { r.node.SetResources(isLow, isScarce) })
		}
		isTight := monitor.IsDiskTight(status)
		if isTight != wasTight {
			r.runEvent(func() { r.node.SetDiskTight(isTight) })
		}
		r.resourceStatus.Store(status)
		wasLow, wasScarce, wasTight = isLow, isScarce, isTight
	}
}
