package feed

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// Sink receives the changes of a Recorder.
type Sink interface {
	// NeedsChange spares the encoding of a change that AddChange would ignore.
	NeedsChange(resource model.Pattern) bool
	AddChange(change Change)
}

// Recorder has the writer's methods of index.Index, and turns each call into a Change.
type Recorder struct {
	sink Sink
	// target, unless nil, receives each change too.
	target *index.Index
}

// NewRecorder returns a Recorder that writes to no index.
func NewRecorder(sink Sink) *Recorder { return &Recorder{sink: sink} }

// Add records index.Index.Add. Memberships and the roots of entitlements have no resource, so all scopes get them.
func (r *Recorder) Add(record model.Record) {
	if resource := record.GetPattern(); r.target != nil || r.sink.NeedsChange(resource) {
		r.recordChange(resource, &wire.IndexChange{Kind: &wire.IndexChange_Add{Add: encodeRecord(&record)}})
	}
}

// Revoke records index.Index.Revoke.
func (r *Recorder) Revoke(id model.ID, logIndex uint64) {
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_Revoke{Revoke: &wire.IndexRevocation{Id: encodeID(id), Index: logIndex}}})
}

// RevokeSubject records index.Index.RevokeSubject.
func (r *Recorder) RevokeSubject(subject string, logIndex uint64, through model.ID) {
	revocation := &wire.IndexSubjectRevocation{Subject: subject, Index: logIndex, ThroughId: encodeID(through)}
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_RevokeSubject{RevokeSubject: revocation}})
}

// SetSuspension records index.Index.SetSuspension.
func (r *Recorder) SetSuspension(through model.ID, logIndex uint64) {
	suspension := &wire.IndexSuspension{ThroughId: encodeID(through), Index: logIndex}
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_SetSuspension{SetSuspension: suspension}})
}

// Renew records index.Index.Renew.
func (r *Recorder) Renew(id model.ID, logIndex uint64, expiresAt model.Time) {
	renewal := &wire.IndexRenewal{Id: encodeID(id), Index: logIndex, ExpiresAtUnixNanos: int64(expiresAt)}
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_Renew{Renew: renewal}})
}

// Shorten records index.Index.Shorten.
func (r *Recorder) Shorten(id model.ID, logIndex uint64, expiresAt model.Time) {
	shortening := &wire.IndexRenewal{Id: encodeID(id), Index: logIndex, ExpiresAtUnixNanos: int64(expiresAt)}
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_Shorten{Shorten: shortening}})
}

// Remove records index.Index.Remove.
func (r *Recorder) Remove(id model.ID) {
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_Remove{Remove: encodeID(id)}})
}

// PutActionSet records index.Index.PutActionSet.
func (r *Recorder) PutActionSet(set model.ActionSet) {
	encoded := &wire.IndexActionSet{Name: set.Name, Actions: set.Actions, AddedSequences: set.AddedSequences, Index: set.ChangedIndex}
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_PutActionSet{PutActionSet: encoded}})
}

// LimitActions records index.Index.LimitActions.
func (r *Recorder) LimitActions(limit model.ActionLimit) {
	encoded := &wire.IndexActionLimit{
		Id: encodeID(limit.ID), Index: limit.Index, RequestedActions: limit.RequestedActions, RequestedActionSets: limit.RequestedActionSets,
	}
	for _, id := range limit.DescendantIDs {
		encoded.DescendantIds = append(encoded.DescendantIds, encodeID(id))
	}
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_LimitActions{LimitActions: encoded}})
}

func (r *Recorder) recordGlobalChange(change *wire.IndexChange) {
	r.recordChange(model.Pattern{}, change)
}

func (r *Recorder) recordChange(resource model.Pattern, change *wire.IndexChange) {
	if r.target != nil {
		applyDecoded(r.target, change)
	}
	if !r.sink.NeedsChange(resource) {
		return
	}
	encoded, _ := change.MarshalVT() // The generated encoder has no failing case for this message.
	r.sink.AddChange(Change{Resource: resource, Encoded: encoded})
}
