package login

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestValidTokenDoesNotWaitForASilentProvider(t *testing.T) {
	t.Parallel()
	_, store := signIn(t)
	var requestCount atomic.Int32
	release := make(chan struct{})
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		<-release
	}))
	defer silent.Close()
	before := makeRefreshDue(t, store, time.Hour)
	before.Issuer = silent.URL
	testutil.RequireNoError(t, store.saveRecord(before))

	token, err := store.NewTokenSource()(t.Context())
	after, _ := store.loadRecord()
	if err != nil || token != before.IDToken || !after.RefreshAt.IsZero() {
		t.Errorf("got the error %v and the next refresh at %v, expected the stored token before the refresh ends", err, after.RefreshAt)
	}
	close(release)
	testutil.WaitUntil(t, time.Minute, "the refresh has begun", func() bool { return requestCount.Load() > 0 })
	testutil.RequireNoError(t, store.withLock(func() error { return nil }))
}

func TestWaitForASilentProviderEndsWithTheContext(t *testing.T) {
	t.Parallel()
	_, store := signIn(t)
	ctx, cancel := context.WithCancel(t.Context())
	release := make(chan struct{})
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		cancel()
		<-release
	}))
	defer silent.Close()
	expired := makeRefreshDue(t, store, -time.Hour)
	expired.Issuer = silent.URL
	testutil.RequireNoError(t, store.saveRecord(expired))

	if _, err := store.NewTokenSource()(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got the error %v, expected the context's", err)
	}
	close(release)
	testutil.RequireNoError(t, store.withLock(func() error { return nil }))
}

func TestSlowRefreshIsSavedBeforeTheProcessExits(t *testing.T) {
	t.Parallel()
	provider, store := signIn(t)
	before := makeRefreshDue(t, store, time.Hour)
	provider.TokenDelay.Store(int64(maxRefreshWait + time.Second))
	_, err := store.NewTokenSource()(t.Context())
	testutil.RequireNoError(t, err)
	WaitForRefreshes()
	after, err := store.loadRecord()
	testutil.RequireNoError(t, err)
	if after.RefreshToken == before.RefreshToken {
		t.Error("the file has the refresh token that the provider has rotated")
	}
}
