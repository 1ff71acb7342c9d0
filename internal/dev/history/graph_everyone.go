package history

import (
	"math"
	"slices"
)

var everyone = grantee{group: "*"}

// getEveryoneMembership returns the link from subject to everyone. It never expires, and counts as revoked while subject is
// suspended. A reinstatement restores it, so it describes only the indexes of b.
func (b graphBound) getEveryoneMembership(subject string) *link {
	creation := &operation{outcome: succeeded}
	creation.Start = math.MaxInt64
	l := &link{id: everyone.group, creation: creation, ends: []linkEnd{newEnd(creation, nil)}, revoked: indexRange{never, never}}
	lastIndex := max(b.index, b.lastIndex)
	for _, suspension := range b.suspensions[subject] {
		mustLift := func(op *operation) bool { return op.effect.last <= b.index && op.effect.first > suspension.effect.last }
		mayLift := func(op *operation) bool {
			return op.effect.first <= lastIndex && op.effect.last >= suspension.effect.first
		}
		if !slices.ContainsFunc(b.reinstatements[subject], mustLift) {
			l.revoked.first = min(l.revoked.first, suspension.effect.first)
		}
		if !slices.ContainsFunc(b.reinstatements[subject], mayLift) {
			l.revoked.last = min(l.revoked.last, suspension.effect.last)
		}
	}
	return l
}
