package validation

import (
	"cmp"
	"fmt"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
)

// ValidateNewNames refuses a write that would give authority to, or deny, a name with a typing error that is hard to see,
// and that no check would match. Earlier releases stored such names, so Apply, checks and removals accept them.
func ValidateNewNames(write *pb.Write) *apierror.Error {
	switch op := write.GetOperation().(type) {
	case *pb.Write_Grant:
		return cmp.Or(ValidateUnpadded("subject", op.Grant.GetSubject()), validateScopeNames("", op.Grant))
	case *pb.Write_Delegate:
		return cmp.Or(ValidateUnpadded("subject", op.Delegate.GetSubject()), validateScopeNames("", op.Delegate))
	case *pb.Write_RequestAccess:
		return validateScopeNames("", op.RequestAccess)
	case *pb.Write_CreateEntitlement:
		return validateEntitlementNames(op.CreateEntitlement.GetEntitlement())
	case *pb.Write_UpdateEntitlement:
		return validateEntitlementNames(op.UpdateEntitlement.GetEntitlement())
	case *pb.Write_AddRole:
		return cmp.Or(ValidateUnpadded("subject", op.AddRole.GetSubject()), ValidateUnpadded(GroupField, op.AddRole.GetGroup()),
			validateElements("scopes", op.AddRole.GetScopes(), ValidateUnpadded))
	case *pb.Write_CreateGroup:
		return cmp.Or(ValidateUnpadded(GroupField, op.CreateGroup.GetGroup()), validatePrincipalNames("admins", op.CreateGroup.GetAdmins()))
	case *pb.Write_AddGroupAdmin:
		return cmp.Or(ValidateUnpadded("subject", op.AddGroupAdmin.GetSubject()),
			ValidateUnpadded("credential_group", op.AddGroupAdmin.GetCredentialGroup()))
	case *pb.Write_AddMember:
		return ValidateUnpadded("subject", op.AddMember.GetSubject())
	case *pb.Write_PutActionSet:
		return cmp.Or(validateListable("name", op.PutActionSet.GetName()),
			validateElements("actions", op.PutActionSet.GetActions(), validateListable))
	case *pb.Write_PutDenyRule:
		return cmp.Or(ValidateUnpadded("name", op.PutDenyRule.GetName()), validateScopeNames("", op.PutDenyRule))
	case *pb.Write_PutCondition:
		return ValidateUnpadded("name", op.PutCondition.GetName())
	case *pb.Write_SetQuota:
		if op.SetQuota.GetClearLimit() {
			return nil
		}
		return ValidateUnpadded("subject", op.SetQuota.GetSubject())
	default:
		return nil
	}
}

// ValidateUnpadded refuses a name that starts or ends with white space.
func ValidateUnpadded(field, name string) *apierror.Error {
	if model.IsPadded(name) {
		return apierror.NewInvalid(field, "%s starts or ends with white space; names are matched exactly, so remove it", model.Quote(name))
	}
	return nil
}

// validateListable checks the name of an action or an action set, which people write in comma-separated lists.
func validateListable(field, name string) *apierror.Error {
	if strings.Contains(name, ",") {
		return apierror.NewInvalid(field, "%s has a comma, expected one name", model.Quote(name))
	}
	return ValidateUnpadded(field, name)
}

func validateElements(field string, names []string, validateElement func(field, name string) *apierror.Error) *apierror.Error {
	for index, name := range names {
		if validateElement(field, name) != nil {
			// The element's field name allocates, so only a failure builds it.
			return validateElement(fmt.Sprintf("%s[%d]", field, index), name)
		}
	}
	return nil
}

func validateScopeNames(fieldPrefix string, s entity.Scope) *apierror.Error {
	return cmp.Or(ValidateUnpadded(fieldPrefix+"resource", s.GetResource()),
		validateElements(fieldPrefix+"actions", s.GetActions(), validateListable))
}

// validatePrincipalNames omits the stored groups, whose existence is checked.
func validatePrincipalNames(field string, principals *pb.Principals) *apierror.Error {
	return cmp.Or(validateElements(field+".subjects", principals.GetSubjects(), ValidateUnpadded),
		validateElements(field+".groups", principals.GetGroups(), ValidateUnpadded))
}

func validateEntitlementNames(definition *pb.Entitlement) *apierror.Error {
	failure := cmp.Or(validateScopeNames("entitlement.", definition),
		validatePrincipalNames("entitlement.requesters", definition.GetRequesters()),
		validatePrincipalNames("entitlement.approvers", definition.GetApprovers()))
	for index, part := range definition.GetAdditionalResources() {
		failure = cmp.Or(failure, validateScopeNames(fmt.Sprintf("entitlement.additional_resources[%d].", index), part))
	}
	return failure
}

// ClearStoredNames empties each name of definition that present has in the same role, so that ValidateNewNames accepts it.
func ClearStoredNames(definition *pb.Entitlement, present entity.Entitlement) {
	clearNames := func(names, storedNames []string) {
		for index, name := range names {
			if entity.ContainsSorted(storedNames, name) {
				names[index] = ""
			}
		}
	}
	clearNames(definition.Requesters.GetSubjects(), present.Requesters.GetSubjects())
	clearNames(definition.Requesters.GetGroups(), present.Requesters.GetGroups())
	clearNames(definition.Approvers.GetSubjects(), present.Approvers.GetSubjects())
	clearNames(definition.Approvers.GetGroups(), present.Approvers.GetGroups())
	for _, stored := range present.ListParts() {
		clearScope := func(resource *string, actions []string) {
			if clearNames(actions, stored.Actions); *resource == stored.Resource {
				*resource = ""
			}
		}
		clearScope(&definition.Resource, definition.Actions)
		for _, part := range definition.AdditionalResources {
			clearScope(&part.Resource, part.Actions)
		}
	}
}
