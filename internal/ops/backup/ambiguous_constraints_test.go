package backup

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// commitAmbiguousGrant commits a grant that precedes a revocation with an expired operation ID, and returns the index of its entry.
// With isRefused, the voter acts like one of version 0.5.0 that still stores the outcome of that ID.
func (v *testVoter) commitAmbiguousGrant(subject string, isRefused bool) uint64 {
	revocation := v.builder.NewRevokeSubject(subject)
	revocation.GetRevokeSubject().OperationId = v.builder.NewIDAt(v.builder.Now.Add(-model.RetryWindow - time.Second))
	entry := v.builder.NewBatchEntry(statetest.NewCaller("admin"), v.builder.NewGrant(subject, 24*time.Hour), revocation)
	index := v.disk.GetAppliedPosition().Index + 1
	if isRefused {
		v.disk.GetMachine().EnforceConstraints(idempotency.ListAmbiguousConstraints(index, entry, v.builder.Now))
	}
	testutil.RequireEqual(v, "the grant is refused", v.commitEntry(entry).Results[0].Writes[0].Error != nil, isRefused)
	return index
}

// archiveWithoutHash archives the entries so far as a replica does that has applied further ones.
func (v *testVoter) archiveWithoutHash() {
	lastIndex := v.disk.GetAppliedPosition().Index
	v.advanceTime(time.Second)
	v.archiver = v.newArchiver(func() uint64 { return lastIndex })
	v.updateArchives()
	v.archiver = v.newArchiver(func() uint64 { return v.disk.GetAppliedPosition().Index })
}

func (v *testVoter) verifyArchive(backupPath string) (VerifyReport, error) {
	return Verify(Input{BackupPath: backupPath, Archives: Archives{Directories: []string{v.settings.DataDirectory}}}, "")
}

func TestReplayGivesAmbiguousWritesTheOutcomesThatTheClusterHad(t *testing.T) {
	for _, refusals := range [][]bool{{false}, {true}, {true, false, true}} {
		t.Run(fmt.Sprint(refusals), func(t *testing.T) {
			v := newTestVoterOfFormat(t, 1, migration.Format5)
			backupPath := v.createOnlineBackup()
			for index, isRefused := range refusals {
				v.commitAmbiguousGrant(fmt.Sprint("user", index), isRefused)
			}
			v.advanceTime(2 * maxBatchDuration)
			v.archiveWithoutHash()
			v.updateArchives()
			report := v.restoreAndResume(v.newRestoreOptions("restored", backupPath, v.loseDisk()))
			testutil.RequireEqual(t, "unverified entry count", len(report.Log.UnverifiedIndexes), 0)
			for index, isRefused := range refusals {
				v.expectCheck(fmt.Sprint("user", index), map[bool]pb.Reason{false: pb.Reason_ALLOWED, true: pb.Reason_NO_GRANT}[isRefused])
			}
		})
	}
}

func TestReplayNamesAmbiguousEntriesThatNoOutcomeHashFollows(t *testing.T) {
	v := newTestVoterOfFormat(t, 1, migration.Format5)
	backupPath := v.createOnlineBackup()
	index := v.commitAmbiguousGrant("alice", true)
	v.archiveWithoutHash()
	report, err := v.verifyArchive(backupPath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "unverified entries", fmt.Sprint(report.Log.UnverifiedIndexes), fmt.Sprint([]uint64{index}))
}

func TestReplayNamesAmbiguousEntriesIfNoCombinationHasTheOutcomeHash(t *testing.T) {
	v := newTestVoterOfFormat(t, 1, migration.Format5)
	backupPath := v.createOnlineBackup()
	index := v.commitAmbiguousGrant("alice", false)
	// The voter refuses a write whose constraint is not ambiguous, which no replay does.
	revocation := v.builder.NewRevokeSubject("bob")
	v.disk.GetMachine().EnforceConstraints([]idempotency.AmbiguousConstraint{
		{Index: index + 1, LaterOperationID: revocation.GetRevokeSubject().OperationId},
	})
	v.commitEntry(v.builder.NewBatchEntry(statetest.NewCaller("admin"), v.builder.NewGrant("bob", time.Hour), revocation))
	v.updateArchives()
	_, err := v.verifyArchive(backupPath)
	requireErrorText(t, err, fmt.Sprintf("the entries [%d] have writes", index))
}
