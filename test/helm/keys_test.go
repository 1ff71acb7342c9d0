//go:build integration

package helm

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

var privateKeyFileNames = []string{"peer.key", "witness.key", "server.key"}

func (r *release) sendKeys() {
	path := "PATH=" + filepath.Join(r.directory, "bin") + ":" + os.Getenv("PATH")
	r.requireCommand("env", path, "../../deploy/helm/send-keys", r.deploymentDirectory, "grantd", "grantd")
}

// rotateKeys gives the node new keys in the cluster's trust record and in the deployment directory.
func (r *release) rotateKeys(node string) {
	keyDirectory := filepath.Join(r.t.TempDir(), "keys")
	r.waitForCommand("node rotate "+node+" --output", keyDirectory)
	for _, name := range append([]string{"server.crt"}, privateKeyFileNames...) {
		harness.RequireNoError(r.t, os.Rename(filepath.Join(keyDirectory, name), filepath.Join(r.deploymentDirectory, "nodes", node, name)))
	}
}

// requireKeyOwners reads all that the machine of each pod receives: the pod itself, and the content of each of its volumes.
// getExpectedOwners returns the nodes whose private keys are expected among that.
func (r *release) requireKeyOwners(getExpectedOwners func(podName string) []string) {
	var pods struct{ Items []json.RawMessage }
	harness.RequireNoError(r.t, r.callAPI(http.MethodGet, "/api/v1/namespaces/grantd/pods", nil, &pods))
	testutil.RequireEqual(r.t, "presence of all voters' pods", len(pods.Items) >= 6, true)
	for _, encoded := range pods.Items {
		var p pod
		harness.RequireNoError(r.t, json.Unmarshal(encoded, &p))
		received := string(encoded)
		for _, source := range p.Spec.Volumes {
			paths, err := filepath.Glob(filepath.Join(r.getVolumePath(p, source.Name), "*"))
			harness.RequireNoError(r.t, err)
			for _, path := range paths {
				content, _ := os.ReadFile(path) // directories and sockets have no content
				received += string(content)
			}
		}
		testutil.RequireEqual(r.t, "owners of the private keys on the machine of "+p.Metadata.Name,
			fmt.Sprint(r.listKeyOwners(received)), fmt.Sprint(getExpectedOwners(p.Metadata.Name)))
	}
}

func (r *release) requireIsolatedKeys() {
	r.requireKeyOwners(func(podName string) []string { return []string{podName} })
	values := r.requireCommand("helm get values grantd --namespace grantd --output json")
	testutil.RequireEqual(r.t, "presence of a private key in the release's values", strings.Contains(values, "PRIVATE KEY"), false)
}

// listKeyOwners returns the nodes of which text has any current private key.
func (r *release) listKeyOwners(text string) (owners []string) {
	nodes, err := os.ReadDir(filepath.Join(r.deploymentDirectory, "nodes"))
	harness.RequireNoError(r.t, err)
	for _, node := range nodes {
		for _, name := range privateKeyFileNames {
			key, err := os.ReadFile(filepath.Join(r.deploymentDirectory, "nodes", node.Name(), name))
			harness.RequireNoError(r.t, err)
			// The first line of the PEM body is the same in JSON, and reaches into the secret bytes.
			if strings.Contains(text, strings.Split(string(key), "\n")[1]) {
				owners = append(owners, node.Name())
				break
			}
		}
	}
	return owners
}
