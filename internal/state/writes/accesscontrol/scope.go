package accesscontrol

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/validation"
)

const (
	// maxScopeCount applies to one binding.
	maxScopeCount = 256
	scopesField   = "scopes"
)

func findFormat2Role(request *pb.RoleRequest) string {
	if role, _ := access.ParseRole(request.GetRole()); role.IsScoped() || role == access.RoleProvisioner {
		return fmt.Sprintf("the role %q", role)
	}
	return ""
}

func validateScopes(request *pb.RoleRequest, role access.Role) (failure *apierror.Error) {
	switch scopeCount := len(request.GetScopes()); {
	case scopeCount > 0 && !role.IsScoped():
		return apierror.NewInvalid(scopesField, "the role %q applies to all resources, and takes no scope", role)
	case scopeCount > maxScopeCount:
		return apierror.NewForField(apierror.LimitExceeded, scopesField, "has %d patterns, and the limit is %d", scopeCount, maxScopeCount)
	case request.GetMaxTtl() != nil && role != access.RoleIssuer:
		return apierror.NewInvalid("max_ttl", "applies only to the role %q", access.RoleIssuer)
	}
	for _, pattern := range request.GetScopes() {
		failure = cmp.Or(failure, model.ValidateResourcePattern(scopesField, pattern), model.ValidateSegmentWildcards(scopesField, pattern))
	}
	return cmp.Or(failure, validation.ValidateDuration("max_ttl", request.GetMaxTtl(), 1, entity.MaxMaxTTL))
}

// validateNewScopes accepts no default, because a default could only be unlimited.
func validateNewScopes(request *pb.RoleRequest) *apierror.Error {
	switch role, _ := access.ParseRole(request.GetRole()); {
	case role.IsScoped() && len(request.GetScopes()) == 0:
		return apierror.NewInvalid(scopesField, "the role %q needs at least one resource pattern; %q covers all", role, model.AllResources)
	case role == access.RoleIssuer && request.GetMaxTtl() == nil:
		return apierror.NewInvalid("max_ttl", "is required for the role %q", role)
	}
	return nil
}

// omitScopes returns a copy of scopes without those of patterns.
func omitScopes(scopes []*pb.RoleScope, patterns []string) []*pb.RoleScope {
	return slices.DeleteFunc(slices.Clone(scopes), func(scope *pb.RoleScope) bool { return slices.Contains(patterns, scope.Resource) })
}

// addScopes never lowers a max_ttl: only revocations are repeated after a data loss.
func addScopes(scopes []*pb.RoleScope, request *pb.RoleRequest) ([]*pb.RoleScope, *apierror.Error) {
	for _, scope := range scopes {
		if slices.Contains(request.Scopes, scope.Resource) && request.MaxTtl.AsDuration() < scope.MaxTtl.AsDuration() {
			return nil, apierror.NewForField(apierror.FailedPrecondition, "max_ttl", "%s is below the present %s for %s; remove that scope first",
				request.MaxTtl.AsDuration(), scope.MaxTtl.AsDuration(), model.Quote(scope.Resource))
		}
	}
	scopes = omitScopes(scopes, request.Scopes)
	for _, pattern := range entity.SortDistinct(request.Scopes) {
		scopes = append(scopes, &pb.RoleScope{Resource: pattern, MaxTtl: request.MaxTtl})
	}
	if len(scopes) > maxScopeCount {
		return nil, apierror.NewForField(apierror.LimitExceeded, scopesField,
			"the binding would have %d patterns, and the limit is %d", len(scopes), maxScopeCount)
	}
	return scopes, nil
}
