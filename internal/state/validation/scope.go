package validation

import (
	"cmp"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
)

// ValidateScopeWildcards refuses a "*" in the resource or an action where it is not a wildcard.
func ValidateScopeWildcards(fieldPrefix string, s entity.Scope) *apierror.Error {
	return cmp.Or(
		model.ValidateSegmentWildcards(fieldPrefix+"resource", s.GetResource()),
		model.ValidateActionWildcards(fieldPrefix+"actions", s.GetActions()),
	)
}

// FindScopeFeature names what format 1 lacks to store the given access, or returns "".
func FindScopeFeature(resource string, actionSets []string) string {
	switch {
	case len(actionSets) > 0:
		return ActionSetsField
	case model.NewPattern(resource).HasWildcards:
		return `a "*" segment in resource`
	default:
		return ""
	}
}
