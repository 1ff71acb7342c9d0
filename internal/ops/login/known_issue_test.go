package login

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/oidc"
)

func TestKnownIssueCopiedTokenOutlivesTheSignOut(t *testing.T) {
	provider, store := signIn(t)
	copied, err := store.NewTokenSource()(t.Context())
	testutil.RequireNoError(t, err)
	settings := provider.NewSettings()
	settings.SetDefaults()
	verifier, err := oidc.NewVerifier(settings, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	go verifier.Run(t.Context())
	testutil.WaitUntil(t, time.Minute, "the token is accepted", func() bool {
		_, failure := verifier.VerifyToken(t.Context(), copied)
		return failure == nil
	})
	warning, err := store.SignOut(t.Context())
	testutil.RequireNoError(t, errors.Join(warning, err))
	testutil.ExpectFailure(t, "is accepted after the sign-out", func() error {
		if _, failure := verifier.VerifyToken(t.Context(), copied); failure == nil {
			return errors.New("the ID token is accepted after the sign-out, of which the cluster is not told")
		}
		return nil
	})
}
