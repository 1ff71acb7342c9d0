package groups

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
)

func (o createGroupOperation) FindFormat5Feature() string {
	if o.GetReuseName() {
		return "reuse_name"
	}
	return ""
}

// checkNameReuse accepts the name of a deleted group once nothing refers to it that would apply to a new group.
// The deletion has revoked the group's grants and its own memberships, and has marked the deny rules and conditions.
func (o createGroupOperation) checkNameReuse(e *execution.Context) *apierror.Error {
	newRefusal := func(cause string) *apierror.Error {
		return apierror.NewForField(
			apierror.FailedPrecondition,
			validation.GroupField,
			"group %s was deleted, and %s",
			model.Quote(o.Group),
			cause,
		)
	}
	switch {
	case !e.HasRule(migration.GroupNamesAreReusable):
		return newRefusal("a name is never used again")
	case !o.ReuseName:
		return newRefusal(`only "grantd apply", Terraform or a request with reuse_name can use its name again`)
	}
	if refusal := e.Authorize(access.ReuseGroupName, access.Cluster); refusal != nil {
		return refusal
	}
	if e.GetEntryTable(pb.DirectoryEntry_GROUP).GetEntry(pb.DirectoryEntry_TARGET, o.Group).Revision != 0 ||
		e.Directory.HasAssignments(o.Group) {
		return newRefusal("the SCIM directory still refers to it; its assignments are purged an hour after the deletion")
	}
	e.Meter.CountSteps(e.Summary.GetEntitlementCount())
	var names []string
	for source := range e.Summary.WalkEntitlements() {
		if slices.Contains(source.Requesters.GetStoredGroups(), o.Group) || slices.Contains(source.Approvers.GetStoredGroups(), o.Group) {
			names = append(names, source.Name)
		}
	}
	if len(names) > 0 {
		return newRefusal("entitlement " + model.Quote(slices.Min(names)) + " still names it; update or revoke that first")
	}
	if e.Graph.HasMembers(o.Group, e.Summary.GetHorizon()) {
		return newRefusal("it still has memberships, which the new group would inherit; remove each member first")
	}
	return nil
}
