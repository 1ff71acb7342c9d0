//go:build integration

package operations

import (
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/test/harness"
)

func TestGracefulStopArchivesTheReleasedEntries(t *testing.T) {
	harness.RequireAvailableDisk(t)
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	for _, node := range devcluster.Voters {
		issueGrant(t, "user:"+node, "--ttl", "1h", "--directory", cluster.Directory)
		status, err := cluster.GetStatus(t.Context(), node)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, cluster.Stop(t.Context(), node))
		writer, err := logarchive.OpenWriter(filepath.Join(cluster.Directory, "nodes", node, "data", "log.archive"))
		harness.RequireNoError(t, err)
		if lastIndex := writer.GetLastPosition().Index; lastIndex < status.ReleasedIndex || lastIndex == 0 {
			t.Errorf("the archive of %s ends at index %d, expected at least %d", node, lastIndex, status.ReleasedIndex)
		}
		harness.RequireNoError(t, writer.Close())
		harness.RequireNoError(t, cluster.Start(t.Context(), node))
		harness.RequireNoError(t, cluster.WaitUntilReady(t.Context(), node))
	}
}

func TestLeaderArchivesTheReleasedEntriesIfAllVotersStopTogether(t *testing.T) {
	harness.RequireAvailableDisk(t)
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	issueGrant(t, "user:alice", "--ttl", "1h", "--directory", cluster.Directory)
	status, err := cluster.GetStatus(t.Context(), "a1")
	harness.RequireNoError(t, err)
	leader := status.Leader
	issueGrant(t, "user:bob", "--ttl", "1h", "--directory", cluster.Directory, "--node", leader)
	status, err = cluster.GetStatus(t.Context(), leader)
	harness.RequireNoError(t, err)
	var stops errgroup.Group
	for _, node := range devcluster.Voters {
		stops.Go(func() error { return cluster.Stop(t.Context(), node) })
	}
	harness.RequireNoError(t, stops.Wait())
	header, err := logarchive.FindNewestHeader(
		logarchive.OpenDirectory(filepath.Join(cluster.Directory, "nodes", leader, "data", "log.archive")),
	)
	harness.RequireNoError(t, err)
	if lastIndex := header.Last.Index; lastIndex < status.ReleasedIndex {
		t.Errorf("the archive of the leader %s ends at index %d, expected at least %d", leader, lastIndex, status.ReleasedIndex)
	}
}
