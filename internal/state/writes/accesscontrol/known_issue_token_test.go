package accesscontrol_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
	"polaris.example/grantd/internal/wire"
)

func TestKnownIssueSignOutCutoffMissesAnEarlierTokenWithALaterExpiry(t *testing.T) {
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
	policy := f.Machine.GetSummary().Access
	testutil.RequireEqual(t, "the validity of the token with an earlier expiry", policy.IsCredentialValid(shortLived, f.Now), false)
	testutil.ExpectFailure(t, "is valid after the cutoff", func() error {
		if policy.IsCredentialValid(longLived, f.Now) {
			return errors.New("the earlier token with a later expiry is valid after the cutoff")
		}
		return nil
	})
}
