package manifest

import (
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// An entitlement that an issuer has defined keeps that author when a file adopts it, and no update revives it once the author has left.

// findDepartedAuthor returns the author of stored, which can be nil, if that is suspended, is unconfirmed or lacks the scope.
func (s *State) findDepartedAuthor(stored *pb.Entitlement) (subject string) {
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
		for _, record := range s.recordsByKey[Item{Kind: Role, Spec: binding}.GetKey()] {
			scopes, isAdmin = append(scopes, record.Spec.(*pb.RoleBinding).Scopes...), isAdmin || binding.Role == "admin"
		}
	}
	lacksScope := !isAdmin && slices.ContainsFunc(entitlement.ListParts(), func(part *pb.ResourceAccess) bool {
		return !slices.ContainsFunc(scopes, func(scope *pb.RoleScope) bool {
			return model.NewPattern(scope.Resource).Covers(entity.GetPartPattern(part)) && scope.MaxTtl.AsDuration() >= stored.MaxTtl.AsDuration()
		})
	})
	if lacksScope || s.isSuspended(subject) || s.unconfirmedSubjects[model.LowercaseASCII(subject)] {
		return subject
	}
	return ""
}

// revivesEntitlement reports whether the plan must replace stored, which can be nil, because of its author.
func revivesEntitlement(p *planner, stored *pb.Entitlement) bool {
	return p.RestoreRevoked && p.state.findDepartedAuthor(stored) != ""
}

// reportDepartedAuthor takes the stored object of item, or nil. The end of an author's rights counts as a revocation by hand.
func reportDepartedAuthor(p *planner, item Item, stored *pb.Entitlement) {
	if author := p.state.findDepartedAuthor(stored); author != "" && p.Owner != "" && !p.needsReplacement(item, stored) {
		p.Withheld = append(p.Withheld, fmt.Sprintf("line %d: %s refuses all requests, because its author %q may no longer issue it; "+
			"remove the item, or give --restore-revoked to replace it", item.Line, item.GetKey(), author))
	}
}
