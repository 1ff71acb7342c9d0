package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// GraphPrefix starts the resources whose grants may use groups, action sets, wildcards and renewal.
// Their checks are verified against a graph of links, and all others against single grants.
const GraphPrefix = "graph/"

func isGraphWrite(write *pb.Write) bool {
	switch write.GetOperation().(type) {
	case *pb.Write_Grant, *pb.Write_Delegate:
		return strings.HasPrefix(toDelegateRequest(write).GetResource(), GraphPrefix)
	case *pb.Write_Renew, *pb.Write_AddMember, *pb.Write_RemoveMember, *pb.Write_DeleteGroup,
		*pb.Write_PutActionSet, *pb.Write_RemoveActions, *pb.Write_DeleteActionSet, *pb.Write_PutDenyRule, *pb.Write_DeleteDenyRule,
		*pb.Write_PutCondition, *pb.Write_DeleteCondition:
		return true
	default:
		return isGraphElevation(write)
	}
}

// grantee is a subject or a group.
type grantee struct{ subject, group string }

// link is one condition of an allow: a grant, a membership, or the presence of an action in a set from one write on.
type link struct {
	// id is empty for an action, and if the creation's outcome is unknown.
	id       string
	creation *operation
	grantee  grantee
	// group is set for a membership.
	group string
	// These five are set for a grant.
	condition           string
	resource            string
	hasWildcards        bool
	actions, actionSets []string

	notBefore Time
	// ends has the first end, and that of each renewal.
	ends        []linkEnd
	shortenings []shortening
	revoked     indexRange
	// A delegation has a parent, and a path if that is a group's grant.
	parent *link
	path   []*link
}

type linkEnd struct {
	write     *operation
	expiresAt Time
}

// addRemoval takes a write that ends l if it follows l's creation.
func (l *link) addRemoval(op *operation) {
	if created := l.creation.effect; op.effect.last >= created.first {
		l.revoked.first = min(l.revoked.first, max(op.effect.first, created.first))
		// Otherwise either write may come first: they share a log entry, or an outcome is unknown.
		if op.effect.first > created.last {
			l.revoked.last = min(l.revoked.last, op.effect.last)
		}
	}
}

// graph has every link that exists or may exist.
type graph struct {
	linksByID           map[string]*link
	grants, memberships map[grantee][]*link
	patterns            patternTrie
	// actionsBySet has one link for each action of each write that put the set.
	actionsBySet map[string][]*link
	// writes are those that succeeded or may have.
	writes     []*operation
	elevations graphElevations
	policy     graphPolicy
	// suspensions and reinstatements are by subject.
	suspensions, reinstatements map[string][]*operation
}

// buildGraph creates the links. It must follow indexOperations.
func (c *checker) buildGraph() {
	g := &c.graph
	*g = graph{
		linksByID: map[string]*link{}, grants: map[grantee][]*link{}, memberships: map[grantee][]*link{}, actionsBySet: map[string][]*link{},
		suspensions: c.elevation.suspensions, reinstatements: c.elevation.reinstatements,
	}
	for _, op := range c.operations {
		if op.graphWrite != nil && op.effect.first != never {
			g.writes = append(g.writes, op)
			g.addLinks(op, op.graphWrite.request, op.graphWrite.result)
		}
	}
	g.addElevations()
	g.addPolicy()
	g.addConditions()
}

// newLink makes an unknown validity unlimited. Such a link can explain an allow, and never requires one.
func (g *graph) newLink(op *operation, id string, notBefore, expiresAt *timestamppb.Timestamp) *link {
	l := &link{id: id, creation: op, notBefore: toTime(notBefore), ends: []linkEnd{newEnd(op, expiresAt)}, revoked: indexRange{never, never}}
	if id != "" {
		g.linksByID[id] = l
	}
	return l
}

func newEnd(op *operation, expiresAt *timestamppb.Timestamp) linkEnd {
	if expiresAt == nil {
		return linkEnd{op, math.MaxInt64}
	}
	return linkEnd{op, toTime(expiresAt)}
}

func (g *graph) addLinks(op *operation, write *pb.Write, result *pb.WriteResult) {
	if request, issued := toDelegateRequest(write), result.GetGrant(); request != nil {
		l := g.newLink(op, issued.GetGrantId(), issued.GetNotBefore(), issued.GetExpiresAt())
		l.grantee, l.resource, l.hasWildcards = grantee{request.Subject, request.Group}, request.Resource, issued == nil || issued.HasWildcards
		if l.actions, l.actionSets = request.Actions, request.ActionSets; issued != nil && request.ParentGrantId != "" {
			l.actions, l.actionSets = issued.Actions, nil
		}
		l.condition = request.Condition
		g.grants[l.grantee] = append(g.grants[l.grantee], l)
		g.patterns.addGrant(l)
	}
	if request, added := write.GetAddMember(), result.GetMembership(); request != nil {
		l := g.newLink(op, added.GetMembershipId(), added.GetNotBefore(), added.GetExpiresAt())
		l.grantee, l.group = grantee{request.Subject, request.MemberGroup}, request.Group
		g.memberships[l.grantee] = append(g.memberships[l.grantee], l)
	}
	for _, action := range write.GetPutActionSet().GetActions() {
		l, name := g.newLink(op, "", nil, nil), write.GetPutActionSet().Name
		l.actions = []string{action}
		g.actionsBySet[name] = append(g.actionsBySet[name], l)
	}
}

// resolveGraph gives each link its dependencies, renewals and removals. It must follow inferRevocations.
func (c *checker) resolveGraph() {
	g := &c.graph
	for _, links := range slices.Concat(slices.Collect(maps.Values(g.grants)), slices.Collect(maps.Values(g.memberships))) {
		for _, l := range links {
			g.resolveDependencies(l)
			for _, op := range slices.Concat(c.revokes[l.id], c.subjectRevokes[l.grantee.subject]) {
				l.addRemoval(op)
			}
			for _, other := range g.elevations.grants[l.id] {
				for _, op := range c.revokes[l.id] {
					other.addRemoval(op)
				}
			}
		}
	}
	for _, op := range g.writes {
		g.elevations.resolveWrite(op)
		write, result := op.graphWrite.request, op.graphWrite.result
		for _, l := range g.listRemovedLinks(write) {
			l.addRemoval(op)
		}
		if l := g.findRenewedLink(write); l != nil {
			l.ends = append(l.ends, newEnd(op, cmp.Or(result.GetGrant().GetExpiresAt(), result.GetMembership().GetExpiresAt())))
		}
	}
	g.resolveRequesterRemovals()
}

func (g *graph) findRenewedLink(write *pb.Write) *link {
	return g.linksByID[cmp.Or(write.GetRenew().GetGrantId(), write.GetRenew().GetMembershipId())]
}

func (g *graph) resolveDependencies(l *link) {
	request := l.creation.graphWrite.request.GetDelegate()
	if request == nil {
		return
	}
	if l.parent = g.linksByID[request.ParentGrantId]; l.parent == nil {
		l.revoked.first = l.creation.effect.first
	}
	g.resolvePath(l)
}

func (g *graph) resolvePath(l *link) {
	ids := l.creation.graphWrite.result.GetGrant().GetMembershipIds()
	for _, id := range ids {
		if membership := g.linksByID[id]; membership != nil {
			l.path = append(l.path, membership)
		}
	}
	if len(l.path) < len(ids) {
		// The removal of a link that is not identified cannot be ruled out.
		l.revoked.first = l.creation.effect.first
	}
}

// listRemovedLinks returns the links that write ends if they precede it.
func (g *graph) listRemovedLinks(write *pb.Write) []*link {
	selectLinks := func(links []*link, isRemoved func(*link) bool) []*link {
		return slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return !isRemoved(l) })
	}
	switch operation := write.GetOperation().(type) {
	case *pb.Write_RemoveMember:
		request := operation.RemoveMember
		return selectLinks(g.memberships[grantee{request.Subject, request.MemberGroup}], func(l *link) bool { return l.group == request.Group })
	case *pb.Write_DeleteGroup:
		deleted := grantee{group: operation.DeleteGroup.Group}
		return slices.Concat(g.grants[deleted], g.memberships[deleted])
	case *pb.Write_PutActionSet:
		request := operation.PutActionSet
		return selectLinks(g.actionsBySet[request.Name], func(l *link) bool { return !slices.Contains(request.Actions, l.actions[0]) })
	case *pb.Write_RemoveActions:
		request := operation.RemoveActions
		return selectLinks(g.actionsBySet[request.Name], func(l *link) bool { return slices.Contains(request.Actions, l.actions[0]) })
	case *pb.Write_DeleteActionSet:
		return g.actionsBySet[operation.DeleteActionSet.Name]
	default:
		return nil
	}
}
