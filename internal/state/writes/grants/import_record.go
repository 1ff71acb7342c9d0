package grants

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
)

type recordImportOperation struct{ *pb.RecordImportRequest }

// NewRecordImport returns the operation of Write.RecordImport.
func NewRecordImport(request *pb.RecordImportRequest) execution.Operation {
	return recordImportOperation{request}
}

func (o recordImportOperation) ValidateRequest() *apierror.Error {
	const field = "last_expires_at"
	if o.GetLastExpiresAt() == nil {
		return apierror.NewInvalid(field, "is required")
	}
	failure := validation.ValidateTimestamp(field, o.LastExpiresAt)
	if member := o.RemovedMember; member != nil {
		failure = cmp.Or(failure, validation.ValidateStoredName("removed_member.group", member.Group),
			validation.ValidateGrantee(member.Subject, "removed_member.member_group", member.MemberGroup))
	}
	if o.DeletedGroup != "" {
		failure = cmp.Or(failure, validation.ValidateStoredName("deleted_group", o.DeletedGroup))
	}
	if o.RevokedSubject != "" {
		failure = cmp.Or(failure, model.ValidateSubject("revoked_subject", o.RevokedSubject))
	}
	if o.RevokedMembership != nil {
		return cmp.Or(failure, o.validateMembership())
	}
	if o.RevokedGrant == nil && o.GrantId == "" {
		return failure
	}
	_, idFailure := validation.ParseGrantID(validation.GrantIDField, o.GrantId)
	if o.RevokedGrant.GetExpiresAt() == nil {
		return apierror.NewInvalid("revoked_grant.expires_at", "is required with grant_id")
	}
	return cmp.Or(failure, idFailure, validateGrantRequest(o.RevokedGrant))
}

func (o recordImportOperation) validateMembership() *apierror.Error {
	member := o.RevokedMembership
	switch _, isID := entity.MembershipIDKind.ParseID(o.GrantId); {
	case o.RevokedGrant != nil:
		return apierror.NewInvalid("revoked_membership", "cannot be combined with revoked_grant")
	case !isID:
		return apierror.NewInvalid(validation.GrantIDField, "is %s, expected the ID of revoked_membership", model.Quote(o.GrantId))
	case member.ExpiresAt == nil:
		return apierror.NewInvalid("revoked_membership.expires_at", "is required")
	}
	return cmp.Or(validation.ValidateStoredName("revoked_membership.group", member.Group),
		validation.ValidateGrantee(member.Subject, "revoked_membership.member_group", member.MemberGroup))
}

func (o recordImportOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.ImportRecords, access.Cluster); refusal != nil {
		return refusal
	}
	e.Imports.RaiseImportHorizon(model.TimeFromProto(o.LastExpiresAt))
	if o.RemovedMember != nil {
		e.Imports.BlockImports(GetMemberBlock(o.RemovedMember))
	}
	if o.DeletedGroup != "" {
		e.Imports.BlockImports(model.GetGroupKey(o.DeletedGroup))
	}
	if o.RevokedSubject != "" {
		e.Imports.BlockImports(o.RevokedSubject)
	}
	if o.RevokedGrant != nil {
		id, _ := model.ParseID(o.GrantId)
		recordRow(e, grantOperation{o.RevokedGrant}, id)
	}
	if o.RevokedMembership != nil {
		id, _ := entity.MembershipIDKind.ParseID(o.GrantId)
		recordRow(e, ImportedMembership{o.RevokedMembership}, id)
	}
	return nil
}

func recordRow(e *execution.Context, row tables.ImportedRequest, id model.ID) {
	key, _ := tables.NewImportKey(row)
	if _, isImported := e.FindImport(key); !isImported {
		e.Imports.PutImport(key, id, model.TimeFromProto(row.GetExpiresAt()))
	}
}
