// Package signin tests sign-in and the console end to end, on a real cluster and
// with a third-party identity provider. The tests that drive Chromium need the
// build tag "integration".
package signin

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/integration/console"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
	"polaris.example/grantd/test/oidcprovider"
)

func TestMain(m *testing.M) { harness.Main(m) }

const alice, bob = "oidc:alice@example.com", "oidc:bob@example.com"

// publicClientSecret is ignored by the provider.
const publicClientSecret = "published"

// fixture is a cluster that trusts a provider, with the entitlement "orders-database".
type fixture struct {
	cluster  *devcluster.Cluster
	provider *oidcprovider.Provider
}

// newFixture restarts the cluster with sign-in, and does so while the provider is down.
func newFixture(t *testing.T) *fixture {
	f := &fixture{cluster: harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})}
	var callbackURLs []string
	for _, node := range f.cluster.Nodes {
		callbackURLs = append(callbackURLs, node.HTTPURL+console.CallbackPath)
	}
	settings, settingsByNode := f.startProvider(t, callbackURLs...), map[string]*config.OIDC{}
	for _, node := range f.cluster.Nodes {
		settingsByNode[node.Name] = settings
	}
	f.provider.IsDown.Store(true)
	f.restartWithSignIn(t, settingsByNode)
	f.runAsAdmin(t, "entitlement", "create", "orders-database", "read,write", "prod/db/orders/**", "--requester-group", "engineers",
		"--approver-group", "sre", "--description", "Query and repair the production orders database.")
	f.provider.IsDown.Store(false)
	return f
}

// startProvider returns a node's settings for the new provider.
func (f *fixture) startProvider(t *testing.T, callbackURLs ...string) *config.OIDC {
	f.provider = oidcprovider.Start(t, callbackURLs...)
	settings := f.provider.NewSettings()
	settings.PublicClientSecret = publicClientSecret
	settings.ConsoleClientID, settings.ConsoleClientSecretFile = oidcprovider.ConsoleClientID, filepath.Join(t.TempDir(), "secret")
	harness.RequireNoError(t, os.WriteFile(settings.ConsoleClientSecretFile, []byte(oidcprovider.ConsoleClientSecret+"\n"), 0o600))
	return settings
}

func (f *fixture) restartWithSignIn(t *testing.T, settingsByNode map[string]*config.OIDC) {
	harness.RequireNoError(t, f.cluster.Down(t.Context()))
	for node, settings := range settingsByNode {
		var nodeConfig config.Config
		path := deployment.Deployment(f.cluster.Directory).GetConfigPath(node)
		harness.RequireNoError(t, config.ReadJSON(path, &nodeConfig))
		nodeConfig.OIDC = settings
		harness.RequireNoError(t, config.WriteJSON(path, nodeConfig))
	}
	var err error
	f.cluster, err = devcluster.Up(t.Context(), devcluster.Options{RoundTrips: harness.ShortRoundTrips, Directory: f.cluster.Directory})
	harness.RequireNoError(t, err)
}

func (f *fixture) runAsAdmin(t *testing.T, arguments ...string) string {
	t.Helper()
	return harness.RequireCommand(t, append(arguments, "--directory", f.cluster.Directory)...)
}

// requireReasonAtEachSite checks once at each site whether alice may read the orders.
func (f *fixture) requireReasonAtEachSite(t *testing.T, expected string) {
	t.Helper()
	for _, node := range []string{"a1", "b1", "c1"} {
		result := harness.RunCommand(t, "check", alice, "read", "prod/db/orders/1", "--node", node, "--json", "--directory", f.cluster.Directory)
		requireText(t, result.Stdout+result.Stderr, fmt.Sprintf(`"reason":%q`, expected))
	}
}

// waitUntilExpired waits until each node is certain that alice's grant has expired.
func (f *fixture) waitUntilExpired(t *testing.T) {
	for _, node := range f.cluster.Nodes {
		sdk, err := f.cluster.NewNodeClient(node.Name, f.cluster.Admin)
		harness.RequireNoError(t, err)
		harness.WaitUntil(t, func() error {
			decision, err := sdk.Check(t.Context(), client.Query{Subject: alice, Action: "read", Resource: "prod/db/orders/1"})
			if err == nil && decision.Reason.String() != "EXPIRED" {
				return fmt.Errorf("node %s answers %s", node.Name, decision.Reason)
			}
			return err
		})
		harness.RequireNoError(t, sdk.Close())
	}
}

func requireText(t *testing.T, text string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			t.Fatalf("expected %q in:\n%s", fragment, text)
		}
	}
}

func findMatch(t *testing.T, pattern, text string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		t.Fatalf("expected a match of %s in:\n%s", pattern, text)
	}
	return match[1]
}

// terminal runs commands with one person's home directory.
type terminal struct {
	t *testing.T
	*fixture
	configDirectory string
	// launcher is the command line that precedes the arguments.
	launcher []string
}

func (f *fixture) newTerminal(t *testing.T) *terminal {
	return &terminal{t: t, fixture: f, configDirectory: t.TempDir(), launcher: []string{harness.GetExecutable(t)}}
}

// runCommand returns the standard output and error. answerPrompt, if set, receives the first line of the latter.
func (c *terminal) runCommand(expectedExitCode int, answerPrompt func(line string), arguments ...string) string {
	c.t.Helper()
	command := exec.CommandContext(
		harness.NewContext(c.t),
		c.launcher[0],
		slices.Concat(c.launcher[1:], arguments, []string{"--directory", c.cluster.Directory})...)
	var output bytes.Buffer
	command.Env, command.Stdout = append(os.Environ(), "XDG_CONFIG_HOME="+c.configDirectory), &output
	pipe, err := command.StderrPipe()
	harness.RequireNoError(c.t, err)
	harness.RequireNoError(c.t, command.Start())
	stderr := bufio.NewReader(pipe)
	firstLine, _ := stderr.ReadString('\n')
	if answerPrompt != nil {
		answerPrompt(firstLine)
	}
	rest, _ := io.ReadAll(stderr)
	err = command.Wait()
	text := output.String() + firstLine + string(rest)
	if command.ProcessState.ExitCode() != expectedExitCode {
		c.t.Fatalf("grantd %s: %v, expected exit code %d\n%s", strings.Join(arguments, " "), err, expectedExitCode, text)
	}
	return text
}

// signIn runs the browser flow with an HTTP client in the role of the browser.
func (c *terminal) signIn(user string, expectedExitCode int) string {
	c.t.Helper()
	return c.runCommand(expectedExitCode, func(line string) {
		response, err := c.provider.CompleteBrowserFlow(http.DefaultClient, findMatch(c.t, `Sign in at (\S+)`, line), user)
		harness.RequireNoError(c.t, err)
		response.Body.Close()
	}, "login", "--no-browser")
}
