package daemon

import (
	"context"
	"log/slog"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica"
)

const trustRecordPollInterval = 2 * time.Second

// followTrustRecord passes each record that "node sync" writes into configFile to backend, until ctx ends.
func followTrustRecord(ctx context.Context, configFile string, started protocol.Config, backend *replica.Replica, logger *slog.Logger) {
	isFailing := false
	for latest := started.TrustRecord; wait.Sleep(ctx, trustRecordPollInterval) == nil; {
		record, clusterID, err := config.LoadTrustRecord(configFile)
		if err != nil && !isFailing {
			logger.Warn("cannot read the configuration file; the replica continues, but would not start again", "error", err)
		}
		if isFailing = err != nil; !isFailing && clusterID == started.ClusterID && trust.IsNewer(record, latest) {
			latest = record
			backend.AdoptTrustRecord(record)
		}
	}
}
