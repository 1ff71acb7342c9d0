package accesscontrol_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
	"polaris.example/grantd/internal/wire"
)

func newTokenCaller(f *statetest.Fixture, subject string, number int) *wire.Caller {
	expiresAt := f.Now.Add(time.Hour)
	return &wire.Caller{
		Subject: subject, NotAfterUnixNanos: int64(expiresAt), TokenId: model.NewTokenID(expiresAt, fmt.Append(nil, subject, number)),
	}
}

func newTokenRevocation(f *statetest.Fixture, caller *wire.Caller) *pb.Write {
	return f.ParseWrite(`revoke_token {token_id: %q}`, caller.TokenId)
}

func TestCallerRevokesOnlyTheTokenThatItPresents(t *testing.T) {
	f := statetest.NewFixture(t)
	laptop, desktop := newTokenCaller(f, "alice", 0), newTokenCaller(f, "alice", 1)
	f.ExpectWriteBy(laptop, f.ParseWrite(`revoke_token {}`), apierror.InvalidArgument, "token_id")
	f.ExpectWriteBy(laptop, newTokenRevocation(f, desktop), apierror.PermissionDenied)
	earlierPolicy := f.Machine.GetSummary().Access
	f.ExpectWriteBy(laptop, newTokenRevocation(f, laptop), statetest.Succeeded)
	testutil.RequireEqual(t, "the validity under the earlier policy", earlierPolicy.IsCredentialValid(laptop, f.Now), true)
	for range 2 {
		f.ExpectWriteBy(laptop, f.NewRevokeSubject("alice"), apierror.Unauthenticated, "is revoked")
		f.ExpectWriteBy(desktop, f.NewRevokeSubject("alice"), statetest.Succeeded)
		testutil.RequireEqual(t, "the validity", f.Machine.GetSummary().Access.IsCredentialValid(laptop, f.Now), false)
		f.ReopenMachine(state.Options{})
	}
	earlierSummary := statetest.NewFormat1Fixture(t).Machine.GetSummary()
	statetest.RequireReason(t, state.CheckFormat(earlierSummary, newTokenRevocation(f, laptop)), apierror.FailedPrecondition, "format 4")
}

func TestRevokedTokensOfFormat5AreBoundedAndDeletedAfterTheirExpiry(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	revokeNewToken := func(subject string, number int, reason string) {
		caller := newTokenCaller(f, subject, number)
		f.ExpectWriteBy(caller, newTokenRevocation(f, caller), reason)
	}
	for range 2 {
		for number := range accesscontrol.MaxRevokedTokenCount {
			revokeNewToken("alice", number, statetest.Succeeded)
		}
		revokeNewToken("alice", -1, apierror.LimitExceeded)
		revokeNewToken("bob", 0, statetest.Succeeded)
		f.ReopenMachine(state.Options{})
		storedCount := f.Machine.GetSummary().Access.Tokens.CountRevokedTokens("alice", model.MinTime)
		testutil.RequireEqual(t, "the stored tokens", storedCount, accesscontrol.MaxRevokedTokenCount)
		f.Now = f.Now.Add(2 * time.Hour)
	}
}

func TestSignOutBeyondTheLimitRevokesTheSubjectsEarlierTokens(t *testing.T) {
	f := statetest.NewFixture(t)
	issueToken := func(subject string) *wire.Caller {
		f.Now = f.Now.Add(time.Second)
		caller := newTokenCaller(f, subject, 0)
		caller.IssuedUnixNanos = int64(f.Now)
		return caller
	}
	earlier, ofOtherSubject := issueToken("alice"), issueToken("bob")
	revoked := []*wire.Caller{earlier}
	for range accesscontrol.MaxRevokedTokenCount + 3 {
		caller := issueToken("alice")
		f.ExpectWriteBy(caller, newTokenRevocation(f, caller), statetest.Succeeded)
		revoked = append(revoked, caller)
	}
	later, shortLived := issueToken("alice"), issueToken("alice")
	shortLived.NotAfterUnixNanos = int64(f.Now.Add(time.Minute))
	for range 2 {
		policy := f.Machine.GetSummary().Access
		for _, caller := range revoked {
			statetest.RequireReason(t, policy.AuthenticateByFloor(caller, f.Now), apierror.Unauthenticated, "is revoked")
			testutil.RequireEqual(t, "the validity", policy.IsCredentialValid(caller, f.Now), false)
		}
		for _, caller := range []*wire.Caller{ofOtherSubject, later, shortLived, statetest.NewCaller("alice")} {
			statetest.RequireReason(t, policy.AuthenticateByFloor(caller, f.Now), statetest.Succeeded)
		}
		storedCount := policy.Tokens.CountRevokedTokens("alice", model.MinTime)
		testutil.RequireEqual(t, "the stored tokens", storedCount, accesscontrol.MaxRevokedTokenCount)
		f.ReopenMachine(state.Options{})
	}
}

func TestOnlyAnAdminRevokesTheTokensOfASubject(t *testing.T) {
	f := statetest.NewFixture(t)
	const format = `revoke_token {token_id: %q subject: %q issued_at {seconds: 1}}`
	alice, bob := newTokenCaller(f, "alice", 0), newTokenCaller(f, "bob", 0)
	f.ExpectWriteBy(bob, f.ParseWrite(format, bob.TokenId, "alice"), apierror.PermissionDenied)
	f.ExpectWrite("admin", f.ParseWrite(format, bob.TokenId, ""), apierror.InvalidArgument, "subject")
	f.ExpectWrite("admin", f.ParseWrite(`revoke_token {token_id: %q subject: "alice"}`, bob.TokenId), apierror.InvalidArgument, "issued_at")
	f.ExpectWrite("admin", f.ParseWrite(format, alice.TokenId, "alice"), statetest.Succeeded)
	policy := f.Machine.GetSummary().Access
	statetest.RequireReason(t, policy.AuthenticateByFloor(newTokenCaller(f, "alice", 1), f.Now), apierror.Unauthenticated, "is revoked")
	statetest.RequireReason(t, policy.AuthenticateByFloor(bob, f.Now), statetest.Succeeded)
	earlierSummary := statetest.NewFixtureOfFormat(t, migration.Format5).Machine.GetSummary()
	refusal := state.CheckFormat(earlierSummary, f.ParseWrite(format, alice.TokenId, "alice"))
	statetest.RequireReason(t, refusal, apierror.FailedPrecondition, "format 6")
}

func TestSubjectAtTheLimitRevokesSinglyAgainAfterTheExpiries(t *testing.T) {
	f := statetest.NewFixture(t)
	for range 2 {
		unrelated := newTokenCaller(f, "alice", -1)
		for number := range accesscontrol.MaxRevokedTokenCount + 1 {
			testutil.RequireEqual(t, "the validity within the limit", f.Machine.GetSummary().Access.IsCredentialValid(unrelated, f.Now), true)
			caller := newTokenCaller(f, "alice", number)
			f.ExpectWriteBy(caller, newTokenRevocation(f, caller), statetest.Succeeded)
		}
		testutil.RequireEqual(t, "the validity beyond the limit", f.Machine.GetSummary().Access.IsCredentialValid(unrelated, f.Now), false)
		f.Now = f.Now.Add(2 * time.Hour)
	}
}

func revokeTokensOfOthers(f *statetest.Fixture, count int) {
	var writes []*pb.Write
	for number := range count {
		writes = append(writes, newTokenRevocation(f, newTokenCaller(f, "bob", number)))
	}
	f.ApplyEntry(f.NewEntry(statetest.NewCaller("admin"), writes...))
}

func TestSignOutCutoffRefusesAnEarlierTokenWithALaterExpiry(t *testing.T) {
	f := statetest.NewFixture(t)
	issueToken := func(lifetime time.Duration) *wire.Caller {
		f.Now = f.Now.Add(time.Second)
		expiresAt := f.Now.Add(lifetime)
		return &wire.Caller{
			Subject: "alice", IssuedUnixNanos: int64(f.Now), NotAfterUnixNanos: int64(expiresAt), TokenId: model.NewTokenID(expiresAt, nil),
		}
	}
	shortLived, longLived := issueToken(time.Hour), issueToken(24*time.Hour)
	for range accesscontrol.MaxRevokedTokenCount + 1 {
		caller := issueToken(time.Hour)
		f.ExpectWriteBy(caller, newTokenRevocation(f, caller), statetest.Succeeded)
	}
	later, withoutIssueTime := issueToken(24*time.Hour), issueToken(24*time.Hour)
	withoutIssueTime.IssuedUnixNanos = 0
	for range 2 {
		policy := f.Machine.GetSummary().Access
		testutil.RequireEqual(t, "the validity with an earlier expiry", policy.IsCredentialValid(shortLived, f.Now), false)
		testutil.RequireEqual(t, "the validity with a later expiry", policy.IsCredentialValid(longLived, f.Now), false)
		testutil.RequireEqual(t, "the validity with a later issue time", policy.IsCredentialValid(later, f.Now), true)
		testutil.RequireEqual(t, "the validity without an issue time", policy.IsCredentialValid(withoutIssueTime, f.Now), true)
		// The cutoff must outlast the revocations of the signed-out tokens.
		f.Now = f.Now.Add(2 * time.Hour)
		revokeTokensOfOthers(f, accesscontrol.MaxRevokedTokenCount)
		f.ReopenMachine(state.Options{})
	}
}

func TestExpiredRevocationsLeaveThePolicy(t *testing.T) {
	f := statetest.NewFixture(t)
	revokeTokensOfOthers(f, 8)
	f.Now = f.Now.Add(2 * time.Hour)
	revokeTokensOfOthers(f, 3)
	f.ReopenMachine(state.Options{})
	testutil.RequireEqual(t, "the tokens in the policy", f.Machine.GetSummary().Access.Tokens.CountRevokedTokens("admin", model.MinTime), 3)
}

func TestLoweredFloorKeepsTheCutoffOfASubject(t *testing.T) {
	f := statetest.NewFixture(t)
	f.AdvanceTime(time.Second)
	lastCorrectTime := f.Now
	f.Now = f.Now.Add(2 * time.Hour)
	token := newTokenCaller(f, "alice", 0)
	token.IssuedUnixNanos = int64(f.Now)
	f.RunWrite("admin", `revoke_token {token_id: %q subject: "alice" issued_at {seconds: %d}}`, token.TokenId, f.Now.ToProto().Seconds+1)
	f.Now = f.Now.Add(2 * time.Hour)
	revokeTokensOfOthers(f, 1)
	f.Now = lastCorrectTime.Add(time.Minute)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	refusal := f.Machine.GetSummary().Access.AuthenticateByFloor(token, model.Time(token.IssuedUnixNanos))
	statetest.RequireReason(t, refusal, apierror.Unauthenticated, "is revoked")
}

// The provider's clock is wrong too, and the first sign-out leaves the audit log before the floor is lowered.
func TestSignOutUnderAWrongTimeOutlastsItsAuditRecord(t *testing.T) {
	expectedReasons := map[migration.Format]string{migration.Format5: statetest.Succeeded, migration.Format6: apierror.Unauthenticated}
	for format, expected := range expectedReasons {
		f := statetest.NewFixtureOfFormat(t, format)
		f.AdvanceTime(time.Second)
		lastCorrectTime := f.Now
		var tokens []*wire.Caller
		for range 2 {
			f.SkipDays(400)
			caller := newTokenCaller(f, "alice", 0)
			caller.IssuedUnixNanos = int64(f.Now)
			f.ExpectWriteBy(caller, newTokenRevocation(f, caller), statetest.Succeeded)
			tokens = append(tokens, caller)
			f.Now = f.Now.Add(time.Second)
			revokeTokensOfOthers(f, 4200)
		}
		f.Now = lastCorrectTime.Add(time.Hour)
		f.RestoreState(lastCorrectTime)
		f.AcceptGrantsAsRecovery()
		statetest.RequireReason(t, f.Machine.GetSummary().Access.AuthenticateByFloor(tokens[0], model.Time(tokens[0].IssuedUnixNanos)), expected)
	}
}
