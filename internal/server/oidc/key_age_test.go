package oidc

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// restartVerifier replaces the Verifier with one that has the key cache in directory, and does not run yet.
func (f *fixture) restartVerifier(directory string) {
	verifier, err := NewVerifier(f.verifier.settings, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(f.t, err)
	verifier.UseKeyCache(directory, func() model.TimeBounds { return model.TimeBounds{} })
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

func TestKeysSurviveARebootOnceTheClusterBoundsTheirAge(t *testing.T) {
	t.Parallel()
	key, directory, savedAt := newKey(), t.TempDir(), model.NewTime(time.Now())
	f := newFixture(t, key, "")
	token := f.signToken(key, nil)
	bounds := model.TimeBounds{Interval: model.Interval{Earliest: savedAt, Latest: savedAt}, IsConfirmed: true}
	getBounds := func() model.TimeBounds { return bounds }
	startVerifier := func(getBounds func() model.TimeBounds) {
		f.restartVerifier(t.TempDir())
		f.verifier.UseKeyCache(directory, getBounds)
	}
	expectReason := func(expected string) {
		t.Helper()
		f.verifier.refreshKeys(t.Context())
		// A refused call must not wait for a refresh, because none runs.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, failure := f.verifier.VerifyToken(ctx, token)
		testutil.RequireEqual(t, "the reason", cmp.Or(failure, &apierror.Error{}).Reason, expected)
	}
	startVerifier(getBounds)
	expectReason("")
	fromAnotherBoot := strings.Replace(testutil.ReadFile(t, f.verifier.cachePath), `"boot_id":"`, `"boot_id":"0`, 1)
	testutil.RequireNoError(t, os.WriteFile(f.verifier.cachePath, []byte(fromAnotherBoot), 0o600))
	f.publishedKey.Store(nil)

	startVerifier(nil)
	checkProcess := f.verifier
	expectReason(apierror.IdentityProviderUnavailable)
	bounds.IsConfirmed = false
	startVerifier(getBounds)
	expectReason(apierror.IdentityProviderUnavailable)
	bounds.IsConfirmed = true
	for _, elapsed := range []time.Duration{config.DefaultMaxKeyAge, -time.Hour} {
		bounds.Latest = savedAt.Add(elapsed)
		expectReason(apierror.IdentityProviderUnavailable)
	}
	bounds.Latest = savedAt.Add(time.Minute)
	expectReason("")
	f.verifier = checkProcess
	expectReason("")
	if age := time.Since(checkProcess.latest.Load().fetchedAt); age < time.Minute {
		t.Errorf("the age of the keys is %s, expected at least 1m", age)
	}
}
