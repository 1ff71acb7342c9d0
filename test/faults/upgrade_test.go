//go:build integration

package faults

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/test/harness"
)

var (
	previousExecutables = flag.String("previous-executables", "", "the comma-separated absolute paths of grantd 0.4.0 and later releases")
	olderExecutables    = flag.String("older-executables", "", "the comma-separated absolute paths of the versions of grantd before 0.4.0")
)

// release is a version from which a cluster upgrades while it serves.
type release struct {
	executable string
	format     migration.Format
}

func (r release) getName() string { return fmt.Sprint("format-", r.format) }

// listPreviousReleases returns those of -previous-executables, and skips the test if there are none.
func listPreviousReleases(t *testing.T) (releases []release) {
	if *previousExecutables == "" {
		t.Skip("-previous-executables is not set")
	}
	for executable := range strings.SplitSeq(*previousExecutables, ",") {
		output, err := exec.CommandContext(t.Context(), executable, "version", "--json").Output()
		harness.RequireNoError(t, err)
		var version struct {
			Format migration.Format `json:"disk_format"`
		}
		harness.RequireNoError(t, json.Unmarshal(output, &version))
		releases = append(releases, release{executable: executable, format: version.Format})
	}
	return releases
}

// runFromPreviousReleases runs test once for each previous release, on a cluster that starts with that release.
func runFromPreviousReleases(t *testing.T, options devcluster.Options, test func(s *scenario, previous release)) {
	t.Parallel()
	for _, previous := range listPreviousReleases(t) {
		t.Run(previous.getName(), func(t *testing.T) {
			scenarioOptions := scenarioOptions{cluster: options}
			scenarioOptions.cluster.Executable = previous.executable
			runScenario(t, scenarioOptions, func(s *scenario) { test(s, previous) })
		})
	}
}

// selectExecutable sets the binary of every process that starts from now on.
func (s *scenario) selectExecutable(path string) {
	s.t.Helper()
	link := filepath.Join(s.cluster.Directory, "run", "grantd")
	harness.RequireNoError(s.t, os.Remove(link))
	harness.RequireNoError(s.t, os.Symlink(path, link))
}

// requireSameAuditChain compares the hashes of the audit records, which each replica derives by itself from every write.
func (s *scenario) requireSameAuditChain() {
	s.t.Helper()
	exportAudit := func(node string, startSequence uint64) (response *pb.ExportAuditResponse) {
		harness.WaitUntil(s.t, func() (err error) {
			response, err = s.sdksByNode[node].ExportAudit(s.t.Context(), &pb.ExportAuditRequest{StartSequence: startSequence})
			return err
		})
		return response
	}
	expected := exportAudit(voters[0], 0)
	for _, node := range voters[1:] {
		records := exportAudit(node, expected.GetLastSequence()).GetRecords()
		if len(records) == 0 || !bytes.Equal(records[0].GetHash(), expected.GetLastHash()) {
			s.t.Fatalf("audit record %d of %s differs from that of %s", expected.GetLastSequence(), node, voters[0])
		}
	}
}

// restartWithExecutable takes each of nodes through the steps of "Upgrade one node" in docs/runbook.md.
func (s *scenario) restartWithExecutable(path string, nodes ...string) {
	s.t.Helper()
	previousIDs := s.getRaftIDs(s.cluster.ListNodeNames()...)
	s.selectExecutable(path)
	for _, node := range nodes {
		for _, stopCommand := range []string{"kill-witness", "stop"} {
			s.inject("%s %s", stopCommand, node)
			s.inject("start %s", node)
			s.requireService(s.cluster.ListNodeNames()...)
		}
		s.requireSameAuditChain()
	}
	s.requireResumed(previousIDs, s.cluster.ListNodeNames()...)
}

func (s *scenario) requireClusterFormat(expected migration.Format, nodes ...string) {
	s.t.Helper()
	for _, node := range nodes {
		s.waitForStatus(node, fmt.Sprint("cluster format ", expected), func(status *pb.GetStatusResponse) bool {
			return status.GetClusterFormat() == uint32(expected)
		})
	}
}

// requireRollbackRefused fails unless the previous release refuses the disk of node, and leaves it current.
func (s *scenario) requireRollbackRefused(previous release, node string) {
	s.t.Helper()
	previousIDs := s.getRaftIDs(node)
	s.inject("stop %s", node)
	configPath := filepath.Join(s.cluster.Directory, "nodes", node, "config.json")
	output, err := exec.CommandContext(harness.NewContext(s.t), previous.executable, "serve", "--config", configPath).CombinedOutput()
	if expected := fmt.Sprint("format version ", migration.LatestFormat); err == nil || !bytes.Contains(output, []byte(expected)) {
		s.t.Fatalf("the previous release ended with %v, expected an error that contains %q:\n%s", err, expected, output)
	}
	s.inject("start %s", node)
	s.requireResumed(previousIDs, node)
}

func TestRollingUpgradeAndRollbackFailNoCheck(t *testing.T) {
	runFromPreviousReleases(t, devcluster.Options{CheckReplicas: 1}, func(s *scenario, previous release) {
		parent := s.requireParent()
		s.requireGrants(20_000, func() *pb.Write { return newDelegation(parent) })
		for _, site := range devcluster.Sites {
			defer s.startSteadyCaller(s.cluster.GetClientConfig(site, s.cluster.Admin), 1000)()
		}
		// The check replica runs the previous release, so the cluster format cannot rise.
		s.restartWithExecutable(harness.GetExecutable(t), voters...)
		s.requireClusterFormat(previous.format, voters...)
		s.restartWithExecutable(previous.executable, voters...)

		// A voter is last, so the format rises while that voter catches up.
		s.restartWithExecutable(harness.GetExecutable(t), checkReplica)
		s.restartWithExecutable(harness.GetExecutable(t), voters...)
		s.requireClusterFormat(migration.LatestFormat, s.cluster.ListNodeNames()...)
		s.requireRollbackRefused(previous, "c1")
		s.requireService(s.cluster.ListNodeNames()...)
		s.requireSameAuditChain()
	})
}

func TestMixedVersionsRecoverLostDisks(t *testing.T) {
	runFromPreviousReleases(t, devcluster.Options{}, func(s *scenario, previous release) {
		parent := s.requireParent()
		sample := s.requireGrants(100_000, func() *pb.Write { return newDelegation(parent) })
		executables := []string{harness.GetExecutable(t), previous.executable}
		// The dev cluster of an earlier release omits this declaration, without which five reboots need an operator.
		s.updateConfigs(func(c *config.Config) { c.MaxUnconfirmedOutage = new(config.Duration(c.GetMaxUnconfirmedOutage())) })
		// Each version sends an image to the other in site a, and coordinates a cold start as a1.
		for round := range executables {
			s.injectEach("kill", voters...)
			for index, node := range voters {
				s.selectExecutable(executables[(round+index)%len(executables)])
				s.inject("reboot %s", node)
			}
			s.requireService(voters...)
			s.selectExecutable(executables[1-round])
			s.inject("wipe-disk a2")
			s.requireService(voters...)
			s.requireReason(sample[round], pb.Reason_ALLOWED, voters...)
			s.requireClusterFormat(previous.format, voters...)
			s.requireSameAuditChain()
		}
	})
}

func TestReplicasUpgradeBesideTheirOldWitnesses(t *testing.T) {
	runFromPreviousReleases(t, devcluster.Options{}, func(s *scenario, _ release) {
		previousIDs := s.getRaftIDs(voters...)
		s.selectExecutable(harness.GetExecutable(t))
		for _, node := range voters {
			s.inject("stop %s", node)
			s.inject("start %s", node)
			s.requireService(voters...)
		}
		// Three restarted voters trust each other only by the links in the old witnesses' pages.
		s.injectEach("kill", voters...)
		s.injectEach("start", "b1", "b2", "c1")
		s.requireService("b1", "b2", "c1")
		s.injectEach("start", "a1", "a2")
		s.requireResumed(previousIDs, voters...)
	})
}

// delegateActionSet delegates an action set and removes an action from it, which versions 0.2.0 and 0.3.0 go on allowing.
// The result waits until every node has migrated that delegation.
func (s *scenario) delegateActionSet() (requireMigrated func()) {
	ctx, admin := s.t.Context(), s.sdksByNode[voters[0]]
	if status, err := s.cluster.GetStatus(ctx, voters[0]); err == nil && status.GetClusterFormat() < uint32(migration.Format2) {
		return func() {} // Version 0.1.0 has no action sets.
	}
	requireResult := func(result *pb.WriteResult, err error) *pb.WriteResult {
		harness.RequireNoError(s.t, err)
		return result
	}
	requireResult(admin.PutActionSet(ctx, &pb.ActionSetRequest{Name: "migrated", Actions: []string{"kept", "removed"}}))
	root := requireResult(admin.Grant(ctx, &pb.GrantRequest{
		Subject: deployment.DefaultAdmin, Resource: "migrated", Actions: []string{"*"}, Ttl: durationpb.New(time.Hour), DelegationDepth: 1,
	})).Grant
	requireResult(admin.Delegate(ctx, &pb.DelegateRequest{
		ParentGrantId: root.GrantId, Subject: "delegate", Resource: "migrated", ActionSets: []string{"migrated"},
	}))
	requireResult(admin.RemoveActions(ctx, &pb.ActionSetRequest{Name: "migrated", Actions: []string{"removed"}}))
	waitForDecision := func(action string, expected bool) {
		for node, sdk := range s.sdksByNode {
			harness.WaitUntil(s.t, func() error {
				decision, err := sdk.Check(ctx, client.Query{Subject: "delegate", Action: action, Resource: "migrated"})
				if err == nil && decision.Allowed != expected {
					err = fmt.Errorf("the check of %q at %s returned %s, expected allowed = %t", action, node, decision.Reason, expected)
				}
				return err
			})
		}
	}
	waitForDecision("removed", true)
	return func() {
		waitForDecision("removed", false)
		waitForDecision("kept", true)
	}
}

// An operator first tries a rolling upgrade, which is refused, and then follows docs/upgrading.md.
func TestOlderVersionsUpgradeByStopAndStart(t *testing.T) {
	if *olderExecutables == "" {
		t.Skip("-older-executables is not set")
	}
	for executable := range strings.SplitSeq(*olderExecutables, ",") {
		t.Run(filepath.Base(executable), func(t *testing.T) {
			runScenario(t, scenarioOptions{cluster: devcluster.Options{Executable: executable, CheckReplicas: 1}}, func(s *scenario) {
				nodes, parent := s.cluster.ListNodeNames(), s.requireParent()
				sample := s.requireGrants(20_000, func() *pb.Write { return newDelegation(parent) })
				requireMigratedDelegation := s.delegateActionSet()
				s.updateConfigs(func(c *config.Config) { c.MaxUnconfirmedOutage = nil })
				s.selectExecutable(harness.GetExecutable(t))
				s.inject("stop c1")
				s.inject("start c1")
				s.waitForStatus("c1", "the refusal of its peers", func(status *pb.GetStatusResponse) bool {
					return !status.GetReady() && strings.Contains(status.GetOperatorAction(), "Stop every node")
				})
				s.requireService(listOtherVoters("c1")...)
				s.selectExecutable(executable)
				s.inject("stop c1")
				s.inject("start c1")
				s.requireService(nodes...)

				s.selectExecutable(harness.GetExecutable(t))
				s.injectEach("stop", nodes...)
				s.injectEach("kill-witness", nodes...)
				s.injectEach("start", nodes...)
				s.waitForCommand("recover", "confirm-disks")
				s.requireService(nodes...)
				s.requireClusterFormat(migration.LatestFormat, nodes...)
				s.requireReason(sample[0], pb.Reason_ALLOWED, nodes...)
				requireMigratedDelegation()
				s.requireSameAuditChain()
			})
		})
	}
}
