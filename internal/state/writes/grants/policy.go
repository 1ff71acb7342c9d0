package grants

import (
	"cmp"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/validation"
)

const conditionField = "condition"

func validatePolicyFields(request grantRequest) *apierror.Error {
	if request.GetGroup() == model.EveryoneGroup && request.GetDelegationDepth() > 0 {
		return apierror.NewInvalid("delegation_depth", "is %d, expected 0 for a grant to everyone", request.GetDelegationDepth())
	}
	if request.GetCondition() == "" {
		return nil
	}
	return validation.ValidateName(conditionField, request.GetCondition())
}

func findPolicyFeature(request grantRequest) string {
	switch {
	case request.GetCondition() != "":
		return conditionField
	case request.GetGroup() == model.EveryoneGroup:
		return "a grant to everyone"
	default:
		return ""
	}
}

func (o grantOperation) FindFormat5Feature() string {
	return cmp.Or(findPolicyFeature(o), validation.FindOwnerFeature(o))
}

func (o delegateOperation) FindFormat5Feature() string { return findPolicyFeature(o) }

// listInheritedConditions returns the conditions that a delegation from parent inherits.
func listInheritedConditions(parent entity.Grant) []string {
	if parent.Condition == "" {
		return parent.InheritedConditions
	}
	return model.CanonicalizeActions(append([]string{parent.Condition}, parent.InheritedConditions...))
}
