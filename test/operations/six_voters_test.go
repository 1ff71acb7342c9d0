//go:build integration

package operations

import (
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestDoctorAndStatusFollowProofsAndTheMembership(t *testing.T) {
	cluster := harness.StartCluster(
		t,
		devcluster.Options{RoundTrips: harness.ShortRoundTrips, VoterCount: 6, MayFreeze: true, ConfirmerCount: 1},
	)
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	for _, c := range []struct{ steps, findings, tolerance, proof string }{
		{"", "", "A quorum is 4 of the 6 voters. The cluster tolerates 2 more", "Checks at a1, a2, b1, b2, c1, c2 use a confirmation"},
		{
			"kill c1; kill c2", "node_down c1,c2; membership_reduced c1,c2",
			"a quorum is 3 of a1, a2, b1, b2. The cluster tolerates 1 more", "Checks at a1, a2, b1, b2 use a confirmation",
		},
		{
			"kill b2", "node_down b2,c1,c2; membership_reduced c1,c2", "One more failure can stop the cluster",
			"Checks at b1 use a quorum round between sites, because host_clock is may-freeze, and 0 of the 1 required confirmers",
		},
		{"start b2; start c1; start c2", "", "tolerates 2 more", "Checks at a1, a2, b1, b2, c1, c2 use a confirmation"},
	} {
		runSteps(t, cluster.Directory, c.steps)
		waitForFindings(t, c.findings)
		for _, command := range []string{"doctor", "status"} {
			waitForOutput(t, c.tolerance, command)
			waitForOutput(t, c.proof, command)
		}
	}
}
