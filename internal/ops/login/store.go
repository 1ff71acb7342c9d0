package login

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/oauth2"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/base/filelock"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/server/oidc"
)

// record is the content of a login file.
type record struct {
	oidc.Settings
	// CAFile is the absolute path of the cluster's CA file at the sign-in.
	CAFile         string `json:"ca_file,omitempty"`
	ProviderCAFile string `json:"provider_ca_file,omitempty"`
	IDToken        string `json:"id_token"`
	RefreshToken   string `json:"refresh_token,omitempty"`
	// RefreshAt and ExpiresAt are on this host's clock, counted from the token's
	// arrival, so a constant error of that clock does not affect them.
	RefreshAt time.Time `json:"refresh_at"`
	ExpiresAt time.Time `json:"expires_at"`
	// Replaced holds the earlier sign-ins and the ID tokens that a refresh has replaced, newest first, for SignOut.
	// Revoking one at its replacement would end the commands that use it, and at some providers the new one too.
	Replaced []*record `json:"replaced,omitempty"`
}

// addReplaced takes previous and its Replaced, except for those with nothing left to revoke.
func (r *record) addReplaced(previous *record) {
	r.Replaced, previous.Replaced = slices.Concat([]*record{previous}, previous.Replaced, r.Replaced), nil
	r.Replaced = slices.DeleteFunc(r.Replaced, func(replaced *record) bool {
		if !replaced.mayHaveValidIDToken() {
			replaced.IDToken = ""
		}
		return replaced.IDToken == "" && replaced.RefreshToken == ""
	})
}

// mayHaveValidIDToken also counts the token's claim "exp", by which the cluster decides. It is later if the provider's clock is ahead.
func (r *record) mayHaveValidIDToken() bool {
	_, claims, _ := oidc.GetIDToken(new(oauth2.Token).WithExtra(map[string]any{"id_token": r.IDToken})) // setTokens has parsed it.
	return r.IDToken != "" && min(time.Since(r.ExpiresAt), time.Since(claims.Expiry.Time())) < maxRefreshMargin
}

// Store is the login file of one cluster.
type Store struct{ path, caFile string }

// OpenStore returns the current user's store for the cluster whose CA certificate
// is in caFile. The file is named after that certificate, so a token is sent only
// to replicas that prove to belong to the cluster for which it was obtained.
func OpenStore(caFile string) (*Store, error) {
	certificate, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	directory, err := os.UserConfigDir()
	if err != nil {
		return nil, err
	}
	if caFile, err = filepath.Abs(caFile); err != nil {
		return nil, err
	}
	digest := sha256.Sum256(certificate)
	return &Store{path: filepath.Join(directory, "grantd", fmt.Sprintf("login-%x.json", digest[:16])), caFile: caFile}, nil
}

// HasLogin is false only if the sign-in is known to be absent.
func (s *Store) HasLogin() bool { return s.findFile() != "" }

// findFile returns the path of the sign-in, or "". It differs from s.path if the content of
// the CA file has changed since. Such a sign-in can be ended or replaced, but not used.
func (s *Store) findFile() string {
	if _, err := os.Stat(s.path); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return s.path
	}
	entries, _ := os.ReadDir(filepath.Dir(s.path)) // Without the directory there is no sign-in.
	for _, entry := range entries {
		var stored record
		if path := filepath.Join(filepath.Dir(s.path), entry.Name()); config.ReadJSON(path, &stored) == nil && stored.CAFile == s.caFile {
			return path
		}
	}
	return ""
}

func (s *Store) loadRecord() (*record, error) {
	if path := s.findFile(); path == "" {
		return nil, errors.New(`not signed in; run "grantd login"`)
	} else if path != s.path {
		return nil, fmt.Errorf(`the CA file %s has changed since the sign-in; run "grantd login" or "grantd logout"`, s.caFile)
	}
	stored := &record{}
	if err := config.ReadJSON(s.path, stored); err != nil {
		return nil, fmt.Errorf(`%w; run "grantd login"`, err)
	}
	return stored, nil
}

func (s *Store) saveRecord(stored *record) error { return config.WritePrivateJSON(s.path, stored) }

// withLock excludes other processes while change runs. A provider that rotates
// refresh tokens ends the session if two of them redeem the same one.
func (s *Store) withLock(change func() error) error {
	if err := durable.CreateMissingDirectories(filepath.Dir(s.path)); err != nil {
		return err
	}
	lock, err := filelock.LockDirectory(filepath.Dir(s.path))
	if err != nil {
		return fmt.Errorf("lock %s: %w", filepath.Dir(s.path), err)
	}
	defer lock.Close()
	return change()
}
