//go:build integration

package helm

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/server/oidc"
	"polaris.example/grantd/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	zoneLabel = "topology.kubernetes.io/zone"
	// commandTimeout covers a rolling update.
	commandTimeout = 8 * time.Minute
)

type object = map[string]any

type controlPlane struct {
	harness.APIServer
	t          *testing.T
	httpClient *http.Client
}

// startControlPlane creates the restricted namespaces grantd and shop, and the machines a-0 to c-3 in the availability zones a to c.
func startControlPlane(t *testing.T) *controlPlane {
	p := &controlPlane{
		t:         t,
		APIServer: harness.StartAPIServer(t, "", "--authorization-mode=RBAC", "--disable-admission-plugins=TaintNodesByCondition"),
	}
	var err error
	p.httpClient, err = oidc.NewHTTPClient(p.CAFile)
	harness.RequireNoError(t, err)
	flags := []string{"--kubeconfig", p.Kubeconfig, "--leader-elect=false", "--secure-port=0"}
	harness.StartProgram(t, "kube-scheduler", p.Directory, flags...)
	harness.StartProgram(t, "kube-controller-manager", p.Directory, append(flags, "--root-ca-file", p.CAFile,
		"--controllers=statefulset,daemonset,deployment,replicaset,disruption,garbagecollector,"+
			"serviceaccount,root-ca-cert-publisher,persistentvolume-binder,pvc-protection")...)
	for name, level := range map[string]string{"grantd": "restricted", "shop": "restricted", "agents": "privileged"} {
		labels := object{"pod-security.kubernetes.io/enforce": level, "pod-security.kubernetes.io/warn": level}
		harness.RequireNoError(
			t,
			p.callAPI(http.MethodPost, "/api/v1/namespaces", object{"metadata": object{"name": name, "labels": labels}}, nil),
		)
	}
	for _, zone := range []string{"a", "b", "c"} {
		for index := range 4 {
			name := fmt.Sprint(zone, "-", index)
			harness.RequireNoError(t, p.callAPI(http.MethodPost, "/api/v1/nodes", object{
				"metadata": object{"name": name, "labels": object{zoneLabel: zone, "kubernetes.io/hostname": name}},
				"status":   object{"capacity": object{"cpu": "8", "memory": "32Gi", "pods": "10"}},
			}, nil))
		}
	}
	return p
}

// callAPI sends request, and decodes into response. Either can be nil.
func (p *controlPlane) callAPI(method, path string, request, response any) (err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	httpRequest, err := http.NewRequestWithContext(p.t.Context(), method, p.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+harness.KubernetesAdminToken)
	if method == http.MethodPatch {
		httpRequest.Header.Set("Content-Type", "application/merge-patch+json")
	}
	httpResponse, err := p.httpClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); httpResponse.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s", method, path, body)
	} else if err != nil || response == nil {
		return err
	}
	return json.Unmarshal(body, response)
}

// runCommand runs a command line of kubectl or helm, followed by arguments, and returns its standard output.
func (p *controlPlane) runCommand(commandLine string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), commandTimeout)
	defer cancel()
	fields := strings.Fields(commandLine)
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, fields[0], append(fields[1:], arguments...)...)
	command.Env, command.Stderr = append(os.Environ(), "HOME="+p.Directory, "KUBECONFIG="+p.Kubeconfig), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", commandLine, err, output, &stderr)
	}
	return string(output), err
}

func (p *controlPlane) requireCommand(commandLine string, arguments ...string) string {
	p.t.Helper()
	output, err := p.runCommand(commandLine, arguments...)
	harness.RequireNoError(p.t, err)
	return output
}

func (p *controlPlane) requireFailure(expected, commandLine string, arguments ...string) {
	p.t.Helper()
	if _, err := p.runCommand(commandLine, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		p.t.Fatalf("%s %q returned %v, expected an error with %q", commandLine, arguments, err, expected)
	}
}
