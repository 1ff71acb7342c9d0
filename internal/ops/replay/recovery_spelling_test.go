package replay

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayDefersTheSuspensionOfAnotherSpellingOfTheRecoverySubject(t *testing.T) {
	for name, write := range map[string]string{
		"suspension":   `suspend_subject {subject: "Recovery"}`,
		"deactivation": statetest.Deactivation,
		"deletion":     `deprovision {kind: USER entry_id: "u"}`,
		"rename":       formatNamedUserWrite("u", "erin", "erin", true, 1),
	} {
		writes := []string{formatNamedUserWrite("u", "Recovery", "Recovery", true, 0), write}
		for sharedCount := range writes {
			t.Run(fmt.Sprintf("%s with %d writes in the backup", name, sharedCount), func(t *testing.T) {
				lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
					grantToAlice(f)
					runAdminWrites(f, writes[:sharedCount]...)
				})
				runAdminWrites(lost, writes[sharedCount:]...)
				acceptDataLoss(own)
				requireErrorText(t, replayHistory(lost, own), "would refuse the recovery certificate")
				own.AcceptGrantsAsRecovery()

				// stateCluster calls as "recovery", so its calls after the deferred suspension are refused.
				runAdminWrites(own, `add_role {subject: "recovery" role: "admin"}`)
				t.Log("result of the second replay:", replayHistory(lost, own))
				testutil.RequireEqual(t, "recovery is refused", own.Machine.GetSummary().Access.IsSuspendedInAnyCase("recovery"), true)
			})
		}
	}
}
