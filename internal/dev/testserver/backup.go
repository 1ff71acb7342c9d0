package testserver

import (
	"bytes"
	"log/slog"
	"time"

	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// CreateBackup returns an image of the state, without the audit archive.
func (s *Server) CreateBackup() ([]byte, error) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	var image bytes.Buffer
	err := s.replica.store.Export(&image, func(kv.Reader) error { return nil })
	return image.Bytes(), err
}

// RestoreBackup returns a new Server that has recovered from image with a data loss. Its time continues that of s,
// and its grants are suspended until AcceptGrants.
func (s *Server) RestoreBackup(image []byte, logger *slog.Logger) (*Server, error) {
	volume := memorykv.NewVolume()
	if err := volume.Import("state", bytes.NewReader(image)); err != nil {
		return nil, err
	}
	store, err := volume.Open("state", kv.ProfileState)
	if err != nil {
		return nil, err
	}
	r, err := openReplica(store)
	if err != nil {
		return nil, err
	}
	s.replica.mutex.Lock()
	r.startTime, r.timeOffset = s.replica.startTime, s.replica.timeOffset
	s.replica.mutex.Unlock()
	coldStart := &wire.ColdStart{Members: r.GetSummary().Membership.Members, DataLoss: true}
	if _, err := r.applyEntry(&wire.LogEntry{ColdStart: coldStart}); err != nil {
		return nil, err
	}
	// New operation IDs are admitted again after this.
	if _, err := r.advanceTime(idempotency.MaxSkew + time.Second); err != nil {
		return nil, err
	}
	return newServer(r, logger)
}
