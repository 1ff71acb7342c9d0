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
	"polaris.example/grantd/internal/model"
)

const keyCacheFileName = "oidc-keys.json"

// savedKeys is the content of the key cache. Its age is known within one boot,
// and otherwise only by the cluster's time, so a restored disk revives no key that is too old.
type savedKeys struct {
	Issuer string `json:"issuer"`
	BootID string `json:"boot_id"`
	// FetchedAt is by CLOCK_BOOTTIME.
	FetchedAt time.Duration `json:"fetched_at_nanos"`
	// EarliestFetchTime is a lower bound of the true time of the fetch, or 0.
	EarliestFetchTime model.Time `json:"earliest_fetch_unix_nanos,omitempty"`
	Document          []byte     `json:"document"`
}

// UseKeyCache lets the keys survive a restart or a reboot while the provider is unreachable. It must precede Run.
// getTimeBounds is nil in a process that only reads the cache, because it would replace the replica's file by one without a time.
func (v *Verifier) UseKeyCache(directory string, getTimeBounds func() model.TimeBounds) {
	v.cachePath, v.getTimeBounds = filepath.Join(directory, v.cacheFileName), getTimeBounds
	loaded := &snapshot{replaced: make(chan struct{})}
	if err := v.loadKeys(loaded); err == nil {
		v.latest.Store(loaded)
	} else if !errors.Is(err, fs.ErrNotExist) {
		v.logger.Info("not using the saved keys of the identity provider yet", "error", err)
	}
}

// loadKeys leaves next unchanged on an error.
func (v *Verifier) loadKeys(next *snapshot) error {
	content, err := os.ReadFile(v.cachePath)
	if err != nil {
		return err
	}
	var saved savedKeys
	if err := json.Unmarshal(content, &saved); err != nil {
		return err
	}
	age, err := v.measureAge(saved)
	if err != nil {
		return err
	}
	if saved.Issuer != v.settings.Issuer || age < 0 || age >= v.maxKeyAge {
		return fmt.Errorf("%s has the issuer %q and the age %s, expected %q and less than %s",
			v.cachePath, saved.Issuer, age, v.settings.Issuer, v.maxKeyAge)
	}
	fetchedAt := time.Now().Add(-age)
	keys, err := v.parseKeySet(saved.Document)
	if err == nil {
		next.keys, next.fetchedAt = keys, fetchedAt
	}
	return err
}

// measureAge returns an upper bound of the time since the fetch of saved.
func (v *Verifier) measureAge(saved savedKeys) (time.Duration, error) {
	bootID, now, err := readBootClock()
	if err != nil || saved.BootID == bootID {
		return now - saved.FetchedAt, err
	}
	if v.getTimeBounds != nil && saved.EarliestFetchTime > 0 {
		if bounds := v.getTimeBounds(); bounds.IsConfirmed {
			return bounds.Latest.Sub(saved.EarliestFetchTime), nil
		}
	}
	return 0, fmt.Errorf("%s is from another boot, and the cluster's time does not bound its age", v.cachePath)
}

func (v *Verifier) saveKeys(fetched *snapshot) error {
	bootID, now, err := readBootClock()
	if err != nil {
		return err
	}
	bounds := v.getTimeBounds()
	age := time.Since(fetched.fetchedAt)
	saved := savedKeys{Issuer: v.settings.Issuer, BootID: bootID, FetchedAt: now - age, Document: fetched.keys.document}
	if bounds.IsConfirmed {
		saved.EarliestFetchTime = bounds.Earliest.Add(-age)
	}
	content, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return config.ReplaceFile(v.cachePath, content, 0o600)
}
