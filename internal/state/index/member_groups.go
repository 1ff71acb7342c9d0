package index

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
)

// ListGroupsByExpiry returns, in lexical order, the groups in which member has a live direct membership that ends at expiresAt.
func (x *Index) ListGroupsByExpiry(member string, expiresAt model.Time, at model.Horizon) (groups []string) {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, at, model.Interval{})
	memberRef := r.findName(member)
	if memberRef == 0 {
		return nil
	}
	isMismatch := func(membership *storedGrant) bool {
		expiry, _, _ := r.getExpiry(membership)
		return expiry != expiresAt || !r.isLive(membership)
	}
	for _, parent := range r.arena.getName(memberRef).edges.getElements(r.arena) {
		if !r.arena.walkTree(parent.memberships, 0, isMismatch) {
			name, _ := model.ParseGroupKey(r.arena.getName(parent.group).getText())
			groups = append(groups, strings.Clone(name))
		}
	}
	slices.Sort(groups)
	return groups
}
