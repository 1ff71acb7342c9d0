package client

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
)

// tokenPollInterval is how often a stream looks for a new token, and how long a token file is cached.
const tokenPollInterval = time.Second

// UseTokenSource returns a [Config].GetToken that sends the ID token of source,
// or its access token if it has none. source is called again when its token expires.
func UseTokenSource(source oauth2.TokenSource) func(context.Context) (string, error) {
	source = oauth2.ReuseTokenSource(nil, source)
	return func(context.Context) (string, error) {
		token, err := source.Token()
		if err != nil {
			return "", err
		}
		if idToken, _ := token.Extra("id_token").(string); idToken != "" {
			return idToken, nil
		}
		return token.AccessToken, nil
	}
}

// UseTokenFile returns a [Config].GetToken that sends the token in the file at
// path, and follows the file when another program replaces it.
func UseTokenFile(path string) func(context.Context) (string, error) {
	var mutex sync.Mutex
	var token string
	var readAt time.Duration
	return func(context.Context) (string, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if now := readClock(); token == "" || now-readAt >= tokenPollInterval {
			content, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			if token, readAt = strings.TrimSpace(string(content)), now; token == "" {
				return "", fmt.Errorf("the token file %s is empty", path)
			}
		}
		return token, nil
	}
}

// runCurrentStream runs the replica's stream until it ends or the token changes.
//
// A stream presents its token once, and would be refused when that expires. A new
// token therefore opens a successor. The old stream gets no more checks, and stays
// open until those in progress have been answered or have timed out.
func (r *replica) runCurrentStream() (hasSuccessor bool) {
	stream, getToken := r.stream.Load(), r.client.config.GetToken
	if getToken == nil {
		stream.run()
		return false
	}
	token, _ := getToken(stream.ctx) // The stream reports a failure.
	ended := make(chan struct{})
	r.client.goroutines.Go(func() {
		defer close(ended)
		stream.run()
	})
	for ticks := time.Tick(tokenPollInterval); ; {
		select {
		case <-ended:
			return false
		case <-ticks:
		}
		if latest, err := getToken(stream.ctx); err == nil && latest != token {
			r.stream.Store(newCheckStream(r))
			time.AfterFunc(r.client.config.CheckTimeout, stream.cancel)
			return true
		}
	}
}

// setRefusal passes refusal on to the replica, unless the stream has a successor.
func (s *checkStream) setRefusal(refusal *Error) {
	if s.replica.stream.Load() == s {
		s.replica.setRefusal(refusal)
	}
}
