package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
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

// CanGrantToGroup is false for the group of a tenant to which caller has no relation.
// A grant to that group would let the auditors of the grant's resource list its members.
func (t GroupTable) CanGrantToGroup(caller *wire.Caller, group *pb.Group) bool {
	policy := t.view.Summary.Access
	if !group.BelongsToTenant && !policy.TenantNames.Contains(group.Name) ||
		policy.IsAuthorizedForName(caller, access.ReadTenantNames, group.Name) || t.IsListedAdministrator(caller, group) {
		return true
	}
	_, isMember := t.FindPathAtFloor(caller.GetSubject(), group.Name)
	return isMember
}
