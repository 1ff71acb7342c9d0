//go:build integration

package signin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

func TestClusterPageAgreesWithDoctor(t *testing.T) {
	harness.RequireAvailableDisk(t)
	s := startConsoleSession(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}), false)
	requireDiagnosis := func(healthyCount int, fragments ...string) {
		t.Helper()
		s.waitForText("#health", fragments...)
		s.waitForCount(".dot.healthy", healthyCount)
		for _, fragment := range fragments {
			harness.WaitUntil(t, func() error {
				if output := harness.RunCommand(t, "doctor", "--directory", s.cluster.Directory).Stdout; !strings.Contains(output, fragment) {
					return fmt.Errorf("expected %q in:\n%s", fragment, output)
				}
				return nil
			})
		}
	}
	s.openPage("cluster")
	requireDiagnosis(5, "tolerates 2 more failures")
	harness.RequireNoError(t, s.cluster.Partition(t.Context(), []string{"b1", "b2"}, []string{"c1"}, false))
	requireDiagnosis(4, "between them and b1, b2 do not arrive", "tolerates 1 more failure")
	harness.RequireNoError(t, s.cluster.Partition(t.Context(), []string{"a2", "b1", "b2"}, []string{"c1"}, false))
	requireDiagnosis(4, "between them and a2, b1, b2 do not arrive", "4 of 5 nodes", "tolerates 1 more failure")
	harness.RequireNoError(t, s.cluster.Heal(t.Context()))
	requireDiagnosis(5, "tolerates 2 more failures")
	stepThreeWitnesses := func(offset time.Duration) {
		for _, node := range []string{"b1", "b2", "c1"} {
			harness.RequireNoError(t, s.cluster.SetWitnessFault(t.Context(), node, witness.Fault{Offset: offset}))
		}
	}
	stepThreeWitnesses(3 * time.Second)
	requireDiagnosis(0, "3 of 5 nodes", "step_unconfirmed")
	stepThreeWitnesses(time.Minute)
	requireDiagnosis(0, "0 of 5 nodes", "witnesses_stepped")
	requireNoText(t, s.getText("#health"), "tolerates")
}
