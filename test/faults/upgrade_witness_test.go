//go:build integration

package faults

import (
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestReplicasUpgradeBesideTheirOldWitnesses(t *testing.T) {
	if *previousExecutable == "" {
		t.Skip("-previous-executable is not set")
	}
	runScenario(t, scenarioOptions{cluster: devcluster.Options{Executable: *previousExecutable}}, func(s *scenario) {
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
