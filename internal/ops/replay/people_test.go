package replay

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const linkFormat = `link_subject {subject: %q other_subject: %q}`

func expectSamePerson(f *statetest.Fixture, subject, other string, expected bool) {
	f.Helper()
	isSame := f.OpenTables().Requests.MayBeSamePerson(subject, statetest.NewCaller(other))
	testutil.RequireEqual(f, subject+" and "+other+" are one person", isSame, expected)
}

func TestReplayRepeatsTheLinksThatNoUnlinkHasUndone(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	for _, other := range []string{"first", "second", "third"} {
		lost.RunWrite("admin", linkFormat, "alice", other)
	}
	lost.RunWrite("admin", `unlink_subject {subject: "alice"}`)
	recoverHistory(lost, own)
	expectSamePerson(own, "second", "third", true)
	expectSamePerson(own, "alice", "first", false)
}

func TestReplayRepeatsTheConfirmationOfANewHire(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		provisionDana(f)
		f.RunWrite("admin", `add_role {subject: "dana" role: "auditor"}`)
		f.RunWrite("admin", linkFormat, "dana", "leaver")
	})
	lost.RunWrite("scim", statetest.Deactivation)
	lost.RunWrite("scim", statetest.PutUserFormat, "u", "dana", 2)
	lost.RunWrite("admin", linkFormat, "dana", "hire")
	lost.RunWrite("admin", `confirm_person {subject: "leaver" identity: NEW_HIRE}`)
	recoverHistory(lost, own)
	own.RunWrite("admin", `reinstate_subject {subject: "dana" overrides_offboarding: true}`)
	own.ExpectRefusal("dana", apierror.Unauthenticated, `revoke_subject {subject: "dana"}`)
	testutil.RequireEqual(t, "role count", len(own.Machine.GetSummary().Access.ListBindings("dana")), 0)
	expectSamePerson(own, "dana", "leaver", false)
	expectSamePerson(own, "dana", "hire", true)
}

func TestReplayRefusesEveryLetterCaseOfASuspendedAddress(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.RunWrite("admin", `suspend_subject {subject: "ann@example.com"}`)
	recoverHistory(lost, own)
	own.ExpectRefusal("Ann@example.com", apierror.Unauthenticated, `revoke_subject {subject: "Ann@example.com"}`)
}

func TestSuspensionThatAnOperatorRepeatsInTheQuarantineCoversThePerson(t *testing.T) {
	f := statetest.NewFixture(t)
	grantToAlice(f)
	f.RunWrite("admin", linkFormat, "alice", "second")
	acceptDataLoss(f)
	f.ExpectWriteBy(statetest.RecoveryCaller, f.NewSuspension("second"), statetest.Succeeded)
	f.AcceptGrantsAsRecovery()
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
}
