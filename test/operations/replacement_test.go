//go:build integration

package operations

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func (r *runbook) getConfigPath(name string) string {
	return filepath.Join(r.getNodeDirectory(name), "config.json")
}

// addSettings edits each node's own file, as an operator does, and not the template.
func (r *runbook) addSettings() {
	provider := httptest.NewServer(http.NotFoundHandler())
	r.Cleanup(provider.Close)
	for _, name := range devcluster.Voters {
		harness.RequireNoError(r, config.UpdateFile(r.getConfigPath(name), func(settings *config.Config) error {
			settings.DecisionLogFile, settings.OIDC = "decisions.jsonl", &config.OIDC{Issuer: provider.URL, ClientID: "grantd"}
			return nil
		}))
	}
}

func (r *runbook) reserveAddress() string {
	port, reservation, err := loopback.ReservePorts(3)
	harness.RequireNoError(r, err)
	r.Cleanup(func() { _ = reservation.Close() })
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// installReplacement makes the output of "node replace" the node's machine, and requires the other nodes' settings in it.
func (r *runbook) installReplacement(name string) {
	r.runOnAdmin(fmt.Sprintf("mv prod/nodes/%[1]s/{bin,grantd-new} %[1]s; rm -r prod/nodes/%[1]s; mv %[1]s prod/nodes", name))
	var actual, expected config.Config
	harness.RequireNoError(r, config.ReadJSON(r.getConfigPath(name), &actual))
	harness.RequireNoError(r, config.ReadJSON(r.getConfigPath("b1"), &expected))
	if actual.DecisionLogFile != expected.DecisionLogFile || !reflect.DeepEqual(actual.OIDC, expected.OIDC) {
		r.Errorf("the replacement of %s has decision_log_file %q and oidc %v", name, actual.DecisionLogFile, actual.OIDC)
	}
}

func (r *runbook) replaceMachineWithQuorum(name string) {
	r.runOnNodes("systemctl stop grantd grantd-witness", name)
	r.Setenv("HOST", r.reserveAddress())
	r.runSection("Replace a machine", name)
	r.installReplacement(name)
	r.runOnNodes(`cp config.json saved.json; sed -i /decision_log_file/d config.json; systemctl start grantd-witness grantd`, name)
	waitForFindings(r.T, "settings_differ "+name)
	r.runOnNodes("mv saved.json config.json; systemctl restart grantd", name)
	waitForFindings(r.T, "")
}

// replaceDestroyedSite starts a1 before a2 has its address, so a1 must learn that from the others.
func (r *runbook) replaceDestroyedSite() {
	issueGrant(r.T, "user:site", "--ttl", "30d")
	r.runOnAdmin("grantd revoke-subject user:site")
	r.runOnNodes("systemctl stop grantd grantd-witness", "a1", "a2", "c1")
	r.runOnNodes("systemctl start grantd-witness grantd", "c1")
	waitForFindings(r.T, "quorum_lost a1,a2")
	output := filepath.Join(r.directory, "discarded")
	// The survivors need about a second to give up their leader and the stopped nodes.
	for _, name := range []string{"b1", "b2"} {
		waitForOutput(r.T, "no answer from a1, a2", "status", "--node", name)
	}
	expectOutput(r.T, 2, "only a machine that is gone", "node", "replace", "b1", "--output", output)

	// The first address of a1 is a mistake, which the next command supersedes.
	expectOutput(r.T, 0, "no quorum", "node", "replace", "a1", "--host", r.reserveAddress(), "--output", output)
	for _, name := range []string{"a1", "a2"} {
		r.Setenv("HOST", r.reserveAddress())
		r.runSection("Replace a machine", name)
		r.installReplacement(name)
		if name == "a2" {
			r.runOnNodes("systemctl restart grantd", "b2")
		} else {
			r.runOnNodes("systemctl start grantd-witness grantd", name)
		}
	}
	r.runSection("Start the new machines", "a1", "a2")
	settings, err := config.Load(r.getConfigPath("b1"))
	harness.RequireNoError(r, err)
	if settings.MaxUnconfirmedOutage == nil {
		waitForFindings(r.T, "disks_unverified a1,a2,b1,b2,c1")
		r.runSection("Confirm the disks")
	}
	waitForFindings(r.T, "")
	r.expectChecks(map[string]string{"user:kept": "ALLOWED", "user:site": "REVOKED"})

	// No process remembers the staged entries after this, so the cluster forms only from committed ones.
	r.runOnNodes("systemctl stop grantd", devcluster.Voters...)
	r.runOnNodes("systemctl start grantd", devcluster.Voters...)
	waitForFindings(r.T, "")
	r.runOnAdmin("grantd node sync prod/nodes/*/config.json")
}
