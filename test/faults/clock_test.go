//go:build integration

package faults

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

const maxClockUncertainty = 500 * time.Millisecond

// runOnLeaderAndFollower runs test in two scenarios, with the name of the node to inject into.
func runOnLeaderAndFollower(t *testing.T, options scenarioOptions, test func(s *scenario, node string)) {
	t.Parallel()
	t.Run("leader", func(t *testing.T) {
		runScenario(t, options, func(s *scenario) { test(s, s.getLeader()) })
	})
	t.Run("follower", func(t *testing.T) {
		runScenario(t, options, func(s *scenario) { test(s, listOtherVoters(s.getLeader())[0]) })
	})
}

// clearClockFault ends a fault such as "witness --offset=1h": the verb without flags does that.
func (s *scenario) clearClockFault(fault string, nodes ...string) {
	s.t.Helper()
	s.injectEach(strings.Fields(fault)[0], nodes...)
}

// requireExpiry issues a short grant, and requires that each of nodes then answers EXPIRED. The history
// checker verifies the answers before that.
func (s *scenario) requireExpiry(nodes ...string) {
	s.t.Helper()
	target := s.requireWrite(nodes[0], newGrant(newSubject(), expiryWait)).GetGrant()
	// No interval that contains true time reaches back further than max_clock_uncertainty.
	for end := target.GetExpiresAt().AsTime().Add(maxClockUncertainty + clockError); time.Now().Before(end); time.Sleep(probeInterval) {
		for _, node := range voters {
			s.sendCheck(s.t.Context(), node, unaryPath, target.GetSubject())
		}
	}
	s.requireReason(target, pb.Reason_EXPIRED, nodes...)
}

// The public reports of this failure are etcd-io/etcd 12291 and gravitational/teleport 4192.
func TestOneFaultyClockGivesNoWrongAnswerAndHealsByItself(t *testing.T) {
	t.Parallel()
	// Where the reason is empty the node may keep deciding, and the history checker holds its intervals to true time.
	for fault, expectedReason := range map[string]string{
		"witness --offset=1h":          apierror.ClockDisagreement,
		"witness --offset=-2h":         apierror.ClockRolledBack,
		"witness --offset=300ms":       "",
		"witness --offset=-300ms":      "",
		"witness --drift-ppm=100000":   "",
		"witness --drift-ppm=-100000":  "",
		"witness --drift-ppm=2000":     "",
		"witness --drift-ppm=-2000":    "",
		"witness --uncertainty=2s":     apierror.ClockUncertain,
		"witness --uncertainty=100ms":  "",
		"witness --mode=silent":        apierror.ClockEvidenceStale,
		"witness --mode=frozen":        apierror.ClockEvidenceStale,
		"witness --mode=replay":        apierror.ClockEvidenceInvalid,
		"witness --mode=wrong-boot":    apierror.ClockWrongBoot,
		"witness --mode=bad-signature": apierror.ClockEvidenceInvalid,
		"host-clock --offset=1h":       "",
		"host-clock --offset=-1h":      "",
		"host-clock --rate=0":          "",
		"host-clock --rate=0.5":        "",
		"host-clock --rate=2":          "",
	} {
		t.Run(fault, func(t *testing.T) {
			runOnLeaderAndFollower(t, scenarioOptions{}, func(s *scenario, node string) {
				s.inject("%s %s", fault, node)
				s.requireService(listOtherVoters(node)...)
				s.requireExpiry(listOtherVoters(node)...)
				if expectedReason != "" {
					s.requireUndecidedChecks(s.live, node)
					s.waitForStatus(
						node,
						expectedReason,
						func(status *pb.GetStatusResponse) bool { return status.GetError().GetReason() == expectedReason },
					)
				}
				s.clearClockFault(fault, node)
			})
		})
	}
}

// No decision reads the host's wall clock, in TLS either, so a node serves with any offset. Twenty years
// exceed the validity of every certificate.
func TestHostClockOffsetStopsNoNode(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.injectEach("host-clock --offset=175200h", "a1", "b1")
		s.injectEach("host-clock --offset=-175200h", "a2", "b2")
		s.requireService(voters...)
		// New processes make new connections.
		s.injectEach("reboot", voters...)
		s.requireService(voters...)
		s.requireExpiry(voters...)
	})
}

func TestTwoLyingWitnessesStopNoOtherNode(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]string{{"1h", "1h"}, {"-1h", "-1h"}, {"1h", "-1h"}} {
		t.Run(strings.Join(offsets[:], " and "), func(t *testing.T) {
			runOnLeaderAndFollower(t, scenarioOptions{}, func(s *scenario, node string) {
				falsetickers := []string{node, listOtherVoters(node, s.getLeader())[0]}
				truechimers := listOtherVoters(falsetickers...)
				for index, falseticker := range falsetickers {
					s.inject("witness --offset=%s %s", offsets[index], falseticker)
				}
				// After the reboot, the falsetickers have no earlier interval that contradicts them.
				for _, verb := range []string{"start", "reboot"} {
					s.injectEach(verb, falsetickers...)
					s.requireService(truechimers...)
					s.requireExpiry(truechimers...)
					s.requireUndecidedChecks(s.live, falsetickers...)
				}
				s.injectEach("witness", falsetickers...)
			})
		})
	}
}

func TestOnlyRevokesAndRetriesWorkWithoutWitnesses(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		write := newGrant(newSubject(), time.Hour)
		result := s.requireWrite("a1", write)
		s.injectEach("kill-witness", voters...)
		time.Sleep(expiryWait)
		s.requireUndecidedChecks(s.live, voters...)
		refusedWrite := newGrant(newSubject(), time.Hour)
		if results, failure := s.sendWrites(t.Context(), "b1", refusedWrite); failure == nil || !failure.IsRetryable() {
			t.Fatalf("a grant without clock evidence returned %v, %v; expected UNAVAILABLE", results, failure)
		}
		s.requireRetry(write, result, voters...)
		s.requireWrite("c1", newRevoke(result.GetGrant()))

		s.injectEach("start", voters...)
		s.requireReason(result.GetGrant(), pb.Reason_REVOKED, voters...)
		// An evidence failure records no outcome.
		s.requireWrite("b1", refusedWrite)
	})
}

func TestIsolatedReplicaWithOneBadTimebaseNeverAllowsARevokedGrant(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{
		"witness --mode=frozen", "witness --drift-ppm=-900000", "host-clock --rate=0", "host-clock --rate=0.1",
		"host-clock --offset=-1h",
	} {
		t.Run(fault, func(t *testing.T) {
			runOnLeaderAndFollower(t, scenarioOptions{}, func(s *scenario, node string) {
				others := listOtherVoters(node)
				target := s.requireGrant(node)
				s.requireReason(target, pb.Reason_ALLOWED, node)
				s.inject("%s %s", fault, node)
				// This call bypasses the CLI, to cut the node off before it detects the fault and returns its leases.
				harness.RequireNoError(s.t, s.cluster.Partition(s.t.Context(), []string{node}, others, false))
				s.requireWrite(others[0], newRevoke(target))
				s.requireUndecided(target, node)
				s.requireService(others...)
				s.clearClockFault(fault, node)
				s.inject("heal")
				s.requireReason(target, pb.Reason_REVOKED, node)
			})
		})
	}
}
