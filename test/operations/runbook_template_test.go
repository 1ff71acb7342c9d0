//go:build integration

package operations

import (
	"os"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

func TestRunbookLeavesTheTrustRecordWithItsOwnCluster(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "prod/template.json")
	testutil.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	template := config.Config{ClusterID: "lost", TrustRecord: &config.SavedTrustRecord{ClusterID: "lost"}}
	testutil.RequireNoError(t, config.WriteJSON(path, template))
	output := runScript(t, directory, "grantd() { :; }; echo restored > cluster-id\n"+readRunbookBlocks(t)["Start the restored cluster"][0]+
		"jq -r '.cluster_id, .trust_record.cluster_id' prod/template.json")
	testutil.RequireEqual(t, "the cluster IDs of the template and of its trust record", output, "restored\nlost\n")
}
