// Package feed turns the writes to a replica's check index into changes from which an
// agent builds a copy of one part of that index.
//
// A Recorder encodes each write, a Log retains the recent changes, a Scope selects those
// that an agent needs, and ApplyChange repeats one on the agent's index. A replica writes
// to its own index through the same encoding (Index), so a copy cannot miss a kind or a field.
// A new kind of write needs a case of wire.IndexChange, a method of Recorder and a case in applyDecoded.
package feed

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// ErrUnknownChange means that a change comes from a later release.
var ErrUnknownChange = errors.New("the kind of change is unknown to this release")

// Change is one write to the check index.
type Change struct {
	// Resource covers every path whose answer can change. If it is empty, all scopes need the change.
	Resource model.Pattern
	// Encoded is a wire.IndexChange.
	Encoded []byte
}

// ApplyChange repeats an encoded change on target.
func ApplyChange(target *index.Index, encoded []byte) error {
	var change wire.IndexChange
	if err := change.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode a change: %w", err)
	}
	// An unknown field of a record could restrict the grant, so ignoring it could give a wrong allow.
	if change.Kind == nil || hasUnknownField(change.GetAdd()) || hasUnknownField(change.GetAddDenyRule()) ||
		hasUnknownField(change.GetPutCondition()) {
		return ErrUnknownChange
	}
	applyDecoded(target, &change)
	return nil
}

func hasUnknownField(message proto.Message) bool { return len(message.ProtoReflect().GetUnknown()) > 0 }

func applyDecoded(target *index.Index, change *wire.IndexChange) {
	switch kind := change.Kind.(type) {
	case *wire.IndexChange_Add:
		target.Add(decodeRecord(kind.Add))
	case *wire.IndexChange_Revoke:
		target.Revoke(decodeID(kind.Revoke.Id), kind.Revoke.Index)
	case *wire.IndexChange_RevokeSubject:
		target.RevokeSubject(kind.RevokeSubject.Subject, kind.RevokeSubject.Index, decodeID(kind.RevokeSubject.ThroughId))
	case *wire.IndexChange_SetSuspension:
		target.SetSuspension(decodeID(kind.SetSuspension.ThroughId), kind.SetSuspension.Index)
	case *wire.IndexChange_Renew:
		target.Renew(decodeID(kind.Renew.Id), kind.Renew.Index, model.Time(kind.Renew.ExpiresAtUnixNanos))
	case *wire.IndexChange_Shorten:
		target.Shorten(decodeID(kind.Shorten.Id), kind.Shorten.Index, model.Time(kind.Shorten.ExpiresAtUnixNanos))
	case *wire.IndexChange_Remove:
		target.Remove(decodeID(kind.Remove))
	case *wire.IndexChange_PutActionSet:
		set := kind.PutActionSet
		target.PutActionSet(model.ActionSet{Name: set.Name, Actions: set.Actions, AddedSequences: set.AddedSequences, ChangedIndex: set.Index})
	case *wire.IndexChange_AddDenyRule:
		target.AddDenyRule(decodeDenyRule(kind.AddDenyRule))
	case *wire.IndexChange_EndDenyRule:
		target.EndDenyRule(decodeDenyRule(kind.EndDenyRule))
	case *wire.IndexChange_PutCondition:
		target.PutCondition(decodeCondition(kind.PutCondition))
	case *wire.IndexChange_SetSubjectSuspension:
		encoded := kind.SetSubjectSuspension
		target.SetSubjectSuspension(model.SubjectSuspension{
			Subject: encoded.Subject, IsSuspended: encoded.IsSuspended, CoversAllCases: encoded.CoversAllCases, ChangedIndex: encoded.Index,
		})
	case *wire.IndexChange_LimitActions:
		encoded := kind.LimitActions
		limit := model.ActionLimit{
			ID: decodeID(encoded.Id), Index: encoded.Index,
			RequestedActions: encoded.RequestedActions, RequestedActionSets: encoded.RequestedActionSets,
		}
		for _, key := range encoded.DescendantIds {
			limit.DescendantIDs = append(limit.DescendantIDs, decodeID(key))
		}
		target.LimitActions(limit)
	default:
		panic(fmt.Sprintf("feed: applyDecoded has no case for %T", kind))
	}
}

func encodeRecord(record *model.Record) *wire.IndexRecord {
	encoded := &wire.IndexRecord{
		Id: encodeID(record.ID), ParentId: encodeID(record.Parent), Subject: record.Subject, MemberOf: record.MemberOf,
		Resource: record.Resource, HasWildcards: record.HasWildcards, Actions: record.Actions, ActionSets: record.ActionSets,
		NotBeforeUnixNanos: int64(record.NotBefore), ExpiresAtUnixNanos: int64(record.ExpiresAt),
		RevokedIndex: record.RevokedIndex, RenewedIndex: record.RenewedIndex,
		RequestedActions: record.RequestedActions, RequestedActionSets: record.RequestedActionSets, Condition: record.Condition,
	}
	for _, id := range record.Path {
		encoded.Path = append(encoded.Path, encodeID(id))
	}
	return encoded
}

func decodeRecord(encoded *wire.IndexRecord) model.Record {
	record := model.Record{
		ID: decodeID(encoded.Id), Parent: decodeID(encoded.ParentId), Subject: encoded.Subject, MemberOf: encoded.MemberOf,
		NotBefore: model.Time(encoded.NotBeforeUnixNanos), ExpiresAt: model.Time(encoded.ExpiresAtUnixNanos),
		RevokedIndex: encoded.RevokedIndex, RenewedIndex: encoded.RenewedIndex,
		Permission: model.Permission{
			Resource: encoded.Resource, HasWildcards: encoded.HasWildcards, Actions: encoded.Actions, ActionSets: encoded.ActionSets,
			RequestedActions: encoded.RequestedActions, RequestedActionSets: encoded.RequestedActionSets, Condition: encoded.Condition,
		},
	}
	for _, key := range encoded.Path {
		record.Path = append(record.Path, decodeID(key))
	}
	return record
}

func encodeID(id model.ID) []byte {
	if id.IsZero() {
		return nil
	}
	return id.AppendKey(make([]byte, 0, model.KeyLength))
}

func decodeID(key []byte) model.ID {
	if len(key) != model.KeyLength {
		return model.ID{}
	}
	return model.IDFromKey(key)
}
