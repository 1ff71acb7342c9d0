package login

import (
	"context"
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// A sign-out does not revoke an unexpired ID token that a refresh has replaced.
func TestKnownIssueSignOutMissesTheIDTokenThatARefreshReplaced(t *testing.T) {
	provider, store := signIn(t)
	replaced := makeRefreshDue(t, store, time.Minute)
	provider.TokenLifetime.Store(int64(2 * time.Hour))
	refreshed, err := store.loadCurrentRecord(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the ID token is replaced", refreshed.IDToken != replaced.IDToken, true)
	isRevoked := map[string]bool{}
	warning, err := store.SignOut(t.Context(), func(_ context.Context, idToken string) error {
		isRevoked[idToken] = true
		return nil
	})
	testutil.RequireNoError(t, errors.Join(warning, err))
	testutil.ExpectFailure(t, "is not revoked", func() error {
		if !isRevoked[replaced.IDToken] {
			return errors.New("the replaced ID token is not revoked")
		}
		return nil
	})
}
