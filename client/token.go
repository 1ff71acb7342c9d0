package client

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

// UseTokenFile returns a [Config].GetToken that sends the token in the file at
// path, and follows the file when another program replaces it.
func UseTokenFile(path string) func(context.Context) (string, error) {
	var mutex sync.Mutex
	var token string
	var readAt time.Duration
	return func(context.Context) (string, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if now := readClock(); token == "" || now-readAt >= credentialPollInterval {
			content, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			// A program that rewrites the file in place leaves it empty for a while.
			if token, readAt = cmp.Or(strings.TrimSpace(string(content)), token), now; token == "" {
				return "", fmt.Errorf("the token file %s is empty", path)
			}
		}
		return token, nil
	}
}
