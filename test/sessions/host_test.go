//go:build integration

package sessions

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/test/harness"
)

// engineerSubject is what session.env maps the account and the role "alice" to.
const engineerSubject = "oidc:alice@polaris.example"

// host is a machine with the recipes of deploy/sessions. Its servers see the files of
// testdata/install-host as /etc and /usr/local/bin, in a mount namespace of their own.
type host struct {
	t                                  testing.TB
	directory, sshPort, postgresqlPort string
}

func findFreePort(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(t, err)
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

// startHost starts sshd and PostgreSQL on loopback, as clients of the cluster in site.
// postgresqlFlags are further flags of unshare for that server.
func (f *fixture) startHost(site string, postgresqlFlags ...string) *host {
	t := f.t
	if os.Geteuid() != 0 {
		t.Skip("the servers need root, for a mount namespace and other accounts")
	}
	// Other accounts cannot enter t.TempDir.
	directory, err := os.MkdirTemp("", "grantd-host-")
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	install := exec.Command("testdata/install-host", directory, harness.GetExecutable(t), f.cluster.CAFile,
		f.credentials.CertFile, f.credentials.KeyFile, filepath.Join(f.cluster.Directory, config.DescriptionFileName), site)
	if output, err := install.CombinedOutput(); err != nil {
		t.Fatalf("install-host needs sshd and initdb in PATH: %v\n%s", err, output)
	}
	h := &host{t: t, directory: directory, sshPort: findFreePort(t)}
	h.startServer("Listening on", "sshd", h.sshPort)
	h.postgresqlPort = findFreePort(t)
	h.startServer("ready to accept connections", "postgres", h.postgresqlPort, postgresqlFlags...)
	return h
}

func (h *host) startServer(readyMessage, name, port string, flags ...string) {
	arguments := []string{"--mount", "--propagation", "private", "testdata/run-server", h.directory, name, port}
	server := harness.StartProgram(h.t, "unshare", ".", slices.Concat(flags, arguments)...)
	h.t.Cleanup(func() { server.Stop(h.t, syscall.SIGQUIT) })
	harness.WaitUntil(h.t, func() error {
		if output := server.GetOutput(h.t); !strings.Contains(output, readyMessage) {
			return fmt.Errorf("%s is not ready: %s", name, output)
		}
		return nil
	})
}

func (h *host) startSSH(account string, arguments ...string) *program {
	client := []string{"ssh", "-F", filepath.Join(h.directory, "ssh_config"), "-p", h.sshPort, account + "@127.0.0.1"}
	return startProgram(h.t, slices.Concat(client, arguments)...)
}

// startPSQL connects to the database "orders".
func (h *host) startPSQL(role string, statements ...string) *program {
	return h.startPSQLWithSettings("dbname=orders user="+role, statements...)
}

func (h *host) startPSQLWithSettings(settings string, statements ...string) *program {
	arguments := []string{"psql", "--no-psqlrc", "--no-password", fmt.Sprintf(
		"host=127.0.0.1 port=%s %s sslmode=require sslcert=%s/alice.crt sslkey=%[3]s/alice.key",
		h.postgresqlPort, settings, h.directory,
	)}
	for _, statement := range statements {
		arguments = append(arguments, "--command", statement)
	}
	return startProgram(h.t, arguments...)
}

// editFile changes a file below the host's /etc, and returns a function that undoes the change.
func (h *host) editFile(name, old, replacement string) (restoreFile func()) {
	path := filepath.Join(h.directory, "etc", name)
	content, err := os.ReadFile(path)
	harness.RequireNoError(h.t, err)
	harness.RequireNoError(h.t, os.WriteFile(path, []byte(strings.Replace(string(content), old, replacement, 1)), 0o644))
	return func() { harness.RequireNoError(h.t, os.WriteFile(path, content, 0o644)) }
}
