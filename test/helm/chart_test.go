//go:build integration

package helm

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

const (
	chart           = "../../deploy/helm/grantd"
	imageRepository = "registry.example/grantd"
	provisioner     = "csi.example"
	requiredValues  = "--set=image.repository=" + imageRepository + ",storage.provisioner=" + provisioner
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "content.yaml")
	harness.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// exportValues returns the flag of helm with the output of helm-values.
func exportValues(t *testing.T, directory string, flags ...string) string {
	return "--values=" + writeTemporaryFile(
		t,
		harness.RequireCommand(t, append([]string{"helm-values", "--directory", directory}, flags...)...),
	)
}

func TestChartRendersOneOfThreeRegions(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	arguments := []string{"init", "--directory", directory, "--host-clock", "may-freeze"}
	for index := range 6 {
		site := []string{"east", "central", "west"}[index/2]
		arguments = append(arguments, "--node", fmt.Sprintf("%s-%d,%[1]s,%[1]s-%[2]d.grantd.example,zone-%[2]d", site, index%2))
	}
	harness.RequireCommand(t, arguments...)
	values := exportValues(t, directory, "--release", "east")
	p := &controlPlane{t: t, APIServer: harness.StartAPIServer(t, "")}
	render := "helm template east " + chart + " " + requiredValues
	for flag, expected := range map[string]string{
		"--set=service.type=ClusterIP":                      "confirmerCount is required",
		"--set=confirmerCount=3":                            "confirmerCount",
		"--set=confirmerCount=0,agnet.site=a":               "agnet",
		"--set=confirmerCount=0,settings.confirmer_count=1": "settings.confirmer_count is not permitted",
		"--set=confirmerCount=0,monitoring.enabled=true":    "clientSecretName is required",
	} {
		p.requireFailure(expected, render, values, flag)
	}
	p.requireFailure("grantd helm-values", render, "--set=confirmerCount=0")
	p.requireFailure(`expected its pod's name "west-0"`, "helm template west", chart, requiredValues, values, "--set=confirmerCount=0")

	manifests := p.requireCommand(
		render,
		values,
		"--set=confirmerCount=1,availabilityZoneField=zone,secretNames={scim},image.pullSecrets={pull}",
		"--set=nodeServices.enabled=true,nodeServices.annotations.hostname=NODE_NAME.grantd.example",
	)
	p.requireCommand("kubectl label namespace default pod-security.kubernetes.io/warn=restricted")
	p.requireCommand("kubectl apply --validate=strict --warnings-as-errors --filename", writeTemporaryFile(t, manifests))
	testutil.RequireEqual(t, "zones", p.requireCommand("kubectl get storageclasses --output jsonpath={..values[0]}"), "zone-0 zone-1")
	testutil.RequireEqual(t, "host names", p.requireCommand("kubectl get services --output jsonpath={..annotations.hostname}"),
		"east-0.grantd.example east-1.grantd.example")
	testutil.RequireEqual(t, "certificate count", strings.Count(manifests, ".server.crt:"), 2)
	testutil.RequireEqual(t, "private key count", strings.Count(manifests, ".key:"), 0)
}

func TestChartPassesLintAndIncludesTheAlerts(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	arguments := []string{"init", "--directory", directory, "--host-clock", "may-freeze"}
	for index := range 6 {
		arguments = append(arguments, "--node", fmt.Sprintf("test-release-%d,%c,node%[1]d.example", index, 'a'+index/2))
	}
	harness.RequireCommand(t, arguments...)
	p := &controlPlane{t: t, APIServer: harness.APIServer{Directory: t.TempDir()}}
	flags := []string{
		chart, requiredValues, exportValues(t, directory, "--release", "test-release", "--new-cluster"),
		"--set=confirmerCount=0,agent.daemonSet.enabled=true,monitoring.enabled=true,monitoring.clientSecretName=prometheus",
	}
	p.requireCommand("helm lint --strict", flags...)
	manifests := p.requireCommand("helm template test-release", flags...)
	for _, expected := range []string{"kind: PodMonitor", `"alert":"GrantdUnavailable"`, `\"panels\"`} {
		testutil.RequireEqual(t, "presence of "+expected, strings.Contains(manifests, expected), true)
	}
	p.requireFailure("has no zone", "helm template test-release", append(flags, "--set=confirmerCount=1")...)
}
