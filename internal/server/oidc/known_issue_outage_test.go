package oidc

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
)

// The provider has not withdrawn the key of the token, which the verifier cannot know during the outage.
func TestKnownIssueValidTokenIsRefusedDuringALongOutageOfTheProvider(t *testing.T) {
	t.Parallel()
	key := newKey()
	f := newFixture(t, key, "")
	token := f.signToken(key, nil)
	f.restartVerifier(t.TempDir())
	f.verifier.refreshKeys(t.Context())
	f.expectReason(token, "", "")
	f.publishedKey.Store(nil)
	f.verifier.latest.Load().fetchedAt = time.Now().Add(-config.DefaultMaxKeyAge)
	f.verifier.refreshKeys(t.Context())
	testutil.ExpectFailure(t, apierror.IdentityProviderUnavailable, func() error {
		if _, failure := f.verifier.VerifyToken(t.Context(), token); failure != nil {
			return errors.New(failure.Reason)
		}
		return nil
	})
}
