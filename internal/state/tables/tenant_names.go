package tables

import (
	"cmp"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// A deleted group or action set keeps its key, so these limit all names that have been created under one prefix.
const (
	MaxTenantGroupCount     = 100_000
	MaxTenantActionSetCount = 1000
)

// CountTenantName counts a new stored group or action set against the name prefix through which
// caller may use verb, and refuses it at the limit. It counts nothing for an admin or a provisioner.
func (w PolicyWriter) CountTenantName(caller *wire.Caller, verb *access.Verb, name string) *apierror.Error {
	permission := w.transaction.Summary.Access.ResolvePermission(caller, verb)
	prefix := permission.FindNamePrefix(name)
	if prefix == "" {
		return nil
	}
	key, counts := newProvisioningKey(infixNameCounts, prefix), &wire.StoredNameCounts{}
	w.transaction.getValue(key, counts)
	count, limit, kind := &counts.ActionSetCount, uint32(MaxTenantActionSetCount), "action sets"
	if verb == access.CreateGroup {
		count, limit, kind = &counts.GroupCount, MaxTenantGroupCount, "groups"
	}
	if *count >= limit {
		return apierror.New(apierror.LimitExceeded,
			"issuers have created the limit of %d %s with the prefix %s; an admin can create more", limit, kind, model.Quote(prefix))
	}
	*count++
	w.transaction.putValue(key, counts)
	return nil
}

// HasCreatedNames reports whether an issuer has ever created a stored group or an action set through prefix.
func (w PolicyWriter) HasCreatedNames(prefix string) bool {
	counts := &wire.StoredNameCounts{}
	if prefix != "" {
		w.transaction.getValue(newProvisioningKey(infixNameCounts, prefix), counts)
	}
	return counts.GroupCount+counts.ActionSetCount > 0
}

// putFormerScopes records the scopes with a name prefix that the binding of principal to role has, and that are not in next.
func (w PolicyWriter) putFormerScopes(principal access.Principal, role access.Role, next []*pb.RoleScope) {
	if !w.transaction.HasRule(migration.NamePrefixesDoNotOverlap) {
		return
	}
	for _, scope := range w.transaction.Summary.Access.GetScopes(principal, role) {
		isSame := func(other *pb.RoleScope) bool {
			return other.Resource == scope.Resource && other.NamePrefix == scope.NamePrefix
		}
		if scope.NamePrefix != "" && !slices.ContainsFunc(next, isSame) {
			w.getMutableAccess().TenantNames.AddFormerScope(scope.NamePrefix, scope.Resource)
			w.transaction.putKey(newProvisioningKey(infixFormerScope, scope.NamePrefix+"\x00"+scope.Resource))
		}
	}
}

func (l loader) loadFormerScopes(policy *access.Policy) {
	keyPrefix := newProvisioningKey(infixFormerScope, "")
	l.scanPrefix(keyPrefix, func(key, _ []byte) bool {
		prefix, pattern, _ := strings.Cut(string(key[len(keyPrefix):]), "\x00")
		policy.TenantNames.AddFormerScope(prefix, pattern)
		return true
	})
}

// authorizeReference refuses a write whose field names the group of a tenant to which caller has no relation, whether or not it exists.
// A grant, a condition or an entitlement with that group would let the caller's own auditors and checkers find its members.
func (t GroupTable) authorizeReference(caller *wire.Caller, field string, group *pb.Group, name string) *apierror.Error {
	policy := t.view.Summary.Access
	if !group.BelongsToTenant && !policy.TenantNames.Contains(name) ||
		policy.IsAuthorizedForName(caller, access.ReadTenantNames, name) || t.IsListedAdministrator(caller, group) {
		return nil
	}
	if _, isMember := t.FindPathAtFloor(caller.GetSubject(), name); isMember {
		return nil
	}
	return apierror.NewForField(apierror.PermissionDenied, field,
		"the name %s belongs to a tenant, and %s neither has its name prefix nor is in that group",
		model.Quote(name), model.Quote(caller.GetSubject()))
}

// CheckGroupUse refuses a group that is not live, or to whose members caller may not give access.
func (t GroupTable) CheckGroupUse(caller *wire.Caller, field, name string) *apierror.Error {
	group, refusal := t.FindLiveGroup(field, name)
	return cmp.Or(t.authorizeReference(caller, field, group, name), refusal)
}

// AuthorizeCondition is authorizeReference for the required groups of the condition with name, which can be empty or unknown.
func (t GroupTable) AuthorizeCondition(caller *wire.Caller, field, name string) (refusal *apierror.Error) {
	if name == "" {
		return nil
	}
	if position, exists := t.view.Summary.searchCondition(name); exists {
		for _, group := range t.view.Summary.conditions[position].RequiredGroups {
			refusal = cmp.Or(refusal, t.authorizeReference(caller, field, t.GetGroup(group), group))
		}
	}
	return refusal
}
