package oidc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"polaris.example/grantd/internal/config"
)

const keyCacheFileName = "oidc-keys.json"

// savedKeys is the content of the key cache. Its age is known only within one boot, so a restored disk revives no key.
type savedKeys struct {
	Issuer string `json:"issuer"`
	BootID string `json:"boot_id"`
	// FetchedAt is by CLOCK_BOOTTIME.
	FetchedAt time.Duration `json:"fetched_at_nanos"`
	Document  []byte        `json:"document"`
}

// UseKeyCache lets the keys survive a restart while the provider is unreachable. It must precede Run.
func (v *Verifier) UseKeyCache(directory string) {
	v.cachePath = filepath.Join(directory, v.cacheFileName)
	if err := v.loadKeys(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.logger.Info("ignoring the saved keys of the identity provider", "error", err)
	}
}

func (v *Verifier) loadKeys() error {
	content, err := os.ReadFile(v.cachePath)
	if err != nil {
		return err
	}
	var saved savedKeys
	bootID, now, err := readBootClock()
	if err := errors.Join(err, json.Unmarshal(content, &saved)); err != nil {
		return err
	}
	if saved.Issuer != v.settings.Issuer || saved.BootID != bootID || saved.FetchedAt > now {
		return fmt.Errorf("%s is from another boot or issuer", v.cachePath)
	}
	keys, err := v.parseKeySet(saved.Document)
	if err == nil {
		v.latest.Store(&snapshot{keys: keys, fetchedAt: time.Now().Add(saved.FetchedAt - now), replaced: make(chan struct{})})
	}
	return err
}

func (v *Verifier) saveKeys(fetched *snapshot) error {
	bootID, now, err := readBootClock()
	if err != nil {
		return err
	}
	content, err := json.Marshal(savedKeys{
		Issuer: v.settings.Issuer, BootID: bootID, FetchedAt: now - time.Since(fetched.fetchedAt), Document: fetched.keys.document,
	})
	if err != nil {
		return err
	}
	return config.ReplaceFile(v.cachePath, content, 0o600)
}
