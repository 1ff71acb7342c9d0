package manifest

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// An entitlement that an issuer has defined keeps that author when a file adopts it, and no update revives it once the author has left.

// listPlannedBindings returns the role with key as the plan leaves it. A declared role that the plan omits has its own report.
func listPlannedBindings(p *planner, key string) (bindings []*pb.RoleBinding) {
	if items := p.itemsByKey[key]; len(items) > 0 {
		return []*pb.RoleBinding{items[0].Spec.(*pb.RoleBinding)}
	}
	if !p.isPruned(key) {
		for _, record := range p.state.recordsByKey[key] {
			bindings = append(bindings, record.Spec.(*pb.RoleBinding))
		}
	}
	return bindings
}

func exceedsScopes(definition *pb.Entitlement, scopes []*pb.RoleScope) bool {
	maxTTL := cmp.Or(definition.MaxTtl.AsDuration(), entity.DefaultMaxTTL)
	entitlement := entity.Entitlement{Entitlement: definition}
	return slices.ContainsFunc(entitlement.ListParts(), func(part *pb.ResourceAccess) bool {
		return !slices.ContainsFunc(scopes, func(scope *pb.RoleScope) bool {
			return model.NewPattern(scope.Resource).Covers(entity.GetPartPattern(part)) && scope.MaxTtl.AsDuration() >= maxTTL
		})
	})
}

// findDepartedAuthor returns the author of stored, which can be nil, if that is suspended, is unconfirmed or will lack the scope.
func findDepartedAuthor(p *planner, item Item, stored *pb.Entitlement) (subject string) {
	if stored.GetIssuer() == nil {
		return ""
	}
	entitlement := entity.Entitlement{Entitlement: stored}
	subject = entitlement.ResolveAuthor().GetSubject()
	bindings := []*pb.RoleBinding{{Role: "issuer", Subject: subject}, {Role: "admin", Subject: subject}}
	for _, group := range stored.Issuer.Groups {
		bindings = append(bindings, &pb.RoleBinding{Role: "issuer", Group: group}, &pb.RoleBinding{Role: "admin", Group: group})
	}
	var scopes []*pb.RoleScope
	isAdmin := false
	for _, binding := range bindings {
		for _, planned := range listPlannedBindings(p, Item{Kind: Role, Spec: binding}.GetKey()) {
			scopes, isAdmin = append(scopes, planned.Scopes...), isAdmin || binding.Role == "admin"
		}
	}
	// A plan can narrow the entitlement together with the role.
	lacksScope := !isAdmin && exceedsScopes(stored, scopes) && exceedsScopes(item.Spec.(*pb.Entitlement), scopes)
	if lacksScope || p.state.isSuspended(subject) || p.state.unconfirmedSubjects[model.LowercaseASCII(subject)] {
		return subject
	}
	return ""
}

// revivesEntitlement reports whether the plan must replace stored, which can be nil, because of its author.
func revivesEntitlement(p *planner, item Item, stored *pb.Entitlement) bool {
	return p.RestoreRevoked && findDepartedAuthor(p, item, stored) != ""
}

// reportDepartedAuthor takes the stored object of item, or nil. The end of an author's rights counts as a revocation by hand.
func reportDepartedAuthor(p *planner, item Item, stored *pb.Entitlement) {
	// The state for a plan without an owner has no roles.
	if refusal := p.state.refusalsByKey[item.GetKey()]; refusal != "" && p.Owner == "" && !p.needsReplacement(item, stored) {
		p.Warnings = append(p.Warnings, fmt.Sprintf("%s refuses all requests: the %s; remove the resource, or replace it with -replace",
			item.GetKey(), refusal))
	}
	if author := findDepartedAuthor(p, item, stored); author != "" && p.Owner != "" && !p.needsReplacement(item, stored) {
		p.Withheld = append(p.Withheld, fmt.Sprintf("line %d: %s refuses all requests, because its author %q may no longer issue it; "+
			"remove the item, or give --restore-revoked to replace it", item.Line, item.GetKey(), author))
	}
}
