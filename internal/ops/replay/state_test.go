package replay

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// stateCluster serves a replay from a state machine, as the recovery certificate.
type stateCluster struct{ *statetest.Fixture }

func (c stateCluster) GetStatus(context.Context) (*pb.GetStatusResponse, error) {
	status := &pb.GetStatusResponse{ClusterFormat: uint32(c.Machine.GetClusterFormat()), TrustRecord: c.Machine.GetSummary().Trust}
	for _, node := range c.Machine.GetSummary().Nodes {
		status.Nodes = append(status.Nodes, &pb.NodeStatus{Node: node})
	}
	return status, nil
}

func (c stateCluster) ExportAudit(_ context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	return c.NewReader().ExportAudit(statetest.NewCaller("admin"), request)
}

func (c stateCluster) ListDirectoryEntries(_ context.Context, r *pb.ListDirectoryEntriesRequest) (*pb.ListDirectoryEntriesResponse, error) {
	return c.NewReader().ListDirectoryEntries(statetest.RecoveryCaller, r)
}

func (c stateCluster) ListEntitlements(_ context.Context, request *pb.ListEntitlementsRequest) (*pb.ListEntitlementsResponse, error) {
	return c.NewReader().ListEntitlements(statetest.RecoveryCaller, request)
}

func (c stateCluster) ListRoles(_ context.Context, request *pb.ListRolesRequest) (*pb.ListRolesResponse, error) {
	return c.NewReader().ListRoles(statetest.RecoveryCaller, request)
}

func (c stateCluster) ListGroups(_ context.Context, request *pb.ListGroupsRequest) (*pb.ListGroupsResponse, error) {
	return c.NewReader().ListGroups(statetest.RecoveryCaller, request)
}

func (c stateCluster) ListOwnedItems(_ context.Context, request *pb.ListOwnedItemsRequest) (*pb.ListOwnedItemsResponse, error) {
	return c.NewReader().ListOwnedItems(statetest.RecoveryCaller, request)
}

func (c stateCluster) ListGrants(_ context.Context, request *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	return c.NewReader().ListGrants(statetest.RecoveryCaller, request)
}

func (c stateCluster) ListMemberships(_ context.Context, request *pb.ListMembershipsRequest) (*pb.ListMembershipsResponse, error) {
	return c.NewReader().ListMemberships(statetest.RecoveryCaller, request)
}

func (c stateCluster) ListSuspendedSubjects(
	_ context.Context, request *pb.ListSuspendedSubjectsRequest,
) (*pb.ListSuspendedSubjectsResponse, error) {
	return c.NewReader().ListSuspendedSubjects(statetest.RecoveryCaller, request)
}

func (c stateCluster) BatchWrite(_ context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	for _, write := range request.Writes {
		_, operationID := writekind.GetRequest(write)
		*operationID = c.NewID()
		statetest.RequireReason(c, state.ValidateRetry(write), statetest.Succeeded)
		statetest.RequireReason(c, state.ValidateFirstAttempt(c.Machine.GetSummary(), write), statetest.Succeeded)
	}
	return &pb.BatchWriteResponse{Results: c.ApplyEntry(c.NewEntry(statetest.RecoveryCaller, request.Writes...)).Results[0].Writes}, nil
}

// newForkedHistories returns two state machines that have both applied writeShared.
func newForkedHistories(t *testing.T, format migration.Format, writeShared func(*statetest.Fixture)) (lost, own *statetest.Fixture) {
	newHistory := func() *statetest.Fixture {
		f := statetest.NewFormat1Fixture(t)
		f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(format)})
		writeShared(f)
		return f
	}
	return newHistory(), newHistory()
}

func acceptDataLoss(f *statetest.Fixture) {
	coldStart := statetest.NewDataLossEntry()
	coldStart.ClusterFormat = uint32(migration.LatestFormat)
	f.ApplyEntry(coldStart)
	f.AdvanceTime(0)
	f.AdvanceTime(idempotency.MaxSkew + time.Second)
}

func exportHistory(f *statetest.Fixture) *bytes.Buffer {
	var export bytes.Buffer
	log := &history{cluster: stateCluster{f}}
	record, err := log.findRecord(f.Context(), 1)
	for ; record != nil; record, err = log.findRecord(f.Context(), record.Sequence+1) {
		testutil.RequireNoError(f, audit.WriteRecord(&export, record))
	}
	testutil.RequireNoError(f, err)
	return &export
}

func replayHistory(lost, own *statetest.Fixture) error {
	_, err := RepeatRevocations(own.Context(), stateCluster{own}, exportHistory(lost))
	return err
}

func recoverHistory(lost, own *statetest.Fixture) {
	own.Helper()
	acceptDataLoss(own)
	testutil.RequireNoError(own, replayHistory(lost, own))
	own.AcceptGrantsAsRecovery()
}

func grantToAlice(f *statetest.Fixture) { f.IssueGrant("alice", time.Hour) }

func provisionDana(f *statetest.Fixture) {
	f.RunWrite("admin", `add_role {subject: "scim" role: "provisioner"}`)
	f.RunWrite("scim", statetest.PutUserFormat, "u", "dana", 0)
}

func describeUsers(f *statetest.Fixture) (description string) {
	page, err := f.NewReader().ListDirectoryEntries(
		statetest.NewCaller("admin"),
		&pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_USER},
	)
	testutil.RequireNoError(f, err)
	for _, user := range page.Entries {
		description += fmt.Sprintf("%s active=%t", user.Target, user.Active)
	}
	return description
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected one with %q", err, expected)
	}
}

func TestReplayRevokesWhatUncommittedEntriesCreated(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		grantToAlice(f)
		f.IssueGrant("carol", time.Hour)
	})
	writes := []*pb.Write{lost.NewGrant("bob", time.Hour), lost.NewEntitlement("docs", 0)}
	own.ApplyWrites("admin", writes...)
	lost.AdvanceTime(time.Second)
	retried := lost.ApplyWrites("admin", writes...)
	lost.ApplyWrites("admin", lost.NewRevoke(retried[0].Grant), lost.NewRevokeEntitlement("docs"), lost.NewRevokeSubject("alice"))

	recoverHistory(lost, own)
	own.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	own.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
	own.ExpectCheck("carol", "docs/a", pb.Reason_ALLOWED)
	own.ExpectWrite("bob", own.NewRequest("docs"), apierror.PermissionDenied)
}

func TestReplayAcceptsTheExportOfAnEarlierRestore(t *testing.T) {
	for _, isLaterBackup := range []bool{false, true} {
		lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		lost.RestoreState(0)
		lost.AcceptGrantsAsRecovery()
		lost.ApplyWrites("admin", lost.NewRevokeSubject("alice"))
		if isLaterBackup {
			own.IssueGrant("bob", time.Hour)
		}
		own.RestoreState(0)
		for range 2 {
			if err := replayHistory(lost, own); isLaterBackup {
				requireErrorText(t, err, "also replay the export")
			} else {
				testutil.RequireNoError(t, err)
			}
		}
		own.AcceptGrantsAsRecovery()
		own.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
		if isLaterBackup {
			own.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
		}
	}
}

func TestReplayRefusesAForkThatNoDataLossExplains(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ApplyWrites("admin", lost.NewRevokeSubject("alice"))
	requireErrorText(t, replayHistory(lost, own), "does not continue")

	// Two clusters have the same first record.
	other, own := newForkedHistories(t, migration.LatestFormat, func(*statetest.Fixture) {})
	other.IssueGrant("bob", time.Hour)
	grantToAlice(own)
	acceptDataLoss(own)
	requireErrorText(t, replayHistory(other, own), "does not continue")
}

func TestSecondReplayEndsNothingThatFollowedTheFirst(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ApplyWrites("admin", lost.NewRevokeSubject("alice"))
	lost.RunWrite("admin", `create_group {group: "sre"}`)
	lost.RunWrite("admin", `delete_group {group: "sre"}`)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.ExpectWriteBy(statetest.RecoveryCaller, own.NewGrant("alice", time.Hour), statetest.Succeeded)
	own.ExpectWriteBy(statetest.RecoveryCaller, own.ParseWrite(`create_group {group: "sre"}`), statetest.Succeeded)
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.AcceptGrantsAsRecovery()
	own.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	own.RunWrite("admin", `add_member {group: "sre" subject: "alice" ttl {seconds: 60}}`)
}

func TestReplayKeepsAnAdminThatGotTheRoleBack(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ApplyWrites("admin", lost.NewAddRole("deputy", "admin"))
	lost.ApplyWrites("deputy", lost.NewRemoveRole("admin", "admin"), lost.NewAddRole("admin", "admin"))
	recoverHistory(lost, own)
	own.IssueGrant("bob", time.Hour)
}

func TestRefusedRepetitionStopsNoOther(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	lost.ApplyWrites("admin", lost.NewAddRole("deputy", "admin"))
	lost.ApplyWrites("deputy", lost.NewSuspension("admin"), lost.NewReinstatement("admin"), lost.NewSuspension("recovery"))
	lost.RepeatWrite("admin", replayBatchLength, func() *pb.Write { return lost.NewRevokeSubject("bob") })
	lost.ApplyWrites("admin", lost.NewRevokeSubject("alice"))
	acceptDataLoss(own)
	err := replayHistory(lost, own)
	requireErrorText(t, err, "last admin")
	requireErrorText(t, err, "would refuse the recovery certificate")
	own.AcceptGrantsAsRecovery()
	own.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
}

func TestReplayRepeatsChangesOfUsers(t *testing.T) {
	const inactiveUserFormat = `put_directory_entry {entry {kind: USER entry_id: "u" name: %q target: %[1]q revision: %d}}`
	for name, test := range map[string]struct {
		ownFormat, lostFormat migration.Format
		writes                []string
		expectedUsers         string
	}{
		"deletion in format 2":          {2, 2, []string{`delete_directory_entry {kind: USER entry_id: "u"}`}, ""},
		"deactivation in format 2":      {2, 2, []string{fmt.Sprintf(inactiveUserFormat, "dana", 1)}, "dana active=false"},
		"deletion after an upgrade":     {2, 3, []string{`deprovision {kind: USER entry_id: "u"}`}, ""},
		"deactivation after an upgrade": {2, 3, []string{statetest.Deactivation, statetest.Deactivation}, "dana active=false"},
		"rename":                        {3, 3, []string{fmt.Sprintf(statetest.PutUserFormat, "u", "erin", 1)}, "erin active=false"},
		"reuse": {3, 3, []string{
			statetest.Deactivation, fmt.Sprintf(inactiveUserFormat, "dana-left", 2), fmt.Sprintf(statetest.PutUserFormat, "v", "dana", 0),
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(t, test.ownFormat, provisionDana)
			lost.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(test.lostFormat)})
			for _, write := range test.writes {
				lost.RunWrite("scim", "%s", write)
			}
			recoverHistory(lost, own)
			testutil.RequireEqual(t, "users", describeUsers(own), test.expectedUsers)
		})
	}
}

func TestReplayDeletesAnEntryThatPassedToAnotherPerson(t *testing.T) {
	const userFormat = `put_directory_entry {entry {
		kind: USER entry_id: "u" name: "dana" target: "dana" active: true external_id: %q revision: %d}}`
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		provisionDana(f)
		f.RunWrite("scim", userFormat, "first", 1)
	})
	lost.RunWrite("scim", statetest.Deactivation)
	lost.RunWrite("scim", userFormat, "second", 3)
	recoverHistory(lost, own)
	testutil.RequireEqual(t, "users", describeUsers(own), "")
}

func TestReplayKeepsAUserWhoseExternalIDChangedWhileItWasActive(t *testing.T) {
	const userFormat = `put_directory_entry {entry {
		kind: USER entry_id: "u" name: "dana" target: "dana" active: %t external_id: %q revision: %d}}`
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		provisionDana(f)
		f.RunWrite("scim", userFormat, true, "first", 1)
	})
	for index, isActive := range []bool{true, false, true} {
		lost.RunWrite("scim", userFormat, isActive, "second", 2+index)
	}
	recoverHistory(lost, own)
	testutil.RequireEqual(t, "users", describeUsers(own), "dana active=false")
}

func TestReplayRemembersAFormerUserThatTheBackupLacks(t *testing.T) {
	for _, recreatesUsers := range []bool{false, true} {
		lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		provisionDana(lost)
		lost.RunWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
		lost.RunWrite("scim", statetest.PutUserFormat, "w", "erin", 0)
		recoverUsers(lost, own, recreatesUsers)
		testutil.RequireEqual(t, "the former user of erin", own.OpenTables().GetSubjectHistory("erin").FormerEntryId, "")
		own.RunWrite("admin", statetest.PutUserFormat, "new", "dana", 0)
		if recreatesUsers {
			own.RunWrite("admin", statetest.PutUserFormat, "w", "erin", 1)
		} else {
			own.RunWrite("admin", statetest.PutUserFormat, "new-erin", "erin", 0)
		}
		for subject, isReuse := range map[string]bool{"dana": true, "erin": false} {
			testutil.RequireEqual(t, subject+" is reused", own.Machine.GetSummary().Access.GetReuse(subject).Index != 0, isReuse)
		}
	}
}

func TestReplayDoesNotDeprovisionTheRecoverySubject(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		f.RunWrite("admin", statetest.PutUserFormat, "u", statetest.RecoveryCaller.Subject, 0)
	})
	lost.RunWrite("admin", statetest.Deactivation)
	acceptDataLoss(own)
	requireErrorText(t, replayHistory(lost, own), "would refuse the recovery certificate")
	own.AcceptGrantsAsRecovery()
}

func TestReplayComparesExternalIDsThatTheBackupLacks(t *testing.T) {
	const userFormat = `put_directory_entry {entry {
		kind: USER entry_id: "u" name: "dana" target: "dana" active: true external_id: %q revision: %d}}`
	lost, own := newForkedHistories(t, migration.LatestFormat, provisionDana)
	lost.RunWrite("scim", userFormat, "first", 1)
	lost.RunWrite("scim", statetest.Deactivation)
	lost.RunWrite("scim", userFormat, "second", 3)
	recoverHistory(lost, own)
	testutil.RequireEqual(t, "users", describeUsers(own), "")
}
