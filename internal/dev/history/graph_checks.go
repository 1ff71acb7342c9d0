package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// graphBound is the graph at one index and interval. Access only grows with links, so two
// bounds suffice for any number of writes with unknown outcomes: the lower has the links
// that certainly hold, and the upper those that may. A right answer lies between them.
type graphBound struct {
	*graph
	isLower          bool
	index            uint64
	earliest, latest Time
	// lastIndex, if above index, adds the links up to it to an upper bound.
	lastIndex uint64
}

func (b graphBound) isAdded(op *operation) bool {
	return op.effect.last <= b.index || !b.isLower && op.effect.first <= max(b.index, b.lastIndex)
}

func (b graphBound) isValid(l *link) bool {
	isRevoked := l.revoked.last <= b.index || b.isLower && l.revoked.first <= b.index
	return !isRevoked && b.isAdded(l.creation) && b.earliest >= l.notBefore &&
		slices.ContainsFunc(l.ends, func(end linkEnd) bool { return b.latest < b.getShortenedEnd(l, end) && b.isAdded(end.write) }) &&
		b.hasValidDependencies(l)
}

func (b graphBound) hasValidDependencies(l *link) bool {
	return (l.parent == nil || b.isValid(l.parent)) && !slices.ContainsFunc(l.path, func(step *link) bool { return !b.isValid(step) })
}

// linkFilter selects the links that a path may use.
type linkFilter func(*link) bool

// appendGroups appends every group that usable memberships lead to from one of grantees.
func (g *graph) appendGroups(grantees []grantee, isUsable linkFilter) []grantee {
	isListed := map[string]bool{}
	for next := 0; next < len(grantees); next++ {
		for _, l := range g.memberships[grantees[next]] {
			if !isListed[l.group] && isUsable(l) {
				grantees, isListed[l.group] = append(grantees, grantee{group: l.group}), true
			}
		}
	}
	return grantees
}

func (b graphBound) coversAction(l *link, action string) bool {
	return b.coversActionFor(l, nil, action)
}

// coversActionFor judges l as the parent of delegation, which may be nil. A delegation permanently loses an action
// that leaves a set of its own or of an ancestor.
func (b graphBound) coversActionFor(l, delegation *link, action string) bool {
	var request *pb.DelegateRequest
	if l.parent != nil {
		request = l.creation.graphWrite.request.GetDelegate()
	}
	if request != nil {
		delegation = l
	}
	isInSet := func(name string) bool {
		return slices.ContainsFunc(b.actionsBySet[name], func(entry *link) bool {
			return entry.actions[0] == action && b.isValid(entry) && (delegation == nil || !b.isAddedAfter(entry, delegation))
		})
	}
	isNamed := slices.Contains(request.GetActions(), action) || slices.Contains(request.GetActions(), "*")
	if len(request.GetActionSets()) > 0 && !isNamed && !slices.ContainsFunc(request.ActionSets, isInSet) {
		return false
	}
	return (slices.Contains(l.actions, action) || slices.Contains(l.actions, "*") || slices.ContainsFunc(l.actionSets, isInSet)) &&
		(l.parent == nil || b.coversActionFor(l.parent, l, action))
}

// isAddedAfter reports whether entry of an action set is too late for delegation: possibly in the lower bound, certainly in the upper.
func (b graphBound) isAddedAfter(entry, delegation *link) bool {
	if b.isLower {
		return entry.creation.effect.last >= delegation.creation.effect.first
	}
	return entry.creation.effect.first > delegation.creation.effect.last
}

func (l *link) coversPath(path string) bool {
	pattern, segments := strings.Split(l.resource, "/"), strings.Split(path, "/")
	if last := len(pattern) - 1; pattern[last] == "**" {
		pattern, segments = pattern[:last], segments[:min(last, len(segments))]
	}
	return slices.EqualFunc(pattern, segments, func(expected, actual string) bool {
		return expected == actual || expected == "*" && l.hasWildcards
	})
}

// findMatchingGrant returns a usable grant that covers check, that usable memberships lead to, and that isAccepted accepts.
func (b graphBound) findMatchingGrant(check *Check, isUsable, isAccepted linkFilter) *link {
	var grantees []grantee
	for _, l := range b.patterns.appendCandidates(nil, check.Resource) {
		if !isAccepted(l) || !isUsable(l) || !l.coversPath(check.Resource) || !b.coversAction(l, check.Action) {
			continue
		}
		if grantees == nil {
			grantees = b.appendGroups([]grantee{{subject: check.Subject}}, isUsable)
			if isUsable(b.getEveryoneMembership(check.Subject)) {
				grantees = append(grantees, everyone)
			}
		}
		if slices.Contains(grantees, l.grantee) {
			return l
		}
	}
	return nil
}

func acceptAnyLink(*link) bool { return true }

func (c *Check) mayNameLink(l *link) bool { return l.id == "" || l.id == c.GrantID }

// findFaultInGraphCheck holds the answer to the graph at the check's index, and at the frontier.
func (c *checker) findFaultInGraphCheck(check *Check, before releaseProof) *finding {
	positions := []releaseProof{{}, before}
	if before.index <= check.Index {
		positions = positions[:1]
	}
	for _, position := range positions {
		if found := c.graph.findFaultAtPosition(check, position); found != nil {
			return found
		}
	}
	return cmp.Or(c.findFaultInDenialCause(check), c.findFaultInInterval(check))
}

func (g *graph) findFaultAtPosition(check *Check, position releaseProof) *finding {
	upper := graphBound{graph: g, index: max(check.Index, position.index)}
	if check.Reason == pb.Reason_ALLOWED {
		// The path must also last until the end that the answer states.
		upper.earliest, upper.latest = check.Earliest, check.ExpiresAt-1
		if upper.latest < check.Latest || upper.findMatchingGrant(check, upper.isValid, check.mayNameLink) == nil {
			return newFinding(WrongAllow, fmt.Sprintf("no valid path leads to the named grant at index %d", upper.index), position)
		}
		return cmp.Or(upper.findIgnoredCondition(check, position), g.findIgnoredDenyRule(check, position))
	}
	if check.Reason == pb.Reason_DENIED_BY_RULE {
		return g.findFaultInRuleDenial(check, position)
	}
	if found := g.findOutrankingPath(check, position); found != nil {
		return found
	}
	// With its ends exchanged, the interval selects the links that are valid in any part of it.
	upper.earliest, upper.latest = check.Latest, check.Earliest
	if check.Reason == pb.Reason_VALIDITY_UNCERTAIN && upper.findMatchingGrant(check, upper.isValid, acceptAnyLink) == nil {
		return newFinding(NeedlessUncertainty, fmt.Sprintf("no path is valid in a part of the interval at index %d", upper.index), position)
	}
	return upper.findFaultInConditionDenial(check, position)
}

// verifyGraphWrites checks each successful write against the links that it depends on.
func (c *checker) verifyGraphWrites() {
	for _, op := range c.graph.writes {
		if op.outcome != succeeded {
			continue
		}
		if summary := c.graph.findFaultInWrite(op, op.graphWrite.request, op.graphWrite.result); summary != "" {
			c.addViolation(WrongWriteResult, summary, op)
		}
	}
}

func (g *graph) findFaultInWrite(op *operation, write *pb.Write, result *pb.WriteResult) string {
	l, floor := g.linksByID[cmp.Or(result.GetGrant().GetGrantId(), result.GetMembership().GetMembershipId())], toTime(result.GetTimeFloor())
	if l == nil {
		return ""
	}
	expiresAt := toTime(cmp.Or(result.GetGrant().GetExpiresAt(), result.GetMembership().GetExpiresAt()))
	endsEarlier := func(other *link) bool { return other != nil && !other.mayLastUntil(expiresAt, op) }
	lower := graphBound{graph: g, isLower: true, index: op.effect.last, earliest: floor, latest: floor}
	switch {
	case write.GetRenew() != nil && !l.mayLastUntil(floor+1, op):
		return "a renewal revives what had ended"
	case endsEarlier(l.parent) || slices.ContainsFunc(l.path, endsEarlier):
		return "a delegation outlasts its parent or a membership"
	case write.GetDelegate() != nil && l.parent != nil && len(l.path) == len(result.Grant.MembershipIds) &&
		!l.hasPath(op.caller, l.parent.grantee):
		return "the memberships of a delegation do not lead from its issuer to its parent"
	case write.GetAddMember() != nil && lower.hasCycleThrough(l):
		return "a membership closes a cycle"
	case mayGrant(op):
		return g.findFaultInElevation(op, l)
	}
	return ""
}

// hasCycleThrough reports whether a cycle contains membership, which the entry at b.index has created. The order of
// that entry's writes is unknown. So if one of them may have removed membership, only the links of earlier entries count.
func (b graphBound) hasCycleThrough(membership *link) bool {
	mayBeRemoved := membership.revoked.first <= b.index
	isConcurrent := func(l *link) bool { return b.isValid(l) && (!mayBeRemoved || l.creation.effect.last < b.index) }
	return slices.Contains(b.appendGroups([]grantee{{group: membership.group}}, isConcurrent), membership.grantee)
}

// mayLastUntil reports whether l may have been unrevoked, with an end at or after instant, when op took effect.
func (l *link) mayLastUntil(instant Time, op *operation) bool {
	return l.revoked.last >= op.effect.last && slices.ContainsFunc(l.ends, func(end linkEnd) bool {
		return end.write != op && end.write.effect.first <= op.effect.last && end.expiresAt >= instant
	})
}

func (l *link) hasPath(subject string, target grantee) bool {
	reached := grantee{subject: subject}
	for _, step := range l.path {
		if step.grantee != reached {
			return false
		}
		reached = grantee{group: step.group}
	}
	return reached == target
}
