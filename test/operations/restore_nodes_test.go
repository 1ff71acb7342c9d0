//go:build integration || race

package operations

import (
	"path/filepath"
	"reflect"
	"testing"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

func TestRestoreRefusesAnOutdatedNodeList(t *testing.T) {
	cluster, directory := harness.GetSharedCluster(t), t.TempDir()
	backupPath, configPath := filepath.Join(directory, "backup"), filepath.Join(directory, "config.json")
	harness.RequireCommand(t, "backup", "create", backupPath, "--directory", cluster.Directory)
	files := deployment.Deployment(cluster.Directory)
	recovery, err := files.IssueCredentials("user:recovery", deployment.DefaultCertificateLifetime, filepath.Join(directory, "recovery"))
	harness.RequireNoError(t, err)
	current, err := config.Load(files.GetConfigPath("a1"))
	harness.RequireNoError(t, err)
	current.DataDirectory = filepath.Join(directory, "data")
	writeOutdatedConfig := func(path string, nodeIndex int) {
		harness.RequireNoError(t, config.WriteJSON(path, current))
		harness.RequireNoError(t, config.UpdateFile(path, func(settings *config.Config) error {
			settings.Nodes[nodeIndex].PeerKey[0]++
			return nil
		}))
	}
	restore := []string{
		"backup", "restore", backupPath, "--config", configPath, "--cluster-id", "new", "--admin-cert-file", recovery.CertFile,
	}

	writeOutdatedConfig(configPath, 3)
	expectOutput(t, 2, `different keys or addresses for ["b2"]`, restore...)
	templatePath := filepath.Join(directory, "template.json")
	writeOutdatedConfig(templatePath, 0)
	expectOutput(t, 2, "lacks the public key", append(restore, "--nodes-from", templatePath)...)

	expectOutput(t, 0, "New cluster ID", append(restore, "--nodes-from", "backup")...)
	restored, err := config.Load(configPath)
	harness.RequireNoError(t, err)
	if !reflect.DeepEqual(restored.Nodes, current.Nodes) {
		t.Errorf("the configuration has the nodes %v, expected the backup's %v", restored.Nodes, current.Nodes)
	}
}
