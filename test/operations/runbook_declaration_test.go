//go:build integration

package operations

import (
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
)

// These are the sections of TestRunbook that need a confirmation only by default.
func TestRunbookNeedsNoConfirmationUnderTheDeclaration(t *testing.T) {
	r := newRunbook(t)
	r.addSettings()
	r.runOnNodes(`sed -i 's/"cluster_id"/"max_unconfirmed_outage": "2m", &/' config.json
		systemctl start grantd-witness grantd`, devcluster.Voters...)
	waitForOutput(t, "this is the first boot", "doctor")
	r.runSection("Confirm the disks")
	issueGrant(t, "user:kept", "--ttl", "30d")

	r.runOnNodes("systemctl stop grantd grantd-witness", "a1", "a2", "c1")
	waitForFindings(t, "quorum_lost a1,a2,c1")
	r.runSection("Start the missing nodes", "a1", "a2", "c1")
	waitForFindings(t, "")

	r.replaceDestroyedSite()
}
