//go:build integration

package helm

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"polaris.example/grantd/test/harness"
)

const (
	// releasedCommit is version 0.5.0, whose chart has the private keys of all nodes in one Secret.
	releasedCommit   = "8198122d1db060612b372b19497835cabf5a0a16"
	releasedImageTag = "released"
)

func (k *kubelet) getReleasedExecutable() string {
	return filepath.Join(k.directory, "grantd-released")
}

func TestReleaseWithSharedKeysIsUpgradedToIsolatedKeys(t *testing.T) {
	harness.RunInParallel(t)
	r, initCommandLine := newRelease(t)
	source, executable := t.TempDir(), r.getReleasedExecutable()
	archive := filepath.Join(source, "source.tar")
	r.requireCommand("git -C ../.. archive --output", archive, releasedCommit)
	r.requireCommand("tar --extract --file", archive, "--directory", source)
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-C", source, "-trimpath", "-o", executable, "./cmd/grantd").
		CombinedOutput(); err != nil {
		t.Fatalf("cannot build version 0.5.0: %v\n%s", err, output)
	}
	r.requireCommand(executable+" "+initCommandLine+" --directory", r.deploymentDirectory)
	values := r.requireCommand(executable+" helm-values --new-cluster --directory", r.deploymentDirectory)
	r.requireCommand("helm install grantd --namespace grantd", filepath.Join(source, "deploy/helm/grantd"), requiredValues,
		"--set=image.tag="+releasedImageTag, "--values", writeTemporaryFile(t, values),
		"--values", writeTemporaryFile(t, fmt.Sprintf(valuesFormat, r.URL)))
	r.foundCluster()
	nodes := []string{"grantd-0", "grantd-1", "grantd-2", "grantd-3", "grantd-4", "grantd-5"}
	r.requireKeyOwners(func(string) []string { return nodes })
	r.requireFailure("have all private keys", "helm upgrade grantd --namespace grantd --reuse-values", chart)

	agents := r.connectAgents()
	stopLoad := startLoad(t, r.newClient(0, false), agents)
	defer stopLoad()
	// Every machine has seen the present keys. The same update replaces them.
	for _, node := range nodes {
		r.rotateKeys(node)
	}
	// An agent that restarts fails the checks of its machine, so the DaemonSet keeps its pods.
	r.requireCommand("kubectl patch daemonset grantd-agent --namespace agents --type merge --patch",
		`{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}`)
	r.applyChart(exportValues(t, r.deploymentDirectory))
	r.waitForRollout()
	for _, node := range nodes {
		r.waitForCommand("node retire-keys " + node)
	}
	stopLoad()
	r.requireIsolatedKeys()
	for _, node := range nodes {
		r.waitForCommand("check user:alice read reports/q1 --node " + node)
	}
}
