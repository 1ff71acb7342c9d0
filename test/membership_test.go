//go:build integration

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// testMachine is a node's directory and its two processes.
type testMachine struct {
	directory        string
	witness, replica *harness.Process
}

// testDeployment is a cluster that is operated only by the commands of docs/membership.md.
type testDeployment struct {
	*testing.T
	directory string
	machines  map[string]*testMachine
}

func startDeployment(t *testing.T) *testDeployment {
	d := &testDeployment{T: t, directory: filepath.Join(t.TempDir(), "production"), machines: map[string]*testMachine{}}
	arguments := []string{"init", "--witness-source", "simulated", "--host-clock", "continuous"}
	for _, name := range devcluster.Voters {
		arguments = append(arguments, "--node", fmt.Sprintf("%s,%s,%s", name, name[:1], reserveHost(t)))
	}
	d.requireCommand(arguments...)
	for _, name := range devcluster.Voters {
		d.startMachine(name, filepath.Join(d.directory, "nodes", name))
	}
	harness.WaitUntil(t, func() error {
		if result := harness.RunCommand(t, "recover", "confirm-disks", "--directory", d.directory); result.ExitCode != 0 {
			return fmt.Errorf("confirm the first boot: %+v", result)
		}
		return nil
	})
	d.waitUntilAllowed(devcluster.Voters...)
	return d
}

func (d *testDeployment) requireCommand(arguments ...string) string {
	d.Helper()
	return harness.RequireCommand(d, append(arguments, "--directory", d.directory)...)
}

func (d *testDeployment) startProcess(directory, command string) *harness.Process {
	return harness.StartProcess(d, directory, command, "--config", "config.json")
}

func (d *testDeployment) startMachine(name, directory string) {
	d.machines[name] = &testMachine{directory, d.startProcess(directory, "witness"), d.startProcess(directory, "serve")}
}

func (d *testDeployment) restartReplica(name string) {
	machine := d.machines[name]
	machine.replica.Stop(d, syscall.SIGTERM)
	machine.replica = d.startProcess(machine.directory, "serve")
}

// changeNode runs a node command that writes files, and returns their directory.
func (d *testDeployment) changeNode(arguments ...string) string {
	d.Helper()
	outputDirectory := filepath.Join(d.TempDir(), "output")
	d.requireRetriedChange(append(arguments, "--output", outputDirectory)...)
	return outputDirectory
}

// requireRetriedChange runs a node command, and requires that a retry of its operation ID returns the same result.
func (d *testDeployment) requireRetriedChange(arguments ...string) {
	d.Helper()
	arguments = slices.Concat([]string{"node"}, arguments)
	output := d.requireCommand(arguments...)
	words := strings.Fields(output)
	if retried := d.requireCommand(append(arguments, "--operation-id", words[len(words)-1])...); retried != output {
		d.Fatalf("the retry of %q printed %q, expected %q", arguments, retried, output)
	}
}

func (d *testDeployment) installFiles(name, sourceDirectory string) {
	entries, err := os.ReadDir(sourceDirectory)
	harness.RequireNoError(d, err)
	for _, entry := range entries {
		harness.RequireNoError(
			d,
			os.Rename(filepath.Join(sourceDirectory, entry.Name()), filepath.Join(d.machines[name].directory, entry.Name())),
		)
	}
}

// waitUntilAllowed issues a new grant and waits until each of the nodes allows it.
func (d *testDeployment) waitUntilAllowed(names ...string) {
	d.Helper()
	subject := "user:" + client.NewOperationID()
	d.requireCommand("grant", subject, "read", "reports", "--ttl", "1h", "--timeout", harness.Timeout.String())
	for _, name := range names {
		harness.WaitUntil(d, func() error {
			result := harness.RunCommand(d, "check", subject, "read", "reports", "--node", name, "--directory", d.directory)
			if result.ExitCode == 1 {
				d.Fatalf("node %s denied an acknowledged grant: %+v", name, result)
			} else if result.ExitCode != 0 {
				return fmt.Errorf("check at node %s: %+v", name, result)
			}
			return nil
		})
	}
}

func (d *testDeployment) getStatus(name string) *pb.GetStatusResponse {
	status := &pb.GetStatusResponse{}
	harness.RequireNoError(d, protojson.Unmarshal([]byte(d.requireCommand("status", "--json", "--node", name)), status))
	return status
}

func (d *testDeployment) loadDescription() *config.Description {
	description, err := config.LoadDescription(filepath.Join(d.directory, config.DescriptionFileName))
	harness.RequireNoError(d, err)
	return description
}

// copyDescription returns a client's directory, from which a command learns of no retired server key.
func (d *testDeployment) copyDescription() string {
	directory := d.TempDir()
	harness.RequireNoError(d, config.WriteJSON(filepath.Join(directory, config.DescriptionFileName), d.loadDescription()))
	return directory
}

// waitUntilRefused waits until a check at address is not decided.
func (d *testDeployment) waitUntilRefused(address string) {
	d.Helper()
	harness.WaitUntil(d, func() error {
		if result := harness.RunCommand(
			d,
			"check",
			"user:bob",
			"read",
			"reports",
			"--endpoint",
			address,
			"--directory",
			d.copyDescription(),
		); result.ExitCode != 2 {
			return fmt.Errorf("check at %s: %+v; expected exit code 2", address, result)
		}
		return nil
	})
}

func (d *testDeployment) rotateKeys(name string) {
	machine, raftID := d.machines[name], d.getStatus(name).GetRaftId()
	d.installFiles(name, d.changeNode("rotate", name))
	expectCommandFailure(
		d.T,
		"unfinished rotation",
		"node",
		"rotate",
		name,
		"--output",
		filepath.Join(d.TempDir(), "again"),
		"--directory",
		d.directory,
	)
	machine.witness.Stop(d, syscall.SIGTERM)
	machine.witness = d.startProcess(machine.directory, "witness")
	// Only evidence of the new witness can keep the node ready for longer than the old evidence lives.
	time.Sleep(time.Second)
	d.waitUntilAllowed(name)
	d.restartReplica(name)
	d.waitUntilAllowed(name)
	d.requireRetriedChange("retire-keys", name)
	d.waitUntilAllowed(name)
	if actual := d.getStatus(name).GetRaftId(); actual != raftID {
		d.Errorf("node %s has Raft ID %s after the rotation, expected %s: it rejoined", name, actual, raftID)
	}
}

func TestMembershipChangesOnline(t *testing.T) {
	d := startDeployment(t)

	t.Log("replace a voter whose old machine keeps running")
	oldAddress := d.loadDescription().Nodes[0].GRPCAddress
	expectCommandFailure(t, "still runs", "node", "replace", "a1", "--output", filepath.Join(t.TempDir(), "a1"), "--directory", d.directory)
	replacement := d.changeNode("replace", "a1", "--host", reserveHost(t), "--compromised")
	expectCommandFailure(
		t,
		"refusing to overwrite",
		"node",
		"replace",
		"a1",
		"--compromised",
		"--output",
		replacement,
		"--operation-id",
		client.NewOperationID(),
		"--directory",
		d.directory,
	)
	d.startMachine("a1", replacement)
	d.waitUntilAllowed(devcluster.Voters...)
	d.waitUntilRefused(oldAddress)

	t.Log("move a voter")
	configPath := filepath.Join(d.machines["b1"].directory, "config.json")
	d.installFiles("b1", d.changeNode("move", "b1", "--host", reserveHost(t)))
	d.requireCommand("node", "sync", configPath, "--node", "c1")
	var settings config.Config
	harness.RequireNoError(t, config.ReadJSON(configPath, &settings))
	entry, _ := settings.FindNode("b1")
	settings.GRPCListen, settings.PeerListen, settings.HTTPListen = entry.GRPCAddress, entry.PeerAddress, strings.TrimPrefix(
		entry.HTTPURL,
		"https://",
	)
	harness.RequireNoError(t, config.WriteJSON(configPath, settings))
	d.restartReplica("b1")
	d.waitUntilAllowed(devcluster.Voters...)

	t.Log("rotate the keys of a voter")
	d.rotateKeys("b2")

	t.Log("empty the disk of a voter whose config.json is right about only one other")
	stale := d.machines["c1"]
	stale.replica.Stop(t, syscall.SIGKILL)
	harness.RequireNoError(t, os.RemoveAll(filepath.Join(stale.directory, "data")))
	// A graceful stop hands the leadership to a voter that c1 does not know.
	d.restartReplica("a2")
	d.waitUntilAllowed("a2")
	d.restartReplica("c1")
	d.waitUntilAllowed(devcluster.Voters...)

	t.Log("add a check replica, which a client discovers, and remove it")
	checkReplica := reserveHost(t)
	description := d.loadDescription()
	d.requireRetriedChange("add", "r1", "--site", "d", "--host", checkReplica)
	d.startMachine("r1", filepath.Join(d.directory, "nodes", "r1"))
	d.waitUntilAllowed("r1")
	sdk, err := client.New(client.Config{
		Endpoints: []client.Endpoint{{Address: description.Nodes[0].GRPCAddress}}, Site: "d",
		CAFile: description.CAFile, CertFile: description.Admin.CertFile, KeyFile: description.Admin.KeyFile,
	})
	harness.RequireNoError(t, err)
	defer sdk.Close()
	harness.WaitUntil(t, func() error {
		status, err := sdk.GetStatus(t.Context())
		if err == nil && status.GetNode() != "r1" {
			return fmt.Errorf("node %q answered the client at site d, expected r1", status.GetNode())
		}
		return err
	})
	d.requireRetriedChange("remove", "r1")
	expectCommandFailure(t, "NOT_FOUND", "node", "remove", "r1", "--directory", d.directory)
	d.waitUntilRefused(checkReplica)

	t.Log("refuse to disconnect a third voter")
	d.machines["a1"].replica.Stop(t, syscall.SIGTERM)
	d.machines["a2"].replica.Stop(t, syscall.SIGTERM)
	harness.WaitUntil(t, func() error {
		if nodes := d.getStatus("b1").GetNodes(); nodes[0].GetReachable() || nodes[1].GetReachable() {
			return fmt.Errorf("a stopped voter is reachable: %v", nodes[:2])
		}
		return nil
	})
	d.waitUntilAllowed("b1")
	expectCommandFailure(
		t,
		"no majority",
		"node",
		"replace",
		"c1",
		"--output",
		filepath.Join(t.TempDir(), "c1"),
		"--node",
		"b1",
		"--directory",
		d.directory,
	)
}
