package oidc

import (
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
)

// restartVerifier replaces the Verifier with one that has the key cache in directory, and does not run yet.
func (f *fixture) restartVerifier(directory string) {
	verifier, err := NewVerifier(f.verifier.settings, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(f.t, err)
	verifier.UseKeyCache(directory)
	f.verifier = verifier
}

func TestKeyThatIsReplacedUnderTheSameIDIsFetched(t *testing.T) {
	t.Parallel()
	oldKey, replacement := newKey(), newKey()
	replacement.KeyID = oldKey.KeyID
	f := newFixture(t, oldKey, "")
	f.expectReason(f.signToken(oldKey, nil), "", "")
	f.publishedKey.Store(replacement)
	f.expectReason(f.signToken(replacement, nil), "", "")
}

func TestKeysSurviveARestartUntilTheirMaximumAge(t *testing.T) {
	t.Parallel()
	key, directory := newKey(), t.TempDir()
	f := newFixture(t, key, "")
	token := f.signToken(key, nil)
	f.restartVerifier(directory)
	f.verifier.refreshKeys(t.Context())
	saved := testutil.ReadFile(t, f.verifier.cachePath)

	f.publishedKey.Store(nil)
	f.restartVerifier(directory)
	f.verifier.refreshKeys(t.Context())
	f.expectReason(token, "", "")

	f.verifier.latest.Load().fetchedAt = time.Now().Add(-config.DefaultMaxKeyAge)
	f.verifier.refreshKeys(t.Context())
	f.expectReason(token, apierror.IdentityProviderUnavailable, "")
	testutil.RequireNoError(t, f.verifier.saveKeys(f.verifier.latest.Load()))
	f.restartVerifier(directory)
	f.expectReason(token, apierror.IdentityProviderUnavailable, "")

	fromAnotherBoot := strings.Replace(saved, `"boot_id":"`, `"boot_id":"0`, 1)
	testutil.RequireNoError(t, os.WriteFile(f.verifier.cachePath, []byte(fromAnotherBoot), 0o600))
	f.restartVerifier(directory)
	f.expectReason(token, apierror.IdentityProviderUnavailable, "")
}

func TestRefreshThatBeganBeforeATokenDoesNotRefuseIt(t *testing.T) {
	f, rotatedKey := newFixture(t, newKey(), ""), newKey()
	f.restartVerifier(t.TempDir())
	v := f.verifier
	v.cachePath = ""
	v.refreshKeys(t.Context())
	f.publishedKey.Store(rotatedKey)
	go func() {
		<-v.refreshRequests
		outdated := *v.latest.Load()
		outdated.replaced = make(chan struct{})
		close(v.latest.Swap(&outdated).replaced)
		waitForSignal(t.Context(), v.refreshRequests, time.Minute)
		v.refreshKeys(t.Context())
	}()
	f.expectReason(f.signToken(rotatedKey, nil), "", "")
}
