package replay

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// unorderedCluster fails the test for a batch in which the SDK could not send a write again.
type unorderedCluster struct{ stateCluster }

func (c unorderedCluster) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	later := writekind.OrderSet{}
	for _, write := range slices.Backward(request.Writes) {
		testutil.RequireEqual(c, "a later write of the batch ends this one", !writekind.IsRevocation(write) && later.DependsOnOrder(write), false)
		later.AddWrite(write)
	}
	return c.stateCluster.BatchWrite(ctx, request)
}

func TestReplayAfterAClockFailureLeavesNoEntryOfAFormerUser(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	provisionDana(lost)
	lost.RunWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
	acceptDataLoss(own)
	for _, own.ClockFailure = range []string{apierror.ClockEvidenceMissing, "", ""} {
		_, err := RepeatRevocations(t.Context(), unorderedCluster{stateCluster{own}}, exportHistory(lost))
		testutil.RequireEqual(t, "the replay succeeds", err == nil, own.ClockFailure == "")
		testutil.RequireEqual(t, "users", describeUsers(own), "")
	}
	testutil.RequireEqual(t, "the subject has a former user", own.OpenTables().GetSubjectHistory("dana").FormerEntryId != "", true)
}

func TestReplayFailsWithTheExportOfAnEarlierDataLoss(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ExpectWrite("admin", lost.NewRevokeSubject("alice"), statetest.Succeeded)
	recoverHistory(lost, own)
	own.IssueGrant("bob", time.Hour)
	acceptDataLoss(own)
	requireErrorText(t, replayHistory(lost, own), "an earlier data loss")
}

func TestReplayOfALongerExportBlocksTheImportOfARevokedSubject(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ExpectWrite("admin", lost.NewRevokeSubject("alice"), statetest.Succeeded)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	lost.ApplyWrites("admin", lost.NewImport("bob", time.Hour), lost.NewRevokeSubject("alice"))
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.AcceptGrantsAsRecovery()
	own.ExpectWrite("admin", own.NewImport("alice", time.Hour), apierror.SubjectRevoked)
}

func TestReplayOfALongerExportRepeatsItsLaterRetention(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	acceptDataLoss(own)
	for _, maxAge := range []time.Duration{9000 * time.Hour, time.Hour, 9000 * time.Hour} {
		lost.ExpectWrite("admin", lost.NewAuditRetention(maxAge, 0), statetest.Succeeded)
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, "retention", own.Machine.GetSummary().GetAuditHead().MaxAge, maxAge)
	}
}

func TestReplayRefusesEverySpellingOfALostLeaver(t *testing.T) {
	const putUser = `put_directory_entry {entry {kind: USER entry_id: "u" name: %q target: "oidc:%[1]s" active: true revision: %d}}`
	for change, expected := range map[string]bool{
		`deprovision {kind: USER entry_id: "u"}`: false, `deprovision {kind: USER entry_id: "u" keep_entry: true}`: false,
		fmt.Sprintf(putUser, "Henry", 1): false, fmt.Sprintf(putUser, "hal", 1): true,
	} {
		lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		lost.RunWrite("admin", putUser, "Hal", 0)
		lost.RunWrite("admin", "%s", change)
		recoverHistory(lost, own)
		failure := own.Machine.GetSummary().Access.AuthenticateByFloor(statetest.NewCaller("oidc:hal"), own.Now)
		testutil.RequireEqual(t, "hal is authenticated after "+change, failure == nil, expected)
	}
}

func TestReplayRefusesTheLeaversSpellingOfAReusedName(t *testing.T) {
	const putUser = `put_directory_entry {entry {kind: USER entry_id: %q name: "Ivy" target: "oidc:Ivy" active: true}}`
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.RunWrite("admin", putUser, "leaver")
	lost.RunWrite("admin", `deprovision {kind: USER entry_id: "leaver"}`)
	lost.RunWrite("admin", putUser, "new-hire")
	recoverHistory(lost, own)
	testutil.RequireEqual(t, "ivy is refused", own.Machine.GetSummary().Access.IsSuspendedInAnyCase("oidc:ivy"), true)
}

func TestReplayKeepsTheRolesOfALostUserThatWasOnlyDeactivated(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		f.RunWrite("admin", `add_role {subject: "dana" role: "auditor"}`)
	})
	provisionDana(lost)
	lost.RunWrite("scim", `deprovision {kind: USER entry_id: "u" keep_entry: true}`)
	acceptDataLoss(own)
	for range 2 {
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, "role count", len(own.Machine.GetSummary().Access.ListBindings("dana")), 1)
		testutil.RequireEqual(t, "users", describeUsers(own), "dana active=false")
	}
}

func TestReplayOfAShorterExportKeepsTheLaterRetention(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ExpectWrite("admin", lost.NewAuditRetention(time.Hour, 0), statetest.Succeeded)
	shorter := exportHistory(lost)
	lost.ExpectWrite("admin", lost.NewAuditRetention(9000*time.Hour, 0), statetest.Succeeded)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	_, err := RepeatRevocations(t.Context(), stateCluster{own}, shorter)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "retention", own.Machine.GetSummary().GetAuditHead().MaxAge, 9000*time.Hour)
}

func TestReplayCreatesAnInactiveUserAfterDeletingItsNamesake(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, provisionDana)
	lost.RunWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
	lost.RunWrite("scim", `put_directory_entry {entry {kind: USER entry_id: "u2" name: "Dana" target: "Dana"}}`)
	recoverHistory(lost, own)
	testutil.RequireEqual(t, "users", describeUsers(own), "Dana active=false")
}
