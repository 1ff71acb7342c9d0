package client_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/oauth2"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

// shortIDTokenSource issues access tokens of an hour with ID tokens of a minute.
type shortIDTokenSource struct {
	latestIDToken string
	delay         time.Duration
}

func (s *shortIDTokenSource) Token() (*oauth2.Token, error) {
	time.Sleep(s.delay)
	s.latestIDToken = "e30." + base64.RawURLEncoding.EncodeToString(
		fmt.Appendf(nil, `{"exp": %d}`, time.Now().Add(time.Minute).Unix()),
	) + ".c2ln"
	token := &oauth2.Token{AccessToken: "access", Expiry: time.Now().Add(time.Hour)}
	return token.WithExtra(map[string]any{"id_token": s.latestIDToken}), nil
}

func TestTokenSourceIsCalledWhenTheIDTokenExpires(t *testing.T) {
	for _, isCaching := range []bool{false, true} {
		testutil.RunInBubble(t, func(t *testing.T) {
			var source oauth2.TokenSource = &shortIDTokenSource{}
			if isCaching {
				source = oauth2.ReuseTokenSource(nil, source)
			}
			getToken := client.UseTokenSource(source)
			first, err := getToken(t.Context())
			testutil.RequireNoError(t, err)
			time.Sleep(time.Minute)
			if second, err := getToken(t.Context()); err != nil || second == first {
				t.Errorf("with isCaching = %t, got %q and %v, expected a new token", isCaching, second, err)
			}
		})
	}
}

func TestSilentTokenSourceBlocksNoCallBeyondItsDeadline(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		source := &shortIDTokenSource{}
		getToken := client.UseTokenSource(source)
		first, err := getToken(t.Context())
		testutil.RequireNoError(t, err)
		source.delay = 24 * time.Hour
		defer time.Sleep(source.delay)
		time.Sleep(55 * time.Second)
		cached, _ := getToken(t.Context())
		testutil.RequireEqual(t, "the token during its refresh", cached, first)
		time.Sleep(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = getToken(ctx)
		testutil.RequireEqual(t, "the error after its expiry", err, context.DeadlineExceeded)
	})
}

// countingTokenSource counts the refreshes, which each take 100 ms.
type countingTokenSource struct {
	refreshCount        atomic.Int32
	accessTokenLifetime time.Duration
}

func (s *countingTokenSource) Token() (*oauth2.Token, error) {
	s.refreshCount.Add(1)
	token, err := (&shortIDTokenSource{delay: 100 * time.Millisecond}).Token()
	token.Expiry = time.Now().Add(s.accessTokenLifetime)
	return token, err
}

func TestClientsThatShareATokenSourceRefreshItOnce(t *testing.T) {
	// If both tokens end together, the source refreshes by itself in time.
	for accessTokenLifetime, expectedCount := range map[time.Duration]int32{time.Hour: 2, time.Minute + 2*time.Second: 1} {
		testutil.RunInBubble(t, func(t *testing.T) {
			provider := &countingTokenSource{accessTokenLifetime: accessTokenLifetime}
			source := oauth2.ReuseTokenSource(nil, provider)
			getTokens := []func(context.Context) (string, error){client.UseTokenSource(source), client.UseTokenSource(source)}
			for range 2 {
				for _, getToken := range getTokens {
					_, err := getToken(t.Context())
					testutil.RequireNoError(t, err)
				}
				time.Sleep(51 * time.Second)
			}
			testutil.RequireEqual(t, "refresh count", provider.refreshCount.Load(), expectedCount)
		})
	}
}
