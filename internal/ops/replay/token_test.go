package replay

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
	"polaris.example/grantd/internal/wire"
)

func TestReplayRepeatsTheCutoffOfASignOutBeyondTheLimit(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	issueToken := func(subject string) *wire.Caller {
		lost.Now = lost.Now.Add(time.Second)
		expiresAt := lost.Now.Add(time.Hour)
		return &wire.Caller{
			Subject: subject, IssuedUnixNanos: int64(lost.Now), NotAfterUnixNanos: int64(expiresAt),
			TokenId: model.NewTokenID(expiresAt, fmt.Append(nil, subject)),
		}
	}
	earlier, ofOtherSubject := issueToken("alice"), issueToken("bob")
	for range accesscontrol.MaxRevokedTokenCount + 2 {
		caller := issueToken("alice")
		lost.ExpectWriteBy(caller, lost.ParseWrite(`revoke_token {token_id: %q}`, caller.TokenId), statetest.Succeeded)
	}
	later := issueToken("alice")
	recoverHistory(lost, own)
	policy := own.Machine.GetSummary().Access
	statetest.RequireReason(t, policy.AuthenticateByFloor(earlier, lost.Now), apierror.Unauthenticated, "is revoked")
	for _, caller := range []*wire.Caller{ofOtherSubject, later} {
		statetest.RequireReason(t, policy.AuthenticateByFloor(caller, lost.Now), statetest.Succeeded)
	}
}
