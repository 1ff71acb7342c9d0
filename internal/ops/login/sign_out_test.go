package login

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestSignOutRevokesTheIDTokenThatARefreshReplaced(t *testing.T) {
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
	testutil.RequireEqual(t, "the replaced ID token is revoked", isRevoked[replaced.IDToken], true)
	testutil.RequireEqual(t, "the present ID token is revoked", isRevoked[refreshed.IDToken], true)
}

func TestSignInKeepsEveryEarlierTokenThatMayBeValid(t *testing.T) {
	const signInCount = 40
	stored := &record{}
	for range signInCount {
		next := &record{IDToken: "expired", RefreshToken: "valid"}
		next.addReplaced(stored)
		next.addReplaced(&record{IDToken: "expired"})
		stored = next
	}
	testutil.RequireEqual(t, "the count of replaced sign-ins", len(stored.Replaced), signInCount-1)
}

// The lifetime has passed on this host, but the token's exp has not, as with a provider whose clock is ahead.
func TestSignOutRevokesATokenUntilItsClaimedExpiry(t *testing.T) {
	provider, store := signIn(t)
	replaced := makeRefreshDue(t, store, -2*maxRefreshMargin)
	provider.TokenLifetime.Store(int64(2 * time.Hour))
	_, err := store.loadCurrentRecord(t.Context())
	testutil.RequireNoError(t, err)
	present := makeRefreshDue(t, store, -2*maxRefreshMargin)
	var revokedTokens []string
	warning, err := store.SignOut(t.Context(), func(_ context.Context, idToken string) error {
		revokedTokens = append(revokedTokens, idToken)
		return nil
	})
	testutil.RequireNoError(t, errors.Join(warning, err))
	testutil.RequireEqual(t, "both ID tokens are revoked", slices.Equal(revokedTokens, []string{present.IDToken, replaced.IDToken}), true)
}
