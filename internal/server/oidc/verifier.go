package oidc

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	// refreshInterval is the longest time for which a key that a reachable provider has withdrawn stays accepted.
	// It is well below config.DefaultMaxKeyAge, so that a short outage refuses no token.
	refreshInterval = time.Minute
	// minRefreshInterval limits the requests that tokens with unknown keys can cause.
	minRefreshInterval = time.Second
	// retryInterval applies after a failed refresh.
	retryInterval = 10 * time.Second
	// keyWaitTimeout and maxKeyWaiters bound the calls that wait for a refresh.
	keyWaitTimeout = 2 * time.Second
	maxKeyWaiters  = 1024
)

var errProviderUnavailable = apierror.New(apierror.IdentityProviderUnavailable,
	"the replica cannot fetch the identity provider's keys; its log has the cause")

// Verifier identifies the callers that present a provider's ID tokens. It is safe for concurrent use.
type Verifier struct {
	settings   *config.OIDC
	httpClient *http.Client
	logger     *slog.Logger
	maxKeyAge  time.Duration
	// cachePath is empty unless UseKeyCache was called.
	cachePath, cacheFileName string
	// getTimeBounds is nil unless the Verifier writes the cache.
	getTimeBounds func() model.TimeBounds
	// fetchDocuments returns the provider's endpoints and its key document.
	fetchDocuments func(context.Context) (*Provider, []byte, error)
	mapClaims      claimMapper
	// followedIssuers is nil unless the issuer comes from a token file. It then has each issuer that the file has had.
	followedIssuers atomic.Pointer[[]string]
	// keysURL is empty unless it is configured.
	keysURL string

	latest atomic.Pointer[snapshot]
	// refreshRequests has capacity 1, so concurrent requests merge.
	refreshRequests chan struct{}
	// waiters is a semaphore.
	waiters chan struct{}
}

// snapshot is the immutable result of one refresh.
type snapshot struct {
	// provider and keys are nil until a refresh succeeds. A failed one keeps them.
	provider *Provider
	keys     *keySet
	// fetchedAt precedes the request that last returned keys. Only its monotonic reading is used.
	fetchedAt time.Time
	isFailed  bool
	// replaced is closed when the next refresh ends.
	replaced chan struct{}
}

// NewVerifier returns a Verifier for settings whose defaults are set. It makes no
// request, so an unreachable provider does not keep a replica from starting.
func NewVerifier(settings *config.OIDC, logger *slog.Logger) (*Verifier, error) {
	httpClient, err := NewHTTPClient(settings.CAFile)
	if err != nil {
		return nil, err
	}
	v := &Verifier{
		settings: settings, httpClient: httpClient, logger: logger, maxKeyAge: cmp.Or(time.Duration(settings.MaxKeyAge), config.DefaultMaxKeyAge),
		refreshRequests: make(chan struct{}, 1), waiters: make(chan struct{}, maxKeyWaiters),
		cacheFileName: keyCacheFileName, mapClaims: mapClaims,
	}
	v.fetchDocuments = v.discoverDocuments
	v.latest.Store(&snapshot{replaced: make(chan struct{})})
	return v, nil
}

// Run keeps the provider's endpoints and keys current until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	for ctx.Err() == nil {
		interval := refreshInterval
		if !v.refreshKeys(ctx) {
			interval = retryInterval
		}
		waitForSignal(ctx, nil, minRefreshInterval)
		waitForSignal(ctx, v.refreshRequests, interval-minRefreshInterval)
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(timeout):
	}
}

// refreshKeys publishes a new snapshot and reports whether the provider answered.
func (v *Verifier) refreshKeys(ctx context.Context) bool {
	previous := v.latest.Load()
	next := &snapshot{provider: previous.provider, keys: previous.keys, fetchedAt: previous.fetchedAt, replaced: make(chan struct{})}
	err := v.fetchInto(ctx, next)
	if next.isFailed = err != nil; next.isFailed && !previous.isFailed && ctx.Err() == nil {
		v.logger.Warn(
			"cannot fetch the identity provider's keys",
			"issuer",
			v.settings.Issuer,
			"has_earlier_keys",
			next.keys != nil,
			"error",
			err,
		)
	} else if err == nil && (previous.isFailed || next.keys != previous.keys) {
		v.logger.Info("loaded the identity provider's keys", "issuer", v.settings.Issuer, "key_count", len(next.keys.keyIDs))
	}
	// After a reboot, the age of the saved keys is known only once the replica has time bounds. It then saves them for its check process.
	hasLoaded := err != nil && next.keys == nil && v.cachePath != "" && v.loadKeys(next) == nil
	v.latest.Store(next)
	close(previous.replaced)
	if (err == nil || hasLoaded) && v.cachePath != "" && v.getTimeBounds != nil {
		if err := v.saveKeys(next); err != nil {
			v.logger.Warn("cannot save the identity provider's keys", "error", err)
		}
	}
	return err == nil
}

func (v *Verifier) discoverDocuments(ctx context.Context) (*Provider, []byte, error) {
	provider, err := Discover(v.WithHTTPClient(ctx), v.settings.Issuer)
	if err != nil {
		return nil, nil, err
	}
	document, err := fetchKeyDocument(ctx, v.httpClient, provider.KeysURL, "")
	return provider, document, err
}

// fetchInto leaves next unchanged on an error. Unchanged keys keep their cache.
func (v *Verifier) fetchInto(ctx context.Context, next *snapshot) error {
	startedAt := time.Now()
	provider, document, err := v.fetchDocuments(ctx)
	if err != nil {
		return err
	}
	keys := next.keys
	if keys == nil || !bytes.Equal(keys.document, document) {
		if keys, err = v.parseKeySet(document); err != nil {
			return err
		}
	}
	next.provider, next.keys, next.fetchedAt = provider, keys, startedAt
	return nil
}

// awaitRefresh asks for a refresh and returns the snapshot that follows stale.
func (v *Verifier) awaitRefresh(ctx context.Context, stale *snapshot) (*snapshot, *apierror.Error) {
	select {
	case v.waiters <- struct{}{}:
		defer func() { <-v.waiters }()
	default:
		return nil, apierror.New(apierror.Overloaded, "too many calls wait for the identity provider's keys")
	}
	select {
	case v.refreshRequests <- struct{}{}:
	default:
	}
	waitForSignal(ctx, stale.replaced, keyWaitTimeout)
	if latest := v.latest.Load(); latest != stale && !latest.isFailed {
		return latest, nil
	}
	return nil, errProviderUnavailable
}

// VerifyToken returns the caller that token identifies, which must not be
// modified. The token may have expired: the caller's validity says so.
func (v *Verifier) VerifyToken(ctx context.Context, token string) (*wire.Caller, *apierror.Error) {
	current := v.latest.Load()
	isFresh := time.Since(current.fetchedAt) < v.maxKeyAge
	if caller := current.keys.findCaller(token); caller != nil && isFresh {
		return caller, nil
	}
	signature, err := jose.ParseSignedCompact(token, signingAlgorithms)
	if err != nil {
		return nil, newRefusal("it is not a JSON Web Token with an asymmetric signature; send the ID token, not an opaque access token")
	}
	var verified *gooidc.IDToken
	hasKey := isFresh && current.keys.hasKey(signature.Signatures[0].Header.KeyID)
	if hasKey {
		verified, err = current.keys.verifier.Verify(ctx, token)
	}
	// Only a refresh that began after the token's arrival proves that the provider lacks its key.
	for arrivedAt := time.Now(); !hasKey || err != nil && current.fetchedAt.Before(arrivedAt) && !current.keys.hasSigned(ctx, token); {
		var failure *apierror.Error
		if current, failure = v.awaitRefresh(ctx, current); failure != nil {
			return nil, failure
		}
		hasKey = true
		verified, err = current.keys.verifier.Verify(ctx, token)
	}
	if err != nil {
		return nil, newRefusal(err.Error())
	}
	if v.followedIssuers.Load() != nil && !v.hasIssuer(verified.Issuer) {
		return nil, newRefusal(fmt.Sprintf("its issuer %s is not that of token_file", model.Quote(verified.Issuer)))
	}
	caller, err := v.mapClaims(v.settings, verified)
	if err != nil {
		return nil, newRefusal(err.Error())
	}
	caller.TokenId = model.NewTokenID(model.Time(caller.NotAfterUnixNanos), signature.UnsafePayloadWithoutVerification())
	current.keys.storeCaller(token, caller)
	return caller, nil
}

func (v *Verifier) hasIssuer(issuer string) bool {
	if followed := v.followedIssuers.Load(); followed != nil {
		return slices.Contains(*followed, issuer)
	}
	return issuer == v.settings.Issuer
}

func newRefusal(cause string) *apierror.Error {
	return apierror.New(apierror.Unauthenticated, "the bearer token is refused: %.1000s", cause)
}

// GetProvider returns the provider's endpoints.
func (v *Verifier) GetProvider(ctx context.Context) (*Provider, *apierror.Error) {
	current := v.latest.Load()
	if current.provider == nil {
		var failure *apierror.Error
		if current, failure = v.awaitRefresh(ctx, current); failure != nil {
			return nil, failure
		}
	}
	return current.provider, nil
}

// WithHTTPClient makes the oauth2 package reach the provider as the Verifier does.
func (v *Verifier) WithHTTPClient(ctx context.Context) context.Context {
	return WithHTTPClient(ctx, v.httpClient)
}
