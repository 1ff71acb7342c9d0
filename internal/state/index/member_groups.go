package index

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
)

// ListGroupsByExpiry returns, in lexical order, the groups in which member has a live direct membership that ends at expiresAt.
func (x *Index) ListGroupsByExpiry(member string, expiresAt model.Time, at model.Horizon) (groups []string) {
	defer x.leaveEpoch(x.enterEpoch())
	r := newFloorReader(x, at)
	memberRef := r.findName(member)
	if memberRef == 0 {
		return nil
	}
	r.walkLiveEdges(&r.arena.getName(memberRef).edges, func(parent *edge, _ rank) bool {
		r.walkLiveLinks(parent.memberships, func(membership candidate) {
			if expiry, _, _ := r.getExpiry(r.arena.getLink(membership.link).getGrant()); expiry == expiresAt {
				name, _ := model.ParseGroupKey(r.arena.getName(parent.group).getText())
				groups = append(groups, strings.Clone(name))
			}
		})
		return true
	})
	slices.Sort(groups)
	return slices.Compact(groups)
}
