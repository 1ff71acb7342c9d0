package daemon

import (
	"context"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica"
)

const trustRecordPollInterval = 2 * time.Second

// followTrustRecord passes each record that "node sync" writes into configFile to backend, until ctx ends.
func followTrustRecord(ctx context.Context, configFile string, started protocol.Config, backend *replica.Replica) {
	for latest := started.TrustRecord; wait.Sleep(ctx, trustRecordPollInterval) == nil; {
		// An operator may be editing the file. The next start reports an error that remains.
		if record, clusterID, err := config.LoadTrustRecord(
			configFile,
		); err == nil && clusterID == started.ClusterID &&
			trust.IsNewer(record, latest) {
			latest = record
			backend.AdoptTrustRecord(record)
		}
	}
}
