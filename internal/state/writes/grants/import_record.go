package grants

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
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
	if o.RevokedGrant == nil && o.GrantId == "" {
		return failure
	}
	_, idFailure := validation.ParseGrantID(validation.GrantIDField, o.GrantId)
	if o.RevokedGrant.GetExpiresAt() == nil {
		return apierror.NewInvalid("revoked_grant.expires_at", "is required with grant_id")
	}
	return cmp.Or(failure, idFailure, validateGrantRequest(o.RevokedGrant))
}

func (o recordImportOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Summary.Access.RequireRole(e.Caller, access.RoleAdmin, "import"); refusal != nil {
		return refusal
	}
	e.RaiseImportHorizon(model.TimeFromProto(o.LastExpiresAt))
	if o.RemovedMember != nil {
		e.BlockImports(GetMemberBlock(o.RemovedMember))
	}
	if o.DeletedGroup != "" {
		e.BlockImports(model.GetGroupKey(o.DeletedGroup))
	}
	if o.RevokedGrant == nil {
		return nil
	}
	key, _ := tables.NewImportKey(grantOperation{o.RevokedGrant})
	if _, isImported := e.FindImport(key); !isImported {
		id, _ := model.ParseID(o.GrantId)
		e.PutImport(key, id, model.TimeFromProto(o.RevokedGrant.ExpiresAt))
	}
	return nil
}
