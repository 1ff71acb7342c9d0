//go:build integration

package adapters

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

const (
	adminToken = harness.KubernetesAdminToken
	userToken  = "user-token"

	configMapsResource = "kubernetes/prod/namespaces/shop/configmaps"
	getSettings        = "get configmap settings --namespace shop"
)

// apiServer is a kube-apiserver with its own etcd, and with the config map shop/settings.
type apiServer struct {
	t *testing.T
	harness.APIServer
}

// writeKubernetesConfig runs the command that an operator runs, and returns the configuration's path.
func (f *fixture) writeKubernetesConfig(nodes ...devcluster.Node) string {
	arguments := []string{
		"kubernetes-config", "--cluster", "prod", "--output-directory", filepath.Join(f.t.TempDir(), `a: "b" #c`),
		"--ca-file", f.cluster.CAFile, "--cert-file", f.credentials.CertFile, "--key-file", f.credentials.KeyFile,
	}
	for _, node := range nodes {
		arguments = append(arguments, "--url", node.HTTPURL)
	}
	return strings.TrimSpace(harness.RequireCommand(f.t, arguments...))
}

func startAPIServer(t *testing.T, user, configurationPath string) *apiServer {
	tokenLine := fmt.Sprintf("%s,user:%s,2\n", userToken, user)
	s := &apiServer{t: t, APIServer: harness.StartAPIServer(t, tokenLine, "--authorization-config", configurationPath)}
	s.requireSuccess(adminToken, "create namespace shop")
	s.requireSuccess(adminToken, "create configmap settings --namespace shop")
	return s
}

func (s *apiServer) runKubectl(token, commandLine string) (string, error) {
	arguments := append(strings.Fields(commandLine), "--token", token, "--kubeconfig", s.Kubeconfig, "--cache-dir", "cache")
	return runProgram(s.t, s.Directory, "kubectl", arguments...)
}

func (s *apiServer) requireSuccess(token, commandLine string) {
	s.t.Helper()
	if output, err := s.runKubectl(token, commandLine); err != nil {
		s.t.Fatalf("kubectl %s: %v\n%s", commandLine, err, output)
	}
}

// requireFailure runs kubectl as the user, once.
func (s *apiServer) requireFailure(commandLine string, expectedTexts ...string) {
	s.t.Helper()
	output, err := s.runKubectl(userToken, commandLine)
	if err == nil {
		s.t.Fatalf("kubectl %s succeeded; expected %q\n%s", commandLine, expectedTexts, output)
	}
	for _, expected := range expectedTexts {
		requireSubstring(s.t, output, expected)
	}
}

func TestReportOnlyWebhookLeavesEveryDecisionToRBAC(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess(configMapsResource+"/**", "get")
	path := harness.RequireCommand(t, "kubernetes-config", "--report-only", "--cluster", "prod", "--output-directory", t.TempDir(),
		"--ca-file", f.cluster.CAFile, "--cert-file", f.credentials.CertFile, "--key-file", f.credentials.KeyFile, "--url", f.node.HTTPURL)
	s := startAPIServer(t, f.user, strings.TrimSpace(path))
	s.requireFailure(getSettings, "(Forbidden)", "report-only, not enforced: grantd: ALLOWED")
	s.requireSuccess(userToken, "get --raw /version")
}

func TestKubernetesAPIServer(t *testing.T) {
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: devcluster.DefaultRoundTrips}))
	backup := f.cluster.Nodes[1]
	s := startAPIServer(t, f.user, f.writeKubernetesConfig(f.node, backup))
	s.requireFailure(getSettings, "(Forbidden)", "NO_GRANT for get on "+configMapsResource+"/settings")

	// Each request is the first after an acknowledgement, and follows the opposite answer.
	for range 5 {
		grantID := f.grantAccess(configMapsResource+"/**", "get")
		s.requireSuccess(userToken, getSettings)
		f.revokeGrant(grantID)
		s.requireFailure(getSettings, "(Forbidden)", "REVOKED")
	}

	f.grantAccess(configMapsResource+"/settings", "get")
	s.requireFailure("get configmap other --namespace shop", "(Forbidden)")
	s.requireFailure("get configmap settings --namespace default", "(Forbidden)")
	s.requireFailure("get configmaps --namespace shop", "(Forbidden)")
	s.requireFailure("delete configmap settings --namespace shop", "(Forbidden)")
	s.requireFailure("auth can-i * * --namespace shop", "no - ")
	s.requireFailure("get --raw /metrics", "(Forbidden)")
	f.grantAccess("kubernetes/prod/paths/metrics", "get")
	s.requireSuccess(userToken, "get --raw /metrics")
	f.requireSeparateSensitiveActions(s)
	f.requireDenyRulesReachObjects(s)

	harness.RequireNoError(t, f.cluster.KillWitness(harness.NewContext(t), f.node.Name))
	f.waitUntilUndecided(f.node)
	s.requireSuccess(userToken, getSettings)
	harness.RequireNoError(t, f.cluster.KillWitness(harness.NewContext(t), backup.Name))
	f.waitUntilUndecided(backup)
	s.requireFailure(getSettings, "(InternalError)")
	s.requireSuccess(userToken, "get --raw /version") // RBAC allows this without grantd.
}

// TestKubernetesZeroTTLStillCaches is the control of TestKubernetesAPIServer: with
// the obvious setting in place of the generated one, a revoked grant keeps working.
func TestKubernetesZeroTTLStillCaches(t *testing.T) {
	f := newSharedFixture(t)
	path := f.writeKubernetesConfig(f.node)
	configuration := strings.Replace(testutil.ReadFile(t, path), "cacheAuthorizedRequests: false", "authorizedTTL: 0s", 1)
	harness.RequireNoError(t, os.WriteFile(path, []byte(configuration), 0o600))
	s := startAPIServer(t, f.user, path)
	grantID := f.grantAccess(configMapsResource+"/**", "get")
	s.requireSuccess(userToken, getSettings)
	f.revokeGrant(grantID)
	s.requireSuccess(userToken, getSettings)
}
