//go:build integration || race

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// reserveHost returns a loopback HOST:PORT with three free ports.
func reserveHost(t *testing.T) string {
	t.Helper()
	port, reservation, err := loopback.ReservePorts(3)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return fmt.Sprint("127.0.0.1:", port)
}

// TestInitServeAndWitnessFormACluster follows docs/deployment.md, with one directory per machine.
func TestInitServeAndWitnessFormACluster(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "production")
	// A test machine's kernel clock need not be synchronized.
	arguments := []string{"init", "--directory", directory, "--witness-source", "simulated"}
	for _, name := range devcluster.Voters {
		arguments = append(arguments, "--node", fmt.Sprintf("%s,site-%s,%s", name, name[:1], reserveHost(t)))
	}
	expectCommandFailure(t, "host-clock", arguments...)
	arguments = append(arguments, "--host-clock", "may-freeze")
	harness.RequireCommand(t, arguments...)
	expectCommandFailure(t, "refusing to overwrite", arguments...)
	expectCommandFailure(t, "did not write", "dev", "up", "--detach", "--directory", directory)

	var processes []*harness.Process
	startNode := func(name string) {
		machine := filepath.Join(t.TempDir(), name)
		harness.RequireNoError(t, os.Rename(filepath.Join(directory, "nodes", name), machine))
		for _, command := range []string{"witness", "serve"} {
			processes = append(processes, harness.StartProcess(t, machine, command, "--config", "config.json"))
		}
	}
	// requireExitCode repeats a client command while it fails with exit code 2.
	requireExitCode := func(expected int, arguments ...string) {
		t.Helper()
		harness.WaitUntil(t, func() error {
			result := harness.RunCommand(t, append(arguments, "--directory", directory)...)
			if result.ExitCode == 2 {
				return fmt.Errorf("grantd %q: %+v", arguments, result)
			}
			if result.ExitCode != expected {
				t.Fatalf("grantd %q: %+v; expected exit code %d", arguments, result, expected)
			}
			return nil
		})
	}
	for _, name := range devcluster.Voters {
		startNode(name)
	}
	requireExitCode(0, "recover", "confirm-disks")
	requireExitCode(0, "grant", "user:alice", "read", "reports/**", "--ttl", "15m")

	prefix := filepath.Join(t.TempDir(), "billing")
	harness.RequireCommand(t, "certificate", "issue", "--directory", directory, "--subject", "service:billing", "--output", prefix)
	check := []string{"check", "user:alice", "read", "reports/q1", "--cert-file", prefix + ".crt", "--key-file", prefix + ".key"}
	requireExitCode(1, slices.Concat([]string{"check", "service:billing"}, check[2:])...)
	requireExitCode(0, "role", "add", "service:billing", "checker")
	requireExitCode(0, check...)

	checkReplica := reserveHost(t)
	addArguments := []string{"node", "add", "r1", "--site", "site-d", "--host", checkReplica, "--directory", directory}
	harness.RequireCommand(t, addArguments...)
	startNode("r1")
	requireExitCode(0, append(check, "--endpoint", checkReplica)...)
	expectCommandFailure(t, `already has a node "r1"`, append(addArguments, "--endpoint", checkReplica)...)
	requireExitCode(0, "revoke-subject", "user:alice")
	requireExitCode(1, append(check, "--endpoint", checkReplica)...)

	for _, process := range slices.Backward(processes) {
		if exitCode := process.Stop(t, syscall.SIGTERM); exitCode != 0 {
			t.Errorf("exit code %d after SIGTERM, expected 0", exitCode)
		}
	}
}

func TestMarkBeyondRestoreIsRefusedOnTheDataFileSystem(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "production")
	arguments := []string{"init", "--directory", directory, "--witness-source", "simulated", "--host-clock", "continuous"}
	for _, name := range devcluster.Voters {
		arguments = append(arguments, "--node", fmt.Sprintf("%s,site-%s,%s", name, name[:1], reserveHost(t)))
	}
	harness.RequireCommand(t, arguments...)
	configPath := filepath.Join(directory, "nodes/a1/config.json")
	harness.RequireNoError(t, config.UpdateFile(configPath, func(c *config.Config) error {
		c.SavedMarkFile, c.SavedMarkBeyondRestore = "protected.mark", true
		return nil
	}))
	expectCommandFailure(t, "is on the file system of data_directory", "serve", "--config", configPath)
}
