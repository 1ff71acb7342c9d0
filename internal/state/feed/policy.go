package feed

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// AddDenyRule records index.Index.AddDenyRule.
func (r *Recorder) AddDenyRule(rule model.DenyRule) {
	kind := &wire.IndexChange_AddDenyRule{AddDenyRule: encodeDenyRule(rule)}
	r.recordChange(model.NewPattern(rule.Resource), &wire.IndexChange{Kind: kind})
}

// EndDenyRule records index.Index.EndDenyRule. rule.Resource is that of the ended version, or empty for all scopes.
func (r *Recorder) EndDenyRule(rule model.DenyRule) {
	kind := &wire.IndexChange_EndDenyRule{EndDenyRule: encodeDenyRule(rule)}
	r.recordChange(model.NewPattern(rule.Resource), &wire.IndexChange{Kind: kind})
}

func encodeDenyRule(rule model.DenyRule) *wire.IndexDenyRule {
	return &wire.IndexDenyRule{
		Name: rule.Name, Resource: rule.Resource, Actions: rule.Actions, ExceptGroups: rule.ExceptGroups,
		NotBeforeUnixNanos: int64(rule.NotBefore), ExpiresAtUnixNanos: int64(rule.ExpiresAt), Index: rule.ChangedIndex,
	}
}

func decodeDenyRule(encoded *wire.IndexDenyRule) model.DenyRule {
	return model.DenyRule{
		Name: encoded.Name, Resource: encoded.Resource, Actions: encoded.Actions, ExceptGroups: encoded.ExceptGroups,
		NotBefore: model.Time(encoded.NotBeforeUnixNanos), ExpiresAt: model.Time(encoded.ExpiresAtUnixNanos), ChangedIndex: encoded.Index,
	}
}

// PutCondition records index.Index.PutCondition.
func (r *Recorder) PutCondition(next model.Condition) {
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_PutCondition{PutCondition: &wire.IndexCondition{
		Name: next.Name, Expression: next.Expression, RequiredGroups: next.RequiredGroups, IsDeleted: next.IsDeleted, Index: next.ChangedIndex,
		CoercesValues: next.CoercesValues,
	}}})
}

func decodeCondition(encoded *wire.IndexCondition) model.Condition {
	return model.Condition{
		Name: encoded.Name, Expression: encoded.Expression, RequiredGroups: encoded.RequiredGroups,
		IsDeleted: encoded.IsDeleted, ChangedIndex: encoded.Index, CoercesValues: encoded.CoercesValues,
	}
}

// SetSubjectSuspension records index.Index.SetSubjectSuspension.
func (r *Recorder) SetSubjectSuspension(next model.SubjectSuspension) {
	r.recordGlobalChange(&wire.IndexChange{Kind: &wire.IndexChange_SetSubjectSuspension{SetSubjectSuspension: &wire.IndexSubjectSuspension{
		Subject: next.Subject, IsSuspended: next.IsSuspended, CoversAllCases: next.CoversAllCases, Index: next.ChangedIndex,
	}}})
}
