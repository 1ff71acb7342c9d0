//go:build integration

package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

var legendLabelPattern = regexp.MustCompile(`{{(\w+)}}`)

// startPrometheus runs Prometheus with the files of deploy/prometheus, on the nodes of cluster, and returns its URL.
func startPrometheus(t *testing.T, cluster *devcluster.Cluster) string {
	directory := t.TempDir()
	harness.RequireCommand(
		t,
		"certificate",
		"issue",
		"--subject",
		"service:prometheus",
		"--output",
		filepath.Join(directory, "prometheus"),
		"--directory",
		cluster.Directory,
	)
	var targets []string
	for _, node := range cluster.Nodes {
		targets = append(targets, fmt.Sprintf("%q", strings.TrimPrefix(node.HTTPURL, "https://")))
	}
	settings := strings.ReplaceAll(testutil.ReadFile(t, filepath.Join(repositoryRoot, "deploy/prometheus/prometheus.yml")), ": 15s", ": 1s")
	// The example's addresses must not be scraped.
	settings, _, hasTargets := strings.Cut(settings, "- targets: ")
	if !hasTargets {
		t.Fatal("prometheus.yml has no list of targets to replace")
	}
	for name, content := range map[string]string{
		"prometheus.yml": settings + "- targets: [" + strings.Join(targets, ", ") + "]\n",
		"alerts.yml":     testutil.ReadFile(t, filepath.Join(repositoryRoot, "deploy/prometheus/alerts.yml")),
		"ca.crt":         testutil.ReadFile(t, cluster.CAFile),
	} {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	port, reservation, err := loopback.ReservePorts(1)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	address := fmt.Sprintf("127.0.0.1:%d", port)
	harness.StartProgram(
		t,
		"prometheus",
		directory,
		"--config.file=prometheus.yml",
		"--storage.tsdb.path=data",
		"--web.listen-address="+address,
	)
	return "http://" + address
}

// callPrometheus decodes the data of an API response into result.
func callPrometheus(address string, parameters url.Values, result any) error {
	response, err := (&http.Client{Timeout: harness.Timeout}).Get(address + "?" + parameters.Encode())
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := struct {
		Status, Error string
		Data          any
	}{Data: result}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || body.Status != "success" {
		return fmt.Errorf("%s: %w", response.Status, errors.Join(err, errors.New(body.Error)))
	}
	return nil
}

// checkQueryHasData requires a series, and in each a number and every label that the legend shows.
func checkQueryHasData(prometheusURL string, query dashboardQuery) error {
	var data struct {
		Result []struct {
			Metric map[string]string
			Value  [2]any
		}
	}
	expression := strings.NewReplacer("$job", "grantd", "$__rate_interval", "1m").Replace(query.Expr)
	if err := callPrometheus(prometheusURL+"/api/v1/query", url.Values{"query": {expression}}, &data); err != nil || len(data.Result) == 0 {
		return errors.Join(fmt.Errorf("%s has no series", expression), err)
	}
	for _, series := range data.Result {
		lacksLabel := func(match []string) bool { return series.Metric[match[1]] == "" }
		if series.Value[1] == "NaN" || slices.ContainsFunc(legendLabelPattern.FindAllStringSubmatch(query.LegendFormat, -1), lacksLabel) {
			return fmt.Errorf("%s has the series %v, expected a number and the labels of %q", expression, series, query.LegendFormat)
		}
	}
	return nil
}

func TestEveryDashboardQueryHasDataInPrometheus(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	prometheusURL := startPrometheus(t, cluster)
	// Some panels show only a replica that is not ready, and its errors.
	harness.RequireNoError(t, cluster.KillWitness(harness.NewContext(t), "c1"))
	waitForOutput(t, "CLOCK_EVIDENCE_STALE", "check", "user:alice", "read", "db", "--node", "c1")

	harness.WaitUntil(t, func() (err error) {
		// A rate needs calls between two scrapes.
		issueGrant(t, "user:alice", "--ttl", "1h", "--timeout", harness.Timeout.String())
		harness.RunCommand(t, "check", "user:alice", "read", "db")
		for _, query := range listDashboardQueries(t) {
			err = errors.Join(err, checkQueryHasData(prometheusURL, query))
		}
		return err
	})

	// This is the request of the dashboard's variable, label_values(grantd_ready, job).
	var jobs []string
	harness.RequireNoError(t, callPrometheus(prometheusURL+"/api/v1/label/job/values", url.Values{"match[]": {"grantd_ready"}}, &jobs))
	if !slices.Equal(jobs, []string{"grantd"}) {
		t.Errorf("the jobs are %q, expected only grantd", jobs)
	}
}
