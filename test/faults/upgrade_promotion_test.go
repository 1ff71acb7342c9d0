//go:build integration

package faults

import (
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/test/harness"
)

func TestUpgradedClusterGrowsToSixVoters(t *testing.T) {
	// The third check replica is in the site that has one voter.
	const sixthVoter = "r3"
	runFromPreviousReleases(t, devcluster.Options{CheckReplicas: 3}, func(s *scenario, _ release) {
		nodes, sixVoters := s.cluster.ListNodeNames(), append(slices.Clone(voters), sixthVoter)
		waitForMembers := func(expected ...string) {
			for _, node := range expected {
				s.waitForStatus(node, "the members "+strings.Join(expected, ", "), func(status *pb.GetStatusResponse) bool {
					return !status.GetMembership().GetChanging() && slices.Equal(status.GetMembership().GetVoters(), expected)
				})
			}
		}
		parent := s.requireParent()
		sample := s.requireGrants(20_000, func() *pb.Write { return newDelegation(parent) })
		stopCaller := s.startSteadyCaller(s.cluster.GetClientConfig("c", s.cluster.Admin), 1000)
		s.restartWithExecutable(harness.GetExecutable(t), nodes...)
		s.requireClusterFormat(migration.LatestFormat, nodes...)
		s.waitForCommand("node", "promote", sixthVoter)
		waitForMembers(sixVoters...)
		s.requireService(nodes...)
		stopCaller()

		// Only six voters survive the loss of a site and then of a third voter.
		s.injectEach("kill", "a1", "a2")
		waitForMembers(sixVoters[2:]...)
		s.inject("kill b1")
		s.requireService(sixVoters[3:]...)
		s.injectEach("start", "a1", "a2", "b1")
		waitForMembers(sixVoters...)
		s.requireReason(sample[0], pb.Reason_ALLOWED, nodes...)
		s.requireSameAuditChain()
	})
}
