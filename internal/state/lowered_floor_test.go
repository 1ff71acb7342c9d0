package state_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// The clocks run a day ahead for three hours. The outcomes of the first two are reclaimed, and so are their audit records.
func TestLowerFloorRerunsNoOperationWithoutAnAuditRecord(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewAuditRetention(time.Hour, 0), statetest.Succeeded)
	lastCorrectTime := f.Now
	f.AdvanceTime(24 * time.Hour)
	wrongTime, oldGrant := f.Now, f.NewGrant("revoked", 72*time.Hour)
	f.ExpectWrite("admin", f.NewRevoke(f.ExpectWrite("admin", oldGrant, statetest.Succeeded).Grant), statetest.Succeeded)
	for range 18 {
		f.AdvanceTime(10 * time.Minute)
		f.IssueGrant("other", time.Minute)
	}
	f.Now = lastCorrectTime.Add(3 * time.Hour)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	f.IssueGrant("before", time.Hour)

	f.AdvanceTime(wrongTime.Sub(f.Now))
	f.ReopenMachine(state.Options{})
	f.ExpectWrite("admin", oldGrant, apierror.RetryWindowClosed, "time was corrected")
	f.ExpectCheck("revoked", "docs/a", pb.Reason_NO_GRANT) // The revoked grant has been purged.

	// A new operation follows the refusal's metadata, as the SDK does, and can be retried.
	newGrant := f.NewGrant("during", time.Hour)
	refusal := f.ExpectWrite("admin", newGrant, apierror.RetryWindowClosed).Error
	minTime, err := time.Parse(time.RFC3339Nano, refusal.Metadata[apierror.MetadataMinOperationTime])
	testutil.RequireNoError(t, err)
	newGrant.GetGrant().OperationId = f.NewIDAt(model.NewTime(minTime))
	issued := f.ExpectWrite("admin", newGrant, statetest.Succeeded).Grant
	testutil.RequireEqual(t, "grant of a retry", f.ExpectWrite("admin", newGrant, statetest.Succeeded).Grant.GrantId, issued.GrantId)
	f.ExpectWrite("admin", f.NewRevoke(issued), statetest.Succeeded)

	// That ID is far ahead of true time, and a data loss closes it nevertheless.
	f.RestoreState(0)
	retried := f.ApplyEntry(f.NewEntry(statetest.RecoveryCaller, newGrant)).Results[0].Writes[0]
	statetest.RequireReason(t, apierror.FromProto(retried.Error), apierror.RetryWindowClosed, "time was corrected")

	f.AdvanceTime(model.NewTime(minTime).Add(10 * time.Minute).Sub(f.Now))
	f.AcceptGrantsAsRecovery()
	f.IssueGrant("after", time.Hour)
}

func TestLowerFloorLetsNoRepeatedImportReviveAGrant(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewRevoke(f.ExpectWrite("admin", f.NewImport("alice", 48*time.Hour), statetest.Succeeded).Grant),
		statetest.Succeeded)
	lastCorrectTime := f.Now
	f.SkipDays(3)
	f.Now = lastCorrectTime.Add(time.Minute)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	f.ReopenMachine(state.Options{})

	f.ExpectWrite("admin", f.NewImport("alice", 48*time.Hour), apierror.SubjectRevoked, "floor was lowered")
	f.ExpectCheck("alice", "docs/a", pb.Reason_NO_GRANT)
	f.ExpectWrite("admin", f.NewImport("bob", statetest.ImportLifetime), statetest.Succeeded)
	includeRevoked := func(request *pb.GrantRequest) { request.ImportOptions.IncludeRevokedSubjects = true }
	f.ExpectWrite("admin", f.NewImport("carol", 48*time.Hour, includeRevoked), statetest.Succeeded)
}

// Under the wrong time the tokens count as expired, so later sign-outs delete their revocations.
func TestLowerFloorRevivesNoSignedOutToken(t *testing.T) {
	for _, format := range []migration.Format{migration.Format4, migration.LatestFormat} {
		f := statetest.NewFixtureOfFormat(t, format)
		f.ExpectWrite("admin", f.NewAuditRetention(3*time.Hour, 0), statetest.Succeeded)
		newToken := func(lifetime time.Duration) *wire.Caller {
			end := f.Now.Add(lifetime)
			id := model.NewTokenID(end, []byte(f.NewID()))
			return &wire.Caller{Subject: "alice", TokenId: id, IssuedUnixNanos: int64(f.Now), NotAfterUnixNanos: int64(end)}
		}
		signOut := func(token *wire.Caller) *wire.Caller {
			f.ExpectWriteBy(token, f.ParseWrite(`revoke_token {token_id: %q}`, token.TokenId), statetest.Succeeded)
			return token
		}
		// The audit log drops the first sign-out. The provider of the second token has the wrong time too.
		signedOut, lastCorrectTime := []*wire.Caller{signOut(newToken(12 * time.Hour))}, f.Now
		f.AdvanceTime(24 * time.Hour)
		signedOut = append(signedOut, signOut(newToken(time.Hour)))
		f.AdvanceTime(2 * time.Hour)
		signOut(newToken(time.Hour))
		f.Now = lastCorrectTime.Add(2 * time.Hour)

		// The second restore lowers a floor that is only slightly ahead.
		for range 2 {
			f.RestoreState(lastCorrectTime)
			f.AcceptGrantsAsRecovery()
			signOut(newToken(time.Hour))
			policy := f.Machine.GetSummary().Access
			for _, token := range signedOut {
				statetest.RequireReason(t, policy.AuthenticateByFloor(token, f.Now), apierror.Unauthenticated, "sign in again")
				testutil.RequireEqual(t, "the token is valid", policy.IsCredentialValid(token, f.Now), false)
			}
		}
	}
}
