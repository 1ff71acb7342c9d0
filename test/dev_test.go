//go:build integration || race

package test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

const shortRoundTripsFlag = "--rtt=6ms,8ms,14ms"

// devDirectory runs `grantd dev` commands on one directory.
type devDirectory string

// newDevDirectory returns a path that is longer than a Unix socket's may be.
func newDevDirectory(t *testing.T) devDirectory {
	directory := filepath.Join(t.TempDir(), strings.Repeat("long name ", 12))
	harness.StopClusterOnCleanup(t, directory)
	return devDirectory(directory)
}

func (d devDirectory) getArguments(commandLine string) []string {
	return slices.Concat([]string{"dev"}, strings.Fields(commandLine), []string{"--directory", string(d)})
}

func (d devDirectory) requireCommand(t *testing.T, commandLine string) string {
	t.Helper()
	return harness.RequireCommand(t, d.getArguments(commandLine)...)
}

func (d devDirectory) openCluster(t *testing.T) *devcluster.Cluster {
	t.Helper()
	cluster, err := devcluster.Open(string(d))
	harness.RequireNoError(t, err)
	return cluster
}

func (d devDirectory) waitUntilProcessCount(t *testing.T, expected int) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if ids := harness.ListClusterProcesses(t, string(d)); len(ids) != expected {
			return fmt.Errorf("the cluster has the processes %v, expected %d", ids, expected)
		}
		return nil
	})
}

// moveSavedPorts moves the ports of a stopped cluster below the range from which
// other clusters draw, so that no concurrent test takes one while it is stopped.
func (d devDirectory) moveSavedPorts(t *testing.T) {
	t.Helper()
	const firstPrivatePort = 7100
	path := filepath.Join(string(d), "run", "ports.json")
	var portsByName map[string]int
	harness.RequireNoError(t, config.ReadJSON(path, &portsByName))
	for index, name := range slices.Sorted(maps.Keys(portsByName)) {
		portsByName[name] = firstPrivatePort + index
	}
	harness.RequireNoError(t, config.WriteJSON(path, portsByName))
}

func TestDevDownAndUpKeepTheData(t *testing.T) {
	directory := newDevDirectory(t)
	directory.requireCommand(t, "up --detach "+shortRoundTripsFlag)
	directory.requireCommand(t, "down")
	directory.moveSavedPorts(t)
	directory.requireCommand(t, "up --detach")
	before := directory.openCluster(t)
	admin := harness.NewCaller(t, harness.JSON, before, "a1", before.Admin)
	keptCheck, revokedCheck := harness.NewCheckRequest(t), harness.NewCheckRequest(t)
	keptRequest := harness.NewGrantRequest(keptCheck)
	original := admin.RequireWrite(keptRequest)
	admin.RequireWrite(&pb.RevokeRequest{GrantId: admin.RequireGrant(revokedCheck).GetGrantId()})

	directory.requireCommand(t, "down")
	if ids := harness.ListClusterProcesses(t, string(directory)); len(ids) > 0 {
		t.Fatalf("the processes %v outlived dev down", ids)
	}
	directory.requireCommand(t, "down")

	// Another program takes one port in the meantime.
	listener, err := net.Listen("tcp", before.Nodes[4].GRPCAddress)
	harness.RequireNoError(t, err)
	defer listener.Close()
	directory.requireCommand(t, "up --detach --check-replicas 1")
	after := directory.openCluster(t)
	if !reflect.DeepEqual(after.Nodes[:4], before.Nodes[:4]) || after.Nodes[4].GRPCAddress == before.Nodes[4].GRPCAddress ||
		len(after.Nodes) != 6 {
		t.Errorf("the nodes changed from %v to %v, expected one new port and one new node", before.Nodes, after.Nodes)
	}
	if options, err := devcluster.LoadOptions(string(directory)); err != nil || options.RoundTrips != harness.ShortRoundTrips {
		t.Errorf("the round trips are %v, %v; expected those of the first dev up", options.RoundTrips, err)
	}

	callers := harness.NewCallers(t, harness.GRPC, after)
	requireCheckEverywhere(callers, 0, keptCheck, pb.Reason_ALLOWED)
	requireCheckEverywhere(callers, 0, revokedCheck, pb.Reason_REVOKED)
	if retried := callers[5].RequireWrite(keptRequest); !proto.Equal(retried, original) {
		t.Errorf("the retry returned {%v}, expected {%v}", retried, original)
	}
}

// TestDevFaultVerbs shows that each verb has its effect, and that the cluster recovers from it.
func TestDevFaultVerbs(t *testing.T) {
	directory := newDevDirectory(t)
	// `go run` deletes its binary as soon as `dev up --detach` returns.
	executable := filepath.Join(t.TempDir(), "grantd")
	harness.RequireNoError(t, exec.Command("cp", harness.GetExecutable(t), executable).Run())
	if output, err := exec.Command(executable, directory.getArguments("up --detach "+shortRoundTripsFlag)...).CombinedOutput(); err != nil {
		t.Fatalf("dev up: %v\n%s", err, output)
	}
	harness.RequireNoError(t, os.Remove(executable))
	cluster := directory.openCluster(t)
	const allProcessCount = 16

	getStatus := func(t *testing.T, node string) (status *pb.GetStatusResponse) {
		harness.WaitUntil(t, func() (err error) {
			status, err = cluster.GetStatus(t.Context(), node)
			return err
		})
		return status
	}
	waitUntilReachable := func(t *testing.T, observer, observed string, expected bool) {
		harness.WaitUntil(t, func() error {
			for _, node := range getStatus(t, observer).GetNodes() {
				if node.GetNode().GetName() == observed && node.GetReachable() == expected {
					return nil
				}
			}
			return fmt.Errorf("%s does not report reachable = %t for %s", observer, expected, observed)
		})
	}
	// runFaultTest revokes a grant after beforeRevoke, and checks the revocation at every node after afterRevoke.
	runFaultTest := func(name string, beforeRevoke, afterRevoke func(*testing.T)) {
		isPassed := t.Run(name, func(t *testing.T) {
			check := harness.NewCheckRequest(t)
			admin := harness.NewCaller(t, harness.JSON, cluster, "b1", cluster.Admin)
			created := admin.RequireGrant(check)
			beforeRevoke(t)
			admin.RequireWrite(&pb.RevokeRequest{GrantId: created.GetGrantId()})
			afterRevoke(t)
			requireCheckEverywhere(harness.NewCallers(t, harness.JSON, cluster), 0, check, pb.Reason_REVOKED)
			directory.waitUntilProcessCount(t, allProcessCount)
		})
		if !isPassed {
			t.FailNow()
		}
	}

	runFaultTest("kill and stop", func(t *testing.T) {
		directory.requireCommand(t, "fault kill a1")
		directory.requireCommand(t, "fault stop c1")
		directory.waitUntilProcessCount(t, allProcessCount-4)
	}, func(t *testing.T) {
		directory.requireCommand(t, "fault start a1")
		directory.requireCommand(t, "up --detach")
	})

	runFaultTest("pause", func(t *testing.T) {
		directory.requireCommand(t, "fault pause a2")
		waitUntilReachable(t, "a1", "a2", false)
	}, func(t *testing.T) { directory.requireCommand(t, "fault resume a2") })

	runFaultTest("partition", func(t *testing.T) {
		directory.requireCommand(t, "fault partition a1,a2 b1,b2,c1")
		waitUntilRefusing(t, cluster, "a1", "")
		waitUntilReachable(t, "a1", "b1", false)
		waitUntilReachable(t, "b1", "a1", false)
		waitUntilReachable(t, "a1", "a2", true)
	}, func(t *testing.T) { directory.requireCommand(t, "fault heal") })

	runFaultTest("one-way partition within a site", func(t *testing.T) {
		directory.requireCommand(t, "fault partition --one-way a1 a2")
		waitUntilReachable(t, "a2", "a1", false)
		waitUntilReachable(t, "a1", "a2", true)
	}, func(t *testing.T) { directory.requireCommand(t, "fault heal") })

	var oldRaftID string
	runFaultTest("restore and wipe", func(t *testing.T) {
		oldRaftID = getStatus(t, "a1").GetRaftId()
		directory.requireCommand(t, "fault backup-disk a1")
	}, func(t *testing.T) {
		directory.requireCommand(t, "fault restore-disk a1")
		directory.requireCommand(t, "fault wipe-disk c1")
		harness.RequireNoError(t, cluster.WaitUntilReady(harness.NewContext(t)))
		if getStatus(t, "a1").GetRaftId() == oldRaftID {
			t.Errorf("a1 kept the Raft ID %s after a restore", oldRaftID)
		}
	})

	runFaultTest("witness fault across a reboot", func(t *testing.T) {
		directory.requireCommand(t, "fault witness b2 --offset=-2h")
		waitUntilRefusing(t, cluster, "b2", apierror.ClockRolledBack)
		directory.requireCommand(t, "fault reboot b2")
		waitUntilRefusing(t, cluster, "b2", apierror.ClockRolledBack)
	}, func(t *testing.T) { directory.requireCommand(t, "fault witness b2") })

	runFaultTest("host clock", func(t *testing.T) {
		directory.requireCommand(t, "fault host-clock c1 --rate 0")
		directory.requireCommand(t, "fault witness c1 --mode frozen")
		waitUntilRefusing(t, cluster, "c1", "")
	}, func(t *testing.T) {
		directory.requireCommand(t, "fault host-clock c1")
		directory.requireCommand(t, "fault witness c1")
	})

	t.Run("credentials", func(t *testing.T) {
		check := harness.NewCheckRequest(t)
		var credentials devcluster.Credentials
		harness.RequireNoError(t, json.Unmarshal([]byte(directory.requireCommand(t, "credentials --subject "+check.GetSubject())), &credentials))
		harness.NewCaller(t, harness.JSON, cluster, "a1", credentials).RequireCheck(check, pb.Reason_NO_GRANT)
	})

	t.Run("bad input", func(t *testing.T) {
		for commandLine, expected := range map[string]string{
			"fault kill d1":                   `unknown node "d1"`,
			"fault explode a1":                `"explode"`,
			"fault restore-disk a2":           "no backup",
			"fault partition a1,a2 a2,b1":     `"a2" is in both groups`,
			"fault witness a1 --mode loud":    `"loud"`,
			"fault host-clock a1 --rate=-1":   "rate -1",
			"up --detach --voters 6":          "created with 5 voters, not 6",
			"up --detach --voters 7":          "--voters: ",
			"up --detach --confirmer-count 3": "expected 0 to 2",
			"up --detach --zone-rtt=-1ms":     "-1ms",
			"up --detach --rtt 30ms":          "three durations",
			"up --detach --host-clock=wall":   `"wall"`,
		} {
			expectCommandFailure(t, expected, directory.getArguments(commandLine)...)
		}
		directory.waitUntilProcessCount(t, allProcessCount)
	})

	t.Run("deleting the directory stops the cluster", func(t *testing.T) {
		harness.RequireNoError(t, os.RemoveAll(filepath.Join(string(directory), "run")))
		directory.waitUntilProcessCount(t, 0)
	})
}

func TestDevFreezeStopsProcessesAndTimebases(t *testing.T) {
	directory := newDevDirectory(t)
	directory.requireCommand(t, "up --detach --host-clock may-freeze --zone-rtt 40ms "+shortRoundTripsFlag)
	cluster, check := directory.openCluster(t), harness.NewCheckRequest(t)
	admin := harness.NewCaller(t, harness.JSON, cluster, "b1", cluster.Admin)
	created := admin.RequireGrant(check)

	counter := attachWitnessCounter(t, cluster, "a2")
	directory.requireCommand(t, "fault freeze a2")
	atFreeze := counter.ReadClocks()
	directory.requireCommand(t, "fault freeze c1")
	expectCommandFailure(t, "thaw it first", directory.getArguments("fault resume a2")...)
	if _, err := cluster.GetStatus(t.Context(), "a2"); err == nil {
		t.Error("a2 reported its status while it was frozen")
	}
	admin.RequireWrite(&pb.RevokeRequest{GrantId: created.GetGrantId()})
	atThaw := counter.ReadClocks()
	directory.requireCommand(t, "fault thaw a2")
	directory.requireCommand(t, "fault reboot c1")
	requireCheckEverywhere(harness.NewCallers(t, harness.JSON, cluster), 0, check, pb.Reason_REVOKED)

	later := counter.ReadClocks()
	if advance := later.Counter - atFreeze.Counter; advance <= 0 || advance > later.Host-atThaw.Host {
		t.Errorf("the counter advanced by %s since the freeze, expected up to the %s since the thaw", advance, later.Host-atThaw.Host)
	}
	replicaLog, err := os.ReadFile(filepath.Join(cluster.Directory, "logs", "a2.replica.log"))
	harness.RequireNoError(t, err)
	if !regexp.MustCompile(`(?s)host clock fault[^\n]*rate\W+0.*host clock fault[^\n]*rate\W+1`).Match(replicaLog) {
		t.Errorf("the host clock of a2 did not get the rates 0 and 1:\n%s", replicaLog)
	}
	requireZoneRoundTrip(t, cluster, 40*time.Millisecond)
}

func loadDevNodeConfig(t *testing.T, directory, node string) *config.Config {
	t.Helper()
	nodeConfig, err := config.Load(deployment.Deployment(directory).GetConfigPath(node))
	harness.RequireNoError(t, err)
	return nodeConfig
}

func attachWitnessCounter(t *testing.T, cluster *devcluster.Cluster, node string) *witness.CounterReader {
	t.Helper()
	// The path through the descriptor is short enough for a socket.
	directory, err := os.Open(cluster.Directory)
	harness.RequireNoError(t, err)
	defer directory.Close()
	counter := witness.NewCounterReader(
		loadDevNodeConfig(t, fmt.Sprint("/proc/self/fd/", directory.Fd()), node).WitnessSocket,
		hostclock.New(),
	)
	_, err = counter.Attach(t.Context())
	harness.RequireNoError(t, err)
	return counter
}

// requireZoneRoundTrip times the start of a TLS handshake on the link from a1 to a2.
func requireZoneRoundTrip(t *testing.T, cluster *devcluster.Cluster, expected time.Duration) {
	t.Helper()
	address, start := loadDevNodeConfig(t, cluster.Directory, "a1").PeerAddressOverrides["a2"], time.Now()
	if _, err := new(tls.Dialer).DialContext(t.Context(), "tcp", address); time.Since(start) < expected {
		t.Errorf("a2 responded after %s with %v, expected a delay of %s", time.Since(start), err, expected)
	}
}

func expectCommandFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	if result := harness.RunCommand(t, arguments...); result.ExitCode != 2 || !strings.Contains(result.Stderr, expectedMessage) {
		t.Errorf("grantd %q: %+v; expected exit code 2 and %q", arguments, result, expectedMessage)
	}
}

func TestForegroundDevUpLeavesNoProcess(t *testing.T) {
	directory := newDevDirectory(t)
	for signal, expectedExitCode := range map[syscall.Signal]int{syscall.SIGINT: 0, syscall.SIGKILL: -1} {
		launcher := harness.StartProcess(t, t.TempDir(), directory.getArguments("up "+shortRoundTripsFlag)...)
		harness.WaitUntil(t, func() error {
			if output := launcher.GetOutput(t); !strings.Contains(output, "Ctrl-C") {
				return fmt.Errorf("dev up has printed %q", output)
			}
			return nil
		})
		if exitCode := launcher.Stop(t, signal); exitCode != expectedExitCode {
			t.Errorf("exit code %d after %q, expected %d", exitCode, signal, expectedExitCode)
		}
		directory.waitUntilProcessCount(t, 0)
	}
}

func TestDemoSucceedsAndCleansUp(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	output := harness.RequireCommand(t, "demo")
	for _, expected := range []string{"ALLOWED", "DELEGATION_WIDENS", "REVOKED", "EXPIRED", "killed", "CLOCK_ROLLED_BACK", " ms\n"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
	entries, err := os.ReadDir(temporaryDirectory)
	if ids := harness.ListClusterProcesses(t, temporaryDirectory); err != nil || len(entries) > 0 || len(ids) > 0 {
		t.Errorf("the demo left the files %v (%v) and the processes %v", entries, err, ids)
	}
}

func TestConcurrentDevUpsShareOneSupervisor(t *testing.T) {
	directory := newDevDirectory(t)
	var launchers sync.WaitGroup
	for range 4 {
		launchers.Go(func() {
			options := devcluster.Options{Directory: string(directory), Detach: true, RoundTrips: harness.ShortRoundTrips}
			if _, err := devcluster.Up(t.Context(), options); err != nil {
				t.Error(err)
			}
		})
	}
	launchers.Wait()
	directory.requireCommand(t, "down")
	directory.waitUntilProcessCount(t, 0)
}
