package accesscontrol_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// A subject's cutoff keeps the issue time that wrong clocks gave it, so it refuses the tokens that follow the lowering of the floor.
func TestKnownIssueCutoffOfAWrongTimeRefusesNewTokens(t *testing.T) {
	f := statetest.NewFixture(t)
	f.AdvanceTime(time.Second)
	lastCorrectTime := f.Now
	f.AdvanceTime(24 * time.Hour)
	f.RunWrite("admin", `revoke_token {token_id: %q subject: "alice" issued_at {seconds: %d}}`,
		newTokenCaller(f, "alice", 0).TokenId, f.Now.ToProto().Seconds)
	f.Now = lastCorrectTime.Add(time.Minute)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	token := newTokenCaller(f, "alice", 1)
	token.IssuedUnixNanos = int64(f.Now)
	testutil.ExpectFailure(t, "is revoked", func() error {
		if refusal := f.Machine.GetSummary().Access.AuthenticateByFloor(token, f.Now); refusal != nil {
			return refusal
		}
		return nil
	})
}
