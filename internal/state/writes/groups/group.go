package groups

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/grants"
)

type createGroupOperation struct{ *pb.CreateGroupRequest }

// NewCreateGroup returns the operation of Write.CreateGroup.
func NewCreateGroup(request *pb.CreateGroupRequest) execution.Operation {
	return createGroupOperation{request}
}

func (o createGroupOperation) ValidateRequest() *apierror.Error {
	failure := cmp.Or(
		validation.ValidateStoredName(validation.GroupField, o.GetGroup()),
		model.ValidateText("description", o.GetDescription(), validation.MaxReasonBytes),
	)
	if entity.CountPrincipals(o.GetAdmins()) == 0 {
		return failure
	}
	if len(o.Admins.StoredGroups) > 0 {
		return apierror.NewInvalid("admins.stored_groups", "must be empty, because a stored group confers no authority over groups")
	}
	return cmp.Or(
		failure,
		validation.ValidatePrincipals("admins", o.GetAdmins()),
		validation.ValidatePrincipalWildcards("admins", o.GetAdmins()),
	)
}

// ExecuteWrite reuses a name only on request: scripts and exports that refer to the old group would give access to the new one.
func (o createGroupOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	e.Change.Group = o.Group
	if refusal := e.AuthorizeForName(access.CreateGroup, o.Group); refusal != nil {
		return refusal
	}
	if !entity.CoversPrincipals(&pb.Principals{Subjects: []string{e.Caller.GetSubject()}}, o.Admins) {
		if refusal := e.Authorize(access.CreateGroupForOthers, access.Cluster); refusal != nil {
			return refusal
		}
	}
	if other := e.Groups.GetGroup(o.Group); other.DeletedIndex != 0 {
		if refusal := o.checkNameReuse(e); refusal != nil {
			return refusal
		}
		e.Groups.DetachGroupRoot(o.Group)
	} else if other.CreatedIndex != 0 {
		return apierror.NewForField(apierror.FailedPrecondition, validation.GroupField, "group %s already exists", model.Quote(o.Group))
	}
	if refusal := e.Policy.CountTenantName(e.Caller, access.CreateGroup, o.Group); refusal != nil {
		return refusal
	}
	e.Groups.PutGroup(&pb.Group{
		Name: o.Group, Description: o.Description, Admins: entity.CanonicalizePrincipals(o.Admins),
		Creator: e.Caller.GetSubject(), CreatedIndex: e.Summary.Index, BelongsToTenant: e.Summary.Access.TenantNames.Contains(o.Group),
	})
	if slices.Contains(o.Admins.GetSubjects(), e.Caller.GetSubject()) {
		e.Groups.RecordCreatorAppointment(o.Group, e.IsAuthorized(access.AdministerAnyGroup, access.Cluster))
	}
	e.Change.Kind = pb.Change_GROUP_CREATED
	return nil
}

// findAuthorizedGroup returns the group of a write, and refuses a caller that may not use verb.
func findAuthorizedGroup(e *execution.Context, name string, verb *access.Verb) (*pb.Group, *apierror.Error) {
	e.Change.Group = name
	group, refusal := e.Groups.FindLiveGroup(validation.GroupField, name)
	e.Groups.DropFormerAdministrators(group)
	return group, cmp.Or(e.AuthorizeForName(verb, name), refusal)
}

type updateGroupOperation struct{ *pb.UpdateGroupRequest }

// NewUpdateGroup returns the operation of Write.UpdateGroup.
func NewUpdateGroup(request *pb.UpdateGroupRequest) execution.Operation {
	return updateGroupOperation{request}
}

func (o updateGroupOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(validation.ValidateStoredName(validation.GroupField, o.GetGroup()),
		model.ValidateText("description", o.GetDescription(), validation.MaxReasonBytes))
}

func (o updateGroupOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	group, refusal := findAuthorizedGroup(e, o.Group, access.UpdateGroup)
	if refusal == nil {
		group.Description = o.Description
		e.Groups.PutGroup(group)
	}
	return refusal
}

type deleteGroupOperation struct{ *pb.DeleteGroupRequest }

// NewDeleteGroup returns the operation of Write.DeleteGroup.
func NewDeleteGroup(request *pb.DeleteGroupRequest) execution.Operation {
	return deleteGroupOperation{request}
}

func (o deleteGroupOperation) ValidateRequest() *apierror.Error {
	return validation.ValidateStoredName(validation.GroupField, o.GetGroup())
}

// ExecuteWrite revokes what the group holds. Its members' memberships then lead to no grant, so the work does not depend on their number.
func (o deleteGroupOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	group, refusal := findAuthorizedGroup(e, o.Group, access.DeleteAnyGroup)
	if e.IsAuthorized(access.DeleteOwnGroup, access.Cluster) {
		refusal = e.Groups.RequireAdministrator(e.Caller, validation.GroupField, o.Group)
	}
	if refusal != nil {
		return refusal
	}
	group.DeletedIndex = e.Summary.Index
	e.Groups.PutGroup(group)
	e.Grants.RevokeGrantee(model.GetGroupKey(o.Group), e.NewGrantID(), e.NewRevocation())
	e.Grants.RevokeGroupRoot(o.Group, e.NewRevocation())
	grants.RevokeDependents(e, tables.DependencyTarget{Group: o.Group})
	if e.HasRule(migration.ImportBlocksCoverReusedNames) {
		e.Imports.BlockImports(model.GetGroupKey(o.Group))
	}
	e.Change.Kind, e.Change.Cascades = pb.Change_GROUP_DELETED, true
	return nil
}

func (o deleteGroupOperation) DescribeRemoval(*removals.Reporter, *pb.WriteResult) *pb.Removal {
	return removals.DescribeMatch(&pb.Removal{}, "deleted group %q, and ended its memberships, its grants, and any access "+
		"delegated or requested through it", o.Group)
}

// groupAdminOperation is what adding and removing an administrator have in common.
type groupAdminOperation struct{ *pb.GroupAdminRequest }

func (o groupAdminOperation) ValidateRequest() *apierror.Error {
	field := "subject"
	if o.GetCredentialGroup() != "" {
		field = "credential_group"
		if o.GetSubject() != "" {
			return apierror.NewInvalid(field, "cannot be combined with subject")
		}
	}
	name := o.getAdministrator().Name
	return cmp.Or(
		validation.ValidateStoredName(validation.GroupField, o.GetGroup()),
		model.ValidateSubject(field, name),
		model.ValidateSubjectWildcards(field, name),
	)
}

func (o groupAdminOperation) getAdministrator() access.Principal {
	return access.Principal{Name: cmp.Or(o.GetCredentialGroup(), o.GetSubject()), IsGroup: o.GetCredentialGroup() != ""}
}

// selectNames returns the sorted list in group that has or lacks the administrator.
func (o groupAdminOperation) selectNames(group *pb.Group) *[]string {
	if o.getAdministrator().IsGroup {
		return &group.Admins.Groups
	}
	return &group.Admins.Subjects
}

type addGroupAdminOperation struct{ groupAdminOperation }

// NewAddGroupAdmin returns the operation of Write.AddGroupAdmin.
func NewAddGroupAdmin(request *pb.GroupAdminRequest) execution.Operation {
	return addGroupAdminOperation{groupAdminOperation{request}}
}

// ExecuteWrite needs the admin role, because whoever grants to a group trusts its administrators.
func (o addGroupAdminOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	group, refusal := findAuthorizedGroup(e, o.Group, access.AddGroupAdmin)
	if refusal != nil {
		return refusal
	}
	names := o.selectNames(group)
	*names = entity.SortDistinct(append(*names, o.getAdministrator().Name))
	refusal = validation.ValidatePrincipals("admins", group.Admins)
	if refusal != nil {
		return refusal
	}
	e.Groups.PutGroup(group)
	e.Directory.RecordAdminsChange(o.Group, o.Subject)
	if o.Subject == group.Creator {
		e.Groups.RecordCreatorAppointment(o.Group, true)
	}
	return nil
}

type removeGroupAdminOperation struct{ groupAdminOperation }

// NewRemoveGroupAdmin returns the operation of Write.RemoveGroupAdmin.
func NewRemoveGroupAdmin(request *pb.GroupAdminRequest) execution.Operation {
	return removeGroupAdminOperation{groupAdminOperation{request}}
}

func (o removeGroupAdminOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	group, refusal := findAuthorizedGroup(e, o.Group, access.RemoveGroupAdmin)
	if refusal != nil {
		return refusal
	}
	names, administrator := o.selectNames(group), o.getAdministrator()
	position := slices.Index(*names, administrator.Name)
	if position < 0 {
		e.RecordRemoval(removals.DescribeNoMatch("%s was not an administrator of group %q; names are matched exactly", administrator, o.Group))
		return nil
	}
	*names = slices.Delete(*names, position, position+1)
	e.Groups.PutGroup(group)
	e.RecordRemoval(
		removals.DescribeMatch(&pb.Removal{}, "%s no longer administers group %q; the members that it added remain", administrator, o.Group),
	)
	return nil
}

func (removeGroupAdminOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	return result.GetRemoval()
}
