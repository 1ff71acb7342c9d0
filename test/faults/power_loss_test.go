//go:build integration

package faults

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
)

func TestShortPowerLossNeedsAnOperatorByDefault(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.updateConfigs(func(c *config.Config) { c.MaxUnconfirmedOutage = nil })
		target := s.requireGrant("a1")
		s.cutPower(voters...)
		s.injectEach("start", voters...)
		s.requireExplanation("c1", "an operator: nothing shows that these disks are current", "grantd recover confirm-disks")
		s.requireUndecided(target, voters...)
		s.waitForCommand("recover", "confirm-disks")
		s.requireReason(target, pb.Reason_ALLOWED, voters...)
	})
}
