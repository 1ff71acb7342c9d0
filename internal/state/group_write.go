package state

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
)

type createGroupOperation struct{ *pb.CreateGroupRequest }

func (o createGroupOperation) validate() *apierror.Error {
	failure := cmp.Or(validateStoredName(groupField, o.GetGroup()), model.ValidateText("description", o.GetDescription(), maxReasonBytes))
	if countPrincipals(o.GetAdmins()) == 0 {
		return failure
	}
	if len(o.Admins.StoredGroups) > 0 {
		return apierror.NewInvalid("admins.stored_groups", "must be empty, because a stored group confers no authority over groups")
	}
	return cmp.Or(failure, validatePrincipals("admins", o.GetAdmins()), validatePrincipalWildcards("admins", o.GetAdmins()))
}

// execute never reuses a name: scripts and exports that refer to the old group would give access to the new one.
func (o createGroupOperation) execute(e *execution) *apierror.Error {
	e.change.Group = o.Group
	if refusal := requireAdminOrProvisioner(e, "create a group"); refusal != nil {
		return refusal
	}
	if !coversPrincipals(&pb.Principals{Subjects: []string{e.caller.GetSubject()}}, o.Admins) {
		if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "appoint another administrator of a group"); refusal != nil {
			return refusal
		}
	}
	if other := e.groups.getGroup(o.Group); other.DeletedIndex != 0 {
		return apierror.NewForField(apierror.FailedPrecondition, groupField,
			"group %s was deleted, and a name is never used again", model.Quote(o.Group))
	} else if other.CreatedIndex != 0 {
		return apierror.NewForField(apierror.FailedPrecondition, groupField, "group %s already exists", model.Quote(o.Group))
	}
	e.putValue(newGroupKey(o.Group), &pb.Group{
		Name: o.Group, Description: o.Description, Admins: canonicalizePrincipals(o.Admins),
		Creator: e.caller.GetSubject(), CreatedIndex: e.summary.Index,
	})
	e.change.Kind = pb.Change_GROUP_CREATED
	return nil
}

// findGroupAsAdmin returns the group of a write that only the admin role permits. action completes the error message.
func findGroupAsAdmin(e *execution, name, action string) (*pb.Group, *apierror.Error) {
	e.change.Group = name
	group, refusal := e.groups.findLiveGroup(groupField, name)
	e.groups.dropFormerAdministrators(group)
	return group, cmp.Or(e.summary.Access.RequireRole(e.caller, access.RoleAdmin, action), refusal)
}

type deleteGroupOperation struct{ *pb.DeleteGroupRequest }

func (o deleteGroupOperation) validate() *apierror.Error {
	return validateStoredName(groupField, o.GetGroup())
}

// execute revokes what the group holds. Its members' memberships then lead to no grant, so the work does not depend on their number.
func (o deleteGroupOperation) execute(e *execution) *apierror.Error {
	group, refusal := findGroupAsAdmin(e, o.Group, "delete a group")
	if e.summary.Access.HasRole(e.caller, access.RoleProvisioner) {
		refusal = e.groups.requireAdministrator(e.caller, groupField, o.Group)
	}
	if refusal != nil {
		return refusal
	}
	group.DeletedIndex = e.summary.Index
	e.putValue(newGroupKey(o.Group), group)
	e.grantWriter.revokeHolder(model.GetGroupKey(o.Group))
	e.grantWriter.revokeAnchor(o.Group)
	e.change.Kind, e.change.Cascades = pb.Change_GROUP_DELETED, true
	return nil
}

func (o deleteGroupOperation) describeRemoval(*removalReporter, *pb.WriteResult) *pb.Removal {
	return describeMatch(&pb.Removal{}, "deleted group %q, and ended its memberships, its grants, and any access "+
		"delegated or requested through it", o.Group)
}

// groupAdminOperation is what appointing and removing an administrator have in common.
type groupAdminOperation struct{ *pb.GroupAdminRequest }

func (o groupAdminOperation) validate() *apierror.Error {
	field := "subject"
	if o.GetCredentialGroup() != "" {
		if field = "credential_group"; o.GetSubject() != "" {
			return apierror.NewInvalid(field, "cannot be combined with subject")
		}
	}
	name := o.getAdministrator().Name
	return cmp.Or(
		validateStoredName(groupField, o.GetGroup()),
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

// execute needs the admin role, because whoever grants to a group trusts its administrators.
func (o addGroupAdminOperation) execute(e *execution) *apierror.Error {
	group, refusal := findGroupAsAdmin(e, o.Group, "appoint an administrator of a group")
	if refusal != nil {
		return refusal
	}
	names := o.selectNames(group)
	*names = sortDistinct(append(*names, o.getAdministrator().Name))
	if refusal = validatePrincipals("admins", group.Admins); refusal == nil {
		e.putValue(newGroupKey(o.Group), group)
		e.recordAppointment(o.Group)
	}
	return refusal
}

type removeGroupAdminOperation struct{ groupAdminOperation }

func (o removeGroupAdminOperation) execute(e *execution) *apierror.Error {
	group, refusal := findGroupAsAdmin(e, o.Group, "remove an administrator of a group")
	if refusal != nil {
		return refusal
	}
	names, administrator := o.selectNames(group), o.getAdministrator()
	position := slices.Index(*names, administrator.Name)
	if position < 0 {
		e.recordRemoval(describeNoMatch("%s was not an administrator of group %q; names are matched exactly", administrator, o.Group))
		return nil
	}
	*names = slices.Delete(*names, position, position+1)
	e.putValue(newGroupKey(o.Group), group)
	e.recordRemoval(
		describeMatch(&pb.Removal{}, "%s no longer administers group %q; the members that it added remain", administrator, o.Group),
	)
	return nil
}

func (removeGroupAdminOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	return result.GetRemoval()
}
