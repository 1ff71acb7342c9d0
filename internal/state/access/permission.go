package access

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// Permission is where one caller may use one verb. The zero value permits nothing.
type Permission struct {
	IsUnlimited bool
	// Patterns and NamePrefixes are empty if IsUnlimited.
	Patterns     []model.Pattern
	NamePrefixes []string
	// foreignPrefixes start with one of NamePrefixes, but belong to other tenants.
	foreignPrefixes []string
}

// ResolvePermission returns the answers of IsAuthorized and IsAuthorizedForName for all resources
// and names, for a caller that needs many of them. It allocates only for a caller with scopes.
func (p *Policy) ResolvePermission(caller *wire.Caller, verb *Verb) (permission Permission) {
	if isAuthorizedEverywhere(p, caller, verb) {
		return Permission{IsUnlimited: true}
	}
	for _, role := range verb.scopedRoles {
		for _, scope := range p.walkScopes(caller, role) {
			permission.Patterns = append(permission.Patterns, model.NewPattern(scope.Resource))
		}
	}
	var holder Permission
	for _, role := range verb.namingRoles {
		for _, scope := range p.walkScopes(caller, role) {
			holder.Patterns = append(holder.Patterns, model.NewPattern(scope.Resource))
			if scope.NamePrefix != "" && !slices.Contains(permission.NamePrefixes, scope.NamePrefix) {
				permission.NamePrefixes = append(permission.NamePrefixes, scope.NamePrefix)
			}
		}
	}
	if holder.NamePrefixes = permission.NamePrefixes; p.TenantNames.SeparatesNestedPrefixes {
		permission.foreignPrefixes = p.TenantNames.listForeignPrefixes(&holder)
	}
	return permission
}

// IsEmpty reports whether p permits nothing.
func (p *Permission) IsEmpty() bool {
	return !p.IsUnlimited && len(p.Patterns)+len(p.NamePrefixes) == 0
}

// Covers reports whether p applies to every path of resource.
func (p *Permission) Covers(resource model.Pattern) bool {
	return p.IsUnlimited ||
		resource != Cluster && slices.ContainsFunc(p.Patterns, func(scope model.Pattern) bool { return scope.Covers(resource) })
}

// Intersects reports whether p applies to some path of resource.
func (p *Permission) Intersects(resource model.Pattern) bool {
	return p.IsUnlimited || resource != Cluster && slices.ContainsFunc(p.Patterns, resource.Intersects)
}

// CoversName reports whether p applies to the stored group or the action set with name.
func (p *Permission) CoversName(name string) bool {
	return p.IsUnlimited || p.FindNamePrefix(name) != ""
}

// FindNamePrefix returns the first of NamePrefixes with which name starts, unless a longer prefix gives name to another tenant, or "".
func (p *Permission) FindNamePrefix(name string) string {
	for _, prefix := range p.NamePrefixes {
		takesName := func(foreign string) bool { return len(foreign) > len(prefix) && strings.HasPrefix(name, foreign) }
		if strings.HasPrefix(name, prefix) && !slices.ContainsFunc(p.foreignPrefixes, takesName) {
			return prefix
		}
	}
	return ""
}

// CoversChange reports whether change concerns a resource, a stored group or an action set to which p applies.
// A change of a wider pattern counts, because it changes access within p.
func (p *Permission) CoversChange(change *pb.Change) bool {
	switch {
	case change.GetResource() != "":
		return p.Intersects(model.Pattern{Text: change.Resource, HasWildcards: change.HasWildcards})
	case change.GetKind() == pb.Change_ACTION_SET_CHANGED:
		return slices.ContainsFunc(change.ActionSets, p.CoversName)
	default:
		return p.CoversName(change.GetGroup())
	}
}

// IsEqual reports whether p and other have the same fields.
func (p *Permission) IsEqual(other *Permission) bool {
	return p.IsUnlimited == other.IsUnlimited && slices.Equal(p.Patterns, other.Patterns) &&
		slices.Equal(p.NamePrefixes, other.NamePrefixes) && slices.Equal(p.foreignPrefixes, other.foreignPrefixes)
}

var (
	errForeignSubject = apierror.NewForField(apierror.PermissionDenied, "subject", "checking another subject requires the checker role")
	// ErrOutsideScopes refuses a check or a session of a checker with scopes.
	ErrOutsideScopes = apierror.NewForField(apierror.PermissionDenied, "resource", "is outside the scopes of the caller's checker role")
)

// CoversQuery reports whether caller, whose permission for CheckAnySubject is p or nil, may check query.
func (p *Permission) CoversQuery(caller *wire.Caller, query *model.Query) bool {
	return IsOwnQuery(caller.GetSubject(), query) || p != nil && p.CoversResources(query)
}

// IsOwnQuery reports whether subject may check query without a role. The answer to a query
// that reaches further resources would reveal their deny rules.
func IsOwnQuery(subject string, query *model.Query) bool {
	if query.Subject != subject {
		return false
	}
	reach, _ := query.Context.GetReach()
	return len(reach.Resources) == 0
}

// CoversResources reports whether p applies to the resource of query, and to the further ones that it reaches.
func (p *Permission) CoversResources(query *model.Query) bool {
	reach, _ := query.Context.GetReach()
	return p.Covers(model.Pattern{Text: query.Resource}) &&
		!slices.ContainsFunc(reach.Resources, func(reached string) bool { return !p.Covers(model.NewPattern(reached)) })
}

// GetQueryRefusal returns the error for a check for which CoversQuery is false.
func (p *Permission) GetQueryRefusal() *apierror.Error {
	if p == nil {
		return errForeignSubject
	}
	return ErrOutsideScopes
}
