package grants

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
)

const horizonField = "import_options.last_expires_at"

func (o grantOperation) GetImportContent() (uint32, []string) {
	fields := append([]string{entity.JoinGrantee(o.Subject, o.Group), o.Resource}, model.CanonicalizeActions(o.Actions)...)
	if len(o.ActionSets) > 0 {
		fields = append(append(fields, ""), entity.SortDistinct(o.ActionSets)...)
	}
	if o.Condition != "" {
		fields = append(fields, "", "", o.Condition)
	}
	return o.DelegationDepth, fields
}

// ImportedMembership is the row of a membership.
type ImportedMembership struct{ *pb.AddMemberRequest }

// GetImportContent implements tables.ImportedRequest. No grant has its empty resource.
func (m ImportedMembership) GetImportContent() (uint32, []string) {
	return 0, []string{entity.GetMember(m), "", m.Group}
}

// GetMemberBlock returns what stands for a subject in the import block that the removal of a member leaves.
func GetMemberBlock(request entity.MemberRequest) string {
	return entity.GetMember(request) + "\x00" + request.GetGroup()
}

// ValidateImport checks the import options of a grant or a membership, if it has any.
func ValidateImport(request tables.ImportedRequest) *apierror.Error {
	options := request.GetImportOptions()
	if options != nil && request.GetExpiresAt() == nil {
		return apierror.NewInvalid("expires_at", "is required with import_options, because a ttl would start again in a repeated import")
	}
	return validation.ValidateTimestamp(horizonField, options.GetLastExpiresAt())
}

// AdmitImport refuses a repeated import, or records the grant that the current
// write is about to create. It must follow every other check of the request.
func AdmitImport(e *execution.Context, request tables.ImportedRequest) *apierror.Error {
	options := request.GetImportOptions()
	if options == nil {
		return nil
	}
	if refusal := e.Authorize(access.ImportRecords, access.Cluster); refusal != nil {
		return refusal
	}
	key, grantee := tables.NewImportKey(request)
	membership, isMembership := request.(entity.MemberRequest)
	if id, isImported := e.FindImport(key); isImported {
		return newAlreadyImported(request, id)
	}
	isBlocked := func(name string) bool { return !options.IncludeRevokedSubjects && e.Imports.IsImportBlocked(name) }
	if isBlocked(grantee) || isBlocked(access.GetAnyCaseKey(grantee)) {
		return apierror.NewForField(apierror.SubjectRevoked, "subject",
			"the grants of %s were revoked after an import began", entity.QuoteGrantee(grantee))
	}
	if isMembership && e.HasRule(migration.ImportBlocksCoverReusedNames) && isBlocked(model.GetGroupKey(membership.GetGroup())) {
		return apierror.NewForField(apierror.SubjectRevoked, "group",
			"group %s was deleted after an import began", model.Quote(membership.GetGroup()))
	}
	if isMembership && isBlocked(GetMemberBlock(membership)) {
		return apierror.NewForField(apierror.SubjectRevoked, "subject",
			"%s was removed from group %s after an import began", entity.QuoteGrantee(grantee), model.Quote(membership.GetGroup()))
	}
	if model.TimeFromProto(request.GetExpiresAt()) <= e.Imports.GetReclaimedImportHorizon() && !options.IncludeRevokedSubjects &&
		e.HasRule(migration.LoweredFloorBlocksImports) {
		return apierror.NewForField(apierror.SubjectRevoked, "subject",
			"the time floor was lowered, so an earlier import of this grant for %s may have been revoked", entity.QuoteGrantee(grantee))
	}
	e.Imports.PutImport(key, e.NewGrantID(), max(model.TimeFromProto(options.LastExpiresAt), model.TimeFromProto(request.GetExpiresAt())))
	return nil
}

// PreferAlreadyImported replaces the refusal of an unexpired row that was imported before the cause of that refusal arose.
func PreferAlreadyImported(e *execution.Context, request tables.ImportedRequest, refusal *apierror.Error) *apierror.Error {
	if request.GetImportOptions() == nil || !e.HasRule(migration.RepeatedImportsAreReported) ||
		!e.IsAuthorized(access.ImportRecords, access.Cluster) ||
		model.TimeFromProto(request.GetExpiresAt()) <= e.Summary.Floor {
		return refusal
	}
	key, _ := tables.NewImportKey(request)
	if id, isImported := e.FindImport(key); isImported {
		return newAlreadyImported(request, id)
	}
	return refusal
}

func newAlreadyImported(request tables.ImportedRequest, id model.ID) *apierror.Error {
	if _, isMembership := request.(entity.MemberRequest); isMembership {
		return apierror.New(apierror.AlreadyImported, "it was imported as membership %s", entity.MembershipIDKind.FormatID(id))
	}
	refusal := apierror.New(apierror.AlreadyImported, "it was imported as grant %s", id)
	refusal.Metadata = map[string]string{validation.GrantIDField: id.String()}
	return refusal
}
