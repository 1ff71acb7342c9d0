package replica

import (
	"log/slog"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/replica/resources"
)

const resourcePollInterval = 250 * time.Millisecond

// monitorResources tells the node of a shortage of disk space or memory, until the replica stops.
func (r *Replica) monitorResources(monitor resources.Monitor, logger *slog.Logger) {
	for wasLow := false; r.ctx.Err() == nil; _ = wait.Sleep(r.ctx, resourcePollInterval) {
		status := monitor.ReadStatus(r.resourceStatus.Load())
		status.StateSizeBytes = r.disk.EstimateStateSize()
		checkIndex := r.disk.GetMachine().GetIndex()
		isIndexFull := checkIndex != nil && checkIndex.IsNearlyFull()
		status.MemoryLow = status.MemoryLow || isIndexFull
		isLow := status.DiskLow || status.MemoryLow
		if isLow != wasLow {
			logger.Warn("resource shortage changed", "refuses_grants", isLow,
				"disk_low", status.DiskLow, "memory_low", status.MemoryLow, "index_full", isIndexFull)
			r.runEvent(func() { r.node.SetResourcesLow(isLow) })
		}
		r.resourceStatus.Store(status)
		wasLow = isLow
	}
}
