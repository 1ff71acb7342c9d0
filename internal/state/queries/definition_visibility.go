package queries

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// definitionVisibility decides which conditions and action sets one caller may read.
type definitionVisibility struct {
	reader     *Reader
	caller     *wire.Caller
	permission access.Permission
	// isHeldCondition and isHeldSet have the names on which the caller's grants depend. They are nil until readHeldNames.
	isHeldCondition, isHeldSet map[string]bool
}

func newDefinitionVisibility(r *Reader, caller *wire.Caller) *definitionVisibility {
	return &definitionVisibility{reader: r, caller: caller, permission: r.summary.Access.ResolvePermission(caller, access.ReadTenantNames)}
}

// canListName reports whether name is shared, or has the caller's prefix.
func (v *definitionVisibility) canListName(name string, belongsToTenant bool) bool {
	return v.reader.summary.Access.TenantNames.CanListName(&v.permission, name, belongsToTenant)
}

// canReadCondition accepts a caller with a role, unless the condition or a group in it is another tenant's, and one that holds it.
func (v *definitionVisibility) canReadCondition(condition *pb.Condition) bool {
	rules := v.reader.visibility
	hasRole := rules.hasPermission(v.caller, access.ExplainAnyCheck) || rules.hasPermission(v.caller, access.ReadGrant)
	if hasRole && v.canListName(condition.Name, false) && !slices.ContainsFunc(condition.RequiredGroups, func(group string) bool {
		return !v.canListName(group, v.reader.view.Groups.GetGroup(group).BelongsToTenant)
	}) {
		return true
	}
	v.readHeldNames()
	return v.isHeldCondition[condition.Name]
}

// canReadSet accepts a caller that may list the set, holds it, or may see an entitlement that names it.
func (v *definitionVisibility) canReadSet(name string, stored *wire.StoredActionSet) bool {
	if v.canListName(name, stored.BelongsToTenant) {
		return true
	}
	for source := range v.reader.summary.WalkEntitlements() {
		if slices.Contains(source.ActionSets, name) &&
			v.reader.visibility.isInScope(v.caller, source, pb.ListEntitlementsRequest_SCOPE_UNSPECIFIED) {
			return true
		}
	}
	v.readHeldNames()
	return v.isHeldSet[name]
}

// readHeldNames examines up to tables.MaxExaminedGrants unrevoked grants: the caller's own, and then those of its groups.
func (v *definitionVisibility) readHeldNames() {
	if v.isHeldSet != nil {
		return
	}
	v.isHeldCondition, v.isHeldSet = map[string]bool{}, map[string]bool{}
	view, floor, examinedCount := v.reader.view, v.reader.summary.Floor, 0
	snapshot := view.Graph.OpenSnapshot(view.Summary.GetHorizon(), model.Interval{Earliest: floor, Latest: floor})
	defer snapshot.Close()
	buckets := view.Listings.ListSearchedBuckets(false)
	for _, grantee := range snapshot.ListGrantees(v.caller.GetSubject()) {
		for g := range view.WalkGrants(view.Listings.MergeListing(buckets, keyspace.NewListing(keyspace.ListingBySubject, grantee), model.ID{})) {
			if examinedCount++; examinedCount > tables.MaxExaminedGrants {
				return
			}
			if g.Subject != grantee || g.GetValidity().ExpiresAt <= floor || view.Grants.GetRevokedIndex(g.ID) != 0 {
				continue
			}
			for _, name := range snapshot.EvaluateConditions(g.ID, index.ConditionQuery{SkipsExpressions: true}).Names {
				v.isHeldCondition[name] = true
			}
			for _, name := range listFollowedSets(view, g) {
				v.isHeldSet[name] = true
			}
		}
	}
}
