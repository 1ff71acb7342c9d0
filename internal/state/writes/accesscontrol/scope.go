package accesscontrol

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/validation"
)

const (
	// maxScopeCount applies to one binding.
	maxScopeCount   = 256
	scopesField     = "scopes"
	namePrefixField = "name_prefix"
)

func findFormat2Role(request *pb.RoleRequest) string {
	if role, _ := access.ParseRole(request.GetRole()); role.IsScoped() || role == access.RoleProvisioner {
		return fmt.Sprintf("the role %q", role)
	}
	return ""
}

// findFormat5Field returns the field of request that only format 5 stores, or "".
func findFormat5Field(request *pb.RoleRequest) string {
	switch role, _ := access.ParseRole(request.GetRole()); {
	case request.GetNamePrefix() != "":
		return namePrefixField
	case role.HasOptionalScopes() && len(request.GetScopes()) > 0:
		return fmt.Sprintf("a scope of the role %q", role)
	default:
		return ""
	}
}

func validateNamePrefix(request *pb.RoleRequest, role access.Role) *apierror.Error {
	switch prefix := request.GetNamePrefix(); {
	case prefix == "":
		return nil
	case role != access.RoleIssuer && !role.HasOptionalScopes():
		return apierror.NewInvalid(
			namePrefixField,
			"applies only to the roles %q, %q and %q",
			access.RoleIssuer,
			access.RoleAuditor,
			access.RoleChecker,
		)
	case len(request.GetScopes()) == 0:
		return apierror.NewInvalid(namePrefixField, "requires scopes")
	case len(prefix) < 2 || !strings.ContainsAny(prefix[len(prefix)-1:], access.NamePrefixEnds):
		return apierror.NewInvalid(namePrefixField, `is %s, expected a name followed by one of the characters %q, such as "acme."`,
			model.Quote(prefix), access.NamePrefixEnds)
	default:
		return cmp.Or(validation.ValidateActionSetName(namePrefixField, prefix), validation.ValidateUnpadded(namePrefixField, prefix))
	}
}

func validateScopes(request *pb.RoleRequest, role access.Role) (failure *apierror.Error) {
	switch scopeCount := len(request.GetScopes()); {
	case scopeCount > 0 && !role.IsScoped() && !role.HasOptionalScopes():
		return apierror.NewInvalid(scopesField, "the role %q applies to all resources, and takes no scope", role)
	case scopeCount > maxScopeCount:
		return apierror.NewForField(apierror.LimitExceeded, scopesField, "has %d patterns, and the limit is %d", scopeCount, maxScopeCount)
	case request.GetMaxTtl() != nil && role != access.RoleIssuer:
		return apierror.NewInvalid("max_ttl", "applies only to the role %q", access.RoleIssuer)
	}
	for _, pattern := range request.GetScopes() {
		failure = cmp.Or(failure, model.ValidateResourcePattern(scopesField, pattern), model.ValidateSegmentWildcards(scopesField, pattern))
	}
	return cmp.Or(failure, validateNamePrefix(request, role), validation.ValidateDuration("max_ttl", request.GetMaxTtl(), 1, entity.MaxMaxTTL))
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

// checkNotUnscoped refuses to add scopes to, or remove them from, a binding that applies to all resources.
func checkNotUnscoped(policy *access.Policy, request *pb.RoleRequest) *apierror.Error {
	role, _ := access.ParseRole(request.Role)
	if principal := getRolePrincipal(request); len(request.Scopes) > 0 && policy.HasUnscopedBinding(principal, role) {
		return apierror.NewForField(apierror.FailedPrecondition, scopesField,
			"%s has the role %q on all resources; to limit it, remove the role without scopes and add it with them", principal, role)
	}
	return nil
}

// addScopes never lowers a max_ttl or replaces a name prefix: only revocations are repeated after a data loss.
// A request without scopes gives the role on all resources.
func addScopes(scopes []*pb.RoleScope, request *pb.RoleRequest) ([]*pb.RoleScope, *apierror.Error) {
	if len(request.Scopes) == 0 {
		return nil, nil
	}
	for _, scope := range scopes {
		if slices.Contains(request.Scopes, scope.Resource) && scope.NamePrefix != "" && scope.NamePrefix != request.NamePrefix {
			return nil, apierror.NewForField(
				apierror.FailedPrecondition,
				namePrefixField,
				"is %s, and %s has the prefix %s; repeat it, or remove that scope first",
				model.Quote(request.NamePrefix),
				model.Quote(scope.Resource),
				model.Quote(scope.NamePrefix),
			)
		}
		if slices.Contains(request.Scopes, scope.Resource) && request.MaxTtl.AsDuration() < scope.MaxTtl.AsDuration() {
			return nil, apierror.NewForField(apierror.FailedPrecondition, "max_ttl", "%s is below the present %s for %s; remove that scope first",
				request.MaxTtl.AsDuration(), scope.MaxTtl.AsDuration(), model.Quote(scope.Resource))
		}
	}
	scopes = omitScopes(scopes, request.Scopes)
	for _, pattern := range entity.SortDistinct(request.Scopes) {
		scopes = append(scopes, &pb.RoleScope{Resource: pattern, MaxTtl: request.MaxTtl, NamePrefix: request.NamePrefix})
	}
	if len(scopes) > maxScopeCount {
		return nil, apierror.NewForField(apierror.LimitExceeded, scopesField,
			"the binding would have %d patterns, and the limit is %d", len(scopes), maxScopeCount)
	}
	return scopes, nil
}
