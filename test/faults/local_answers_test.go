//go:build integration

package faults

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// agentScenario is a scenario with the agents agent-a, agent-b and agent-c, which answer locally. The only parent of agent-c is c1.
type agentScenario struct {
	*scenario
	agentsByName map[string]*harness.Agent
	// hasResumableNodes is true if the nodes must refuse to feed the agents, which then forward every check.
	hasResumableNodes bool
}

// runAgentScenario is runScenario, after which every agent must answer locally.
func runAgentScenario(t *testing.T, options devcluster.Options, test func(agentScenario)) {
	runScenario(t, scenarioOptions{cluster: options}, func(base *scenario) {
		s := agentScenario{scenario: base, agentsByName: map[string]*harness.Agent{}}
		s.hasResumableNodes = options.MayFreeze && options.VMClockFile == ""
		for _, site := range devcluster.Sites {
			s.agentsByName["agent-"+site] = s.startAgent("agent-"+site, site, "--scope", "reports/**", "--host-clock", "continuous")
		}
		test(s)
		s.requireLocalAnswers(s.live, pb.Reason_ALLOWED, slices.Collect(maps.Keys(s.agentsByName))...)
	})
}

// requireLocalAnswers is requireReason at agents, which must also return to answering locally.
func (s agentScenario) requireLocalAnswers(target *pb.Grant, expected pb.Reason, names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.requireReason(target, expected, name)
		harness.WaitUntil(s.t, func() error {
			before, beforeError := agent.GetStatus(s.t.Context(), s.agentsByName[name].HTTPSocket)
			s.requireReason(target, expected, name)
			after, err := agent.GetStatus(s.t.Context(), s.agentsByName[name].HTTPSocket)
			switch err = errors.Join(beforeError, err); {
			case err != nil:
			case s.hasResumableNodes && (after.LocalCheckCount > 0 || !strings.Contains(after.LocalError, "VMClock")):
				err = fmt.Errorf("%s answered %d checks locally with the error %q, expected a refusal", name, after.LocalCheckCount, after.LocalError)
			case !s.hasResumableNodes && after.LocalCheckCount == before.LocalCheckCount:
				err = fmt.Errorf("%s answered no check locally: %s", name, after.LocalError)
			}
			return err
		})
	}
}

// revokeDuringFault revokes a grant that agent-c allows, between the commands of fault, which ";" separates.
func (s agentScenario) revokeDuringFault(fault nodeFault) {
	s.t.Helper()
	target := s.requireGrant("b1")
	s.requireLocalAnswers(target, pb.Reason_ALLOWED, "agent-c")
	for command := range strings.SplitSeq(fault.inject, ";") {
		s.inject("%s", command)
	}
	s.requireWrite("b1", newRevoke(target))
	s.requireReason(target, pb.Reason_REVOKED, "agent-a", "agent-b")
	for command := range strings.SplitSeq(fault.repair, ";") {
		if command == "resume agent-c" {
			s.sendChecksAcrossResume("agent-c", target, agentPaths)
		} else {
			s.inject("%s", command)
		}
	}
	s.requireLocalAnswers(target, pb.Reason_REVOKED, "agent-c")
}

func TestFaultyScopedAgentNeverAllowsARevokedGrant(t *testing.T) {
	runAgentScenario(t, devcluster.Options{}, func(s agentScenario) {
		for _, fault := range []nodeFault{
			{"kill agent-c", "start agent-c"},
			{"pause agent-c", "resume agent-c"},
			{"partition agent-c c1", "heal"},
			{"kill-witness agent-c", "reboot agent-c"},
			{"host-clock --rate=0 agent-c;pause agent-c", "resume agent-c;host-clock agent-c"},
			{"witness --mode=frozen agent-c;partition agent-c c1", "witness agent-c;heal"},
		} {
			s.revokeDuringFault(fault)
		}
	})
}

func TestAgentOfAFaultyParentNeverAllowsARevokedGrant(t *testing.T) {
	const isolateParent = "partition c1 a1,a2,b1,b2"
	runAgentScenario(t, devcluster.Options{}, func(s agentScenario) {
		s.inject("backup-disk c1")
		for _, fault := range []nodeFault{
			{"stop c1", "start c1"},
			{isolateParent, "heal"},
			{"kill c1", "restore-disk c1"},
			// Each reboot swaps a voter.
			{"reboot a1;reboot b2", "heal"},
			{"pause c1;" + isolateParent, "resume c1;heal"},
		} {
			s.revokeDuringFault(fault)
			s.requireService(voters...)
		}
	})
}

func TestAgentPausedPastAnExpiryDoesNotAllow(t *testing.T) {
	runUnderMayFreeze(t, func(t *testing.T, options devcluster.Options) {
		runAgentScenario(t, options, func(s agentScenario) {
			s.requireLocalAnswers(s.live, pb.Reason_ALLOWED, "agent-c")
			target := s.requireWrite("b1", newGrant(newSubject(), time.Second)).GetGrant()
			s.inject("pause agent-c")
			harness.WaitUntil(t, func() error {
				if check := s.sendCheck(t.Context(), "agent-a", unaryPath, target.GetSubject()); check.Reason != pb.Reason_EXPIRED {
					return fmt.Errorf("the check returned %+v, expected EXPIRED", check)
				}
				return nil
			})
			s.sendChecksAcrossResume("agent-c", target, agentPaths)
			s.requireLocalAnswers(target, pb.Reason_EXPIRED, "agent-c")
		})
	})
}
