package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

var metricNamePattern = regexp.MustCompile(`\b(grantd|process|go)_[a-z0-9_]+`)

// scrapeMetrics authenticates with a certificate that has no role.
func scrapeMetrics(t *testing.T, cluster *devcluster.Cluster, node devcluster.Node) string {
	credentials, err := cluster.IssueCredentials("service:prometheus")
	harness.RequireNoError(t, err)
	tlsConfig, err := client.NewTLSConfig(cluster.CAFile, credentials.CertFile, credentials.KeyFile)
	harness.RequireNoError(t, err)
	httpClient := &http.Client{Timeout: harness.Timeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := httpClient.Get(node.HTTPURL + "/metrics")
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	harness.RequireNoError(t, err)
	return string(body)
}

type dashboardQuery struct{ Expr, LegendFormat string }

func listDashboardQueries(t *testing.T) (queries []dashboardQuery) {
	var dashboard struct {
		Panels []struct{ Targets []dashboardQuery }
	}
	harness.RequireNoError(
		t,
		json.Unmarshal([]byte(testutil.ReadFile(t, filepath.Join(repositoryRoot, "deploy/grafana/dashboard.json"))), &dashboard),
	)
	for _, panel := range dashboard.Panels {
		queries = append(queries, panel.Targets...)
	}
	return queries
}

func TestDashboardAlertsAndDocsNameTheMetricsOfALiveReplica(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{MayFreeze: true, ConfirmerCount: 1})
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	waitForOutput(t, "use a confirmation", "status", "--node", "a1")
	// Some series exist only after a write or an error, or while the replica is ready or is not.
	issueGrant(t, "user:alice", "--ttl", "1h", "--node", "a1")
	exposition := scrapeMetrics(t, cluster, cluster.Nodes[0])
	harness.RequireNoError(t, cluster.KillWitness(harness.NewContext(t), "a1"))
	waitForOutput(t, "CLOCK_EVIDENCE_STALE", "check", "user:alice", "read", "db", "--node", "a1")
	exposition += scrapeMetrics(t, cluster, cluster.Nodes[0])

	docs := testutil.ReadFile(t, filepath.Join(repositoryRoot, "docs/operations.md"))
	for source, text := range map[string]string{
		"the dashboard": fmt.Sprint(listDashboardQueries(t)),
		"the alerts":    testutil.ReadFile(t, filepath.Join(repositoryRoot, "deploy/prometheus/alerts.yml")),
		"the docs":      docs,
	} {
		names := metricNamePattern.FindAllString(text, -1)
		if len(names) == 0 {
			t.Errorf("%s: no metric name found", source)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exposition) {
				t.Errorf("%s: /metrics has no %s", source, name)
			}
		}
	}
	for _, match := range regexp.MustCompile(`(?m)^# TYPE (grantd_\w+)`).FindAllStringSubmatch(exposition, -1) {
		if !strings.Contains(docs, "`"+match[1]+"`") {
			t.Errorf("docs/operations.md does not list %s", match[1])
		}
	}
}
