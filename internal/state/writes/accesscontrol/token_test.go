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

func TestRevokedTokensAreBoundedAndDeletedAfterTheirExpiry(t *testing.T) {
	f := statetest.NewFixture(t)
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
