//go:build integration

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/test/harness"
)

func (d *testDeployment) stopMachine(name string) {
	d.machines[name].replica.Stop(d, syscall.SIGTERM)
	d.machines[name].witness.Stop(d, syscall.SIGTERM)
}

// copyMachine returns a copy of the node's whole directory, with its keys, its ca.crt and its data.
func (d *testDeployment) copyMachine(name string) string {
	directory, copyDirectory := d.machines[name].directory, filepath.Join(d.TempDir(), name)
	d.stopMachine(name)
	harness.RequireNoError(d, os.RemoveAll(filepath.Join(directory, "witness.sock")))
	harness.RequireNoError(d, os.CopyFS(copyDirectory, os.DirFS(directory)))
	d.startMachine(name, directory)
	d.waitUntilAllowed(name)
	return copyDirectory
}

func (d *testDeployment) rotateAuthority() {
	d.requireCommand("authority", "rotate")
	d.installCAFile(devcluster.Voters...)
	d.waitForCommand(0, "Give every client", "authority", "activate")
	for _, name := range devcluster.Voters {
		d.installFiles(name, d.changeNode("rotate", name, "--keys", "tls"))
	}
	d.waitForCommand(0, "Copy", "authority", "retire", "--min-idle", "0s")
}

// requireRefusal repeats a command until its error contains fragment, and fails the test if it ever gets an answer.
func (d *testDeployment) requireRefusal(fragment string, arguments ...string) {
	d.Helper()
	directory := d.copyDescription()
	harness.WaitUntil(d, func() error {
		result := harness.RunCommand(d, append(arguments, "--directory", directory, "--timeout", "1s")...)
		if result.ExitCode != 2 {
			d.Fatalf("grantd %q with a certificate of a refused authority: %+v", arguments, result)
		} else if !strings.Contains(result.Stdout+result.Stderr, fragment) {
			return fmt.Errorf("grantd %q: %+v; expected a refusal of the authority", arguments, result)
		}
		return nil
	})
}

func TestRetiredAuthorityIsRefusedAtNodesWithOldFiles(t *testing.T) {
	d := startDeployment(t)
	oldAdmin, oldCAFile := d.loadDescription().Admin, filepath.Join(t.TempDir(), "ca.crt")
	d.copyCAFile(oldCAFile)
	oldDirectory := d.copyMachine("c1")
	d.rotateAuthority()
	d.stopMachine("c1")
	d.startMachine("c1", oldDirectory)

	asOldAdmin := []string{"--cert-file", oldAdmin.CertFile, "--key-file", oldAdmin.KeyFile}
	for _, command := range [][]string{
		{"grant", "user:mallory", "*", "**", "--ttl", "1h"}, {"check", "user:mallory", "read", "reports"}, {"role", "list"}, {"watch"},
	} {
		d.requireRefusal("authority is retired", slices.Concat(command, asOldAdmin, []string{"--node", "c1", "--ca-file", oldCAFile})...)
		// No node has received the ca.crt without the retired authority.
		d.requireRefusal("authority is retired", slices.Concat(command, asOldAdmin, []string{"--node", "a1"})...)
	}
	d.waitForCommand(1, "retired_authority", "doctor")
	d.waitForCommand(2, "retired", "authority", "list")
	d.waitForCommand(2, "the authority that issues", "authority", "retire", "--certificate", filepath.Join(d.directory, "ca.crt"))
	d.waitForCommand(0, "Copy", "authority", "retire", "--certificate", oldCAFile)
	d.waitUntilAllowed("a1")
}

func (d *testDeployment) waitForTrustRecord(description string, isExpected func(*pb.TrustRecord) bool) {
	d.Helper()
	harness.WaitUntil(d, func() error {
		if record := d.getStatus("b1").GetTrustRecord(); !isExpected(record) {
			return fmt.Errorf("the trust record lacks %s: %v", description, record)
		}
		return nil
	})
}

func TestRestoredNodeTrustsNoRemovedAuthorityAndShowsARevokedCertificateNoDetails(t *testing.T) {
	d, prefix := startDeployment(t), filepath.Join(t.TempDir(), "caller")
	partner, err := pki.NewAuthority("partner")
	harness.RequireNoError(t, err)
	pair, err := partner.IssueClient("user:admin", time.Hour)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, pair.Write(prefix+".crt", prefix+".key"))
	asPartner := []string{"--cert-file", prefix + ".crt", "--key-file", prefix + ".key", "--node", "c1"}
	findPartner := func(record *pb.TrustRecord) *pb.TrustRecord_Authority {
		return trust.FindAuthority(record, pki.GetKeyFingerprint(partner.Certificate))
	}
	lines := pki.EncodeAuthorities(pki.TrustedAuthority{Certificate: partner.Certificate, Subjects: pki.Patterns{"user:*"}})
	for _, machine := range d.machines {
		path := filepath.Join(machine.directory, "ca.crt")
		harness.RequireNoError(t, config.ReplaceFile(path, append([]byte(testutil.ReadFile(t, path)), lines...), 0o644))
	}
	d.waitForTrustRecord("the partner", func(record *pb.TrustRecord) bool { return len(findPartner(record).GetListedBy()) == len(d.machines) })
	d.requireCommand(append([]string{"role", "list"}, asPartner...)...)
	revoked, err := deployment.Deployment(d.directory).IssueCredentials("user:admin", time.Hour, prefix+"-revoked")
	harness.RequireNoError(t, err)
	oldDirectory := d.copyMachine("c1")

	d.installCAFile(devcluster.Voters...)
	d.waitForTrustRecord("the removal", func(record *pb.TrustRecord) bool {
		return findPartner(record).GetState() == pb.TrustRecord_Authority_REMOVED
	})
	chain, err := pki.LoadCertificates(revoked.CertFile)
	harness.RequireNoError(t, err)
	d.requireCommand("certificate", "revoke", chain[0].SerialNumber.Text(16))
	others := slices.DeleteFunc(slices.Clone(devcluster.Voters), func(name string) bool { return name == "c1" })
	for _, name := range others {
		d.machines[name].replica.Stop(t, syscall.SIGKILL)
	}
	d.stopMachine("c1")
	d.startMachine("c1", oldDirectory)
	readStatus := []string{"status", "--json", "--cert-file", revoked.CertFile, "--key-file", revoked.KeyFile, "--node", "c1"}
	d.waitForCommand(0, `"phase"`, readStatus...)
	status := &pb.GetStatusResponse{}
	harness.RequireNoError(t, protojson.Unmarshal([]byte(d.requireCommand(readStatus...)), status))
	if status.Settings != "" || len(status.Authorities)+len(status.TrustRecord.GetAuthorities()) > 0 || status.GrantCount > 0 {
		t.Errorf("the restored node shows a revoked certificate the status %v, expected no details", status)
	}

	for _, name := range others {
		d.machines[name].replica = d.startProcess(d.machines[name].directory, "serve")
	}
	d.waitUntilAllowed("c1")
	d.waitForCommand(2, "is revoked", readStatus...)
	for _, command := range [][]string{
		{"grant", "user:mallory", "*", "**", "--ttl", "1h"}, {"check", "user:mallory", "read", "reports"}, {"role", "list"}, {"status", "--json"},
	} {
		d.requireRefusal("removed its authority", slices.Concat(command, asPartner)...)
	}
}

func TestClientsRefuseTheServerKeyOfAMachineThatWasReplacedWithoutAQuorum(t *testing.T) {
	d := startDeployment(t)
	d.waitForTrustRecord("five server keys", func(record *pb.TrustRecord) bool { return len(record.GetMachines()) == len(d.machines) })
	description, oldDirectory := d.loadDescription(), d.machines["a1"].directory
	d.stopMachine("a1")
	for _, name := range []string{"a2", "c1"} {
		d.machines[name].replica.Stop(t, syscall.SIGTERM)
	}
	harness.WaitUntil(t, func() error {
		for _, name := range []string{"b1", "b2"} {
			if status := d.getStatus(name); status.Phase == recovery.PhaseServing || status.Nodes[0].Reachable {
				return fmt.Errorf("%s has not given up its leader and a1", name)
			}
		}
		return nil
	})
	outputDirectory := filepath.Join(t.TempDir(), "a1")
	replacement := []string{"node", "replace", "a1", "--host", reserveHost(t), "--output", outputDirectory}
	output := d.requireCommand(replacement...)
	if !strings.Contains(output, "is pending") || strings.Contains(output, "No node reports") {
		t.Errorf("the output is %q, expected a pending change with the settings of the running nodes", output)
	}
	words := strings.Fields(output)
	retry := slices.Concat(replacement, []string{"--operation-id", words[len(words)-1]})
	d.waitForCommand(0, "is pending", retry...)
	for _, name := range []string{"b1", "b2"} {
		d.machines[name].replica.Stop(t, syscall.SIGKILL)
	}
	for _, name := range []string{"b1", "b2"} {
		d.machines[name].replica = d.startProcess(d.machines[name].directory, "serve")
	}
	d.waitForCommand(0, "pending", "node", "list", "--node", "b1")
	for _, name := range []string{"a2", "c1"} {
		d.machines[name].replica = d.startProcess(d.machines[name].directory, "serve")
	}
	d.startMachine("a1", outputDirectory)
	d.waitUntilAllowed(devcluster.Voters...)
	d.waitForTrustRecord("the retirement", func(record *pb.TrustRecord) bool { return len(record.GetRetirements()) > 0 })
	d.waitForCommand(0, "Replaced a1", retry...)

	d.startMachine("former a1", oldDirectory)
	oldAddress := description.Nodes[0].GRPCAddress
	d.waitForCommand(2, "is retired", "node", "list", "--endpoint", oldAddress)
	d.waitForCommand(2, "is retired", "login", "--no-browser", "--url", description.Nodes[0].HTTPURL)
	// A command without the directory stores the retirement that another node has sent to an earlier command.
	configDirectory := t.TempDir()
	runCommand := func(address string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), harness.GetExecutable(t), append(arguments, "--endpoint", address,
			"--ca-file", description.CAFile, "--cert-file", description.Admin.CertFile, "--key-file", description.Admin.KeyFile)...)
		command.Env = append(os.Environ(), "XDG_CONFIG_HOME="+configDirectory)
		output, _ := command.CombinedOutput()
		return string(output)
	}
	harness.WaitUntil(t, func() error {
		runCommand(description.Nodes[2].GRPCAddress, "check", "user:alice", "read", "reports")
		if output := runCommand(oldAddress, "node", "list"); !strings.Contains(output, "is retired") {
			return fmt.Errorf("the output for the former machine is %q, expected a retired key", output)
		}
		return nil
	})
	// So does a command whose directory has a trust record from before the replacement.
	earlierDirectory, earlierTemplate := d.copyDescription(), &config.Config{ClusterID: "earlier"}
	harness.RequireNoError(t, earlierTemplate.SetTrustRecord(&pb.TrustRecord{}))
	harness.RequireNoError(t, config.WriteJSON(filepath.Join(earlierDirectory, "template.json"), earlierTemplate))
	if output := runCommand(oldAddress, "node", "list", "--directory", earlierDirectory); !strings.Contains(output, "is retired") {
		t.Errorf("the output with an earlier directory is %q, expected a retired key", output)
	}
	// The clients without discovery get the retirement on a direct stream and on a gRPC stream.
	var clients []*client.Client
	for index := range 3 {
		sdk, err := client.New(client.Config{
			Endpoints: []client.Endpoint{{Address: oldAddress, Site: "near"}, {Address: description.Nodes[2].GRPCAddress}}, Site: "near",
			CAFile: description.CAFile, CertFile: description.Admin.CertFile, KeyFile: description.Admin.KeyFile,
			DisableDiscovery: index > 0, UnaryChecks: index > 1,
		})
		harness.RequireNoError(t, err)
		defer sdk.Close()
		harness.RequireNoError(t, sdk.WaitUntilReady(t.Context()))
		clients = append(clients, sdk)
	}
	d.waitUntilAllowed("b1")
	for _, name := range devcluster.Voters {
		d.machines[name].replica.Stop(t, syscall.SIGKILL)
	}
	harness.WaitUntil(t, func() error {
		for index, sdk := range clients {
			if status, err := sdk.GetStatus(t.Context()); err == nil {
				return fmt.Errorf("client %d accepts the former machine of %s", index, status.GetNode())
			}
		}
		return nil
	})
}

func TestRunningNodeFindsItsPeersThroughASyncedFile(t *testing.T) {
	d := startDeployment(t)
	d.machines["c1"].replica.Stop(t, syscall.SIGTERM)
	for _, name := range devcluster.Voters[:4] {
		d.installFiles(name, d.changeNode("rotate", name, "--keys", "peer"))
		d.restartReplica(name)
		d.waitUntilAllowed(name)
		d.waitForCommand(0, "newest keys", "node", "retire-keys", name)
	}
	d.machines["c1"].replica = d.startProcess(d.machines["c1"].directory, "serve")
	d.waitForCommand(0, "no answer from a1, a2, b1, b2", "status", "--node", "c1")
	d.requireCommand("node", "sync", filepath.Join(d.machines["c1"].directory, "config.json"))
	d.waitUntilAllowed("c1")
}
