package client

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
)

// tokenRefreshLead is how long before its expiry a token is replaced. It equals that of package oauth2.
const tokenRefreshLead = 10 * time.Second

// UseTokenSource returns a [Config].GetToken that sends the ID token of source, or its access token if it has none.
// source is called again shortly before either expires. A call that hangs delays no caller beyond its context.
func UseTokenSource(source oauth2.TokenSource) func(context.Context) (string, error) {
	return (&tokenCache{source: source}).getToken
}

// bearerToken is a token to send. A zero expiry means that none is known.
type bearerToken struct {
	value  string
	expiry time.Time
	// isCachedTooLong is true for an ID token whose source would keep it until the access token is due, and so until too late.
	isCachedTooLong bool
}

func (t bearerToken) isValidFor(duration time.Duration) bool {
	return t.value != "" && (t.expiry.IsZero() || time.Until(t.expiry.Round(0)) > duration)
}

func fetchBearerToken(source oauth2.TokenSource) (bearerToken, error) {
	issued, err := source.Token()
	if err != nil {
		return bearerToken{}, err
	}
	idToken, _ := issued.Extra("id_token").(string)
	if idToken == "" {
		return bearerToken{value: issued.AccessToken, expiry: issued.Expiry}, nil
	}
	// The replicas verify the token. If it is malformed, they report that.
	var claims struct {
		Expiry float64 `json:"exp"`
	}
	if parts := strings.Split(idToken, "."); len(parts) == 3 {
		payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(payload, &claims)
	}
	if expiry := time.Unix(int64(claims.Expiry), 0); claims.Expiry > 0 && (issued.Expiry.IsZero() || expiry.Before(issued.Expiry)) {
		return bearerToken{idToken, expiry, issued.Expiry.IsZero() || issued.Expiry.Sub(expiry) > tokenRefreshLead/2}, nil
	}
	return bearerToken{value: idToken, expiry: issued.Expiry}, nil
}

// tokenCache calls its source in the background, because oauth2.TokenSource takes no context.
type tokenCache struct {
	source oauth2.TokenSource

	mutex sync.Mutex
	token bearerToken
	// err is that of the last refresh, and nextRefreshAt bounds the rate of refreshes.
	err           error
	nextRefreshAt time.Time
	// refreshed is closed at the end of the running refresh, and nil without one.
	refreshed chan struct{}
}

func (c *tokenCache) getToken(ctx context.Context) (string, error) {
	if refreshed := c.startRefreshIfDue(); refreshed != nil {
		select {
		case <-refreshed:
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil && !c.token.isValidFor(0) {
		return "", c.err
	}
	return c.token.value, nil
}

// startRefreshIfDue returns nil unless the caller must wait for a refresh.
func (c *tokenCache) startRefreshIfDue() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refreshed == nil && !c.token.isValidFor(tokenRefreshLead) && !time.Now().Before(c.nextRefreshAt) {
		c.refreshed = make(chan struct{})
		go c.refreshToken()
	}
	if c.token.isValidFor(0) {
		return nil
	}
	return c.refreshed
}

// refreshes joins the refreshes of clients that share a source, because fetchCurrentToken can bypass the source's own mutex.
var refreshes singleflight.Group

func (c *tokenCache) fetchCurrentToken() (any, error) {
	token, err := fetchBearerToken(c.source)
	if err == nil && token.isCachedTooLong && !token.isValidFor(tokenRefreshLead) {
		// The sources of package oauth2 cache until the access token expires. This replaces that cache by an empty one.
		return fetchBearerToken(oauth2.ReuseTokenSource(&oauth2.Token{}, c.source))
	}
	return token, err
}

func (c *tokenCache) refreshToken() {
	key := fmt.Sprintf("%p", c)
	if reflect.ValueOf(c.source).Kind() == reflect.Pointer {
		key = fmt.Sprintf("%T %[1]p", c.source)
	}
	token, err, _ := refreshes.Do(key, c.fetchCurrentToken)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err = err; err == nil {
		c.token = token.(bearerToken)
	}
	close(c.refreshed)
	c.refreshed, c.nextRefreshAt = nil, time.Now().Add(credentialPollInterval)
}
