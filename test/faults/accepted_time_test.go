//go:build integration

package faults

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

func TestAcceptTimeEndsOnlyAStepThatTheOperatorsClockShows(t *testing.T) {
	const step = 2 * time.Second
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.verifyLoad()
		waitForCover := func(isExpected bool) {
			for _, node := range voters {
				s.waitForStatus(node, "the expected width", func(status *pb.GetStatusResponse) bool {
					width := status.GetInterval().GetLatest().AsTime().Sub(status.GetInterval().GetEarliest().AsTime())
					return status.GetReady() && width > step/2 == isExpected
				})
			}
		}
		s.setWitnessFaults(witness.Fault{Offset: step}, voters...)
		waitForCover(true)
		command := []string{"recover", "accept-time", "--directory", s.cluster.Directory}
		if result := harness.RunCommand(t, command...); !strings.Contains(result.Stderr, "fewer than three witnesses agree") {
			t.Fatalf("accept-time with the right time returned %+v, expected a refusal", result)
		}
		waitForCover(true)
		harness.RequireCommand(t, append(command, "--tolerance", (2*step).String())...)
		waitForCover(false)
	})
}
