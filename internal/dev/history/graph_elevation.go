package history

import (
	"cmp"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/audit"
)

// GraphReason is the reason or justification of every write on an entitlement whose resources start with
// GraphPrefix. Such an entitlement may be a bundle, name stored groups, and be updated, and its requests may be extended.
const GraphReason = "graph"

func isGraphElevation(write *pb.Write) bool {
	if !isElevationWrite(write) && write.GetUpdateEntitlement() == nil {
		return false
	}
	_, reason := audit.DescribeWrite(write)
	return reason == GraphReason
}

// graphElevations indexes those writes. Each list has the ones that took effect or may have.
type graphElevations struct {
	// definitions has the creation and the updates, by entitlement ID.
	definitions map[string][]*operation
	// requests has each acknowledged request as it was created.
	requests  map[string]*pb.AccessRequest
	approvals map[string][]*operation
	// grants has the links that end together: by the ID of their entitlement, of
	// the request that created them, and of each of them. grantsByGroup is by stored group.
	grants, grantsByGroup map[string][]*link
}

// bundle is an entitlement or an access request.
type bundle interface {
	GetResource() string
	GetActions() []string
	GetAdditionalResources() []*pb.ResourceAccess
}

func listParts(b bundle, firstGrantID string) []*pb.ResourceAccess {
	return append(
		[]*pb.ResourceAccess{{Resource: b.GetResource(), Actions: b.GetActions(), GrantId: firstGrantID}},
		b.GetAdditionalResources()...)
}

func getDefinition(op *operation) *pb.Entitlement {
	return cmp.Or(op.graphWrite.result.GetEntitlement(), op.graphWrite.request.GetUpdateEntitlement().GetEntitlement())
}

// getRequest returns what op requests or approves, or nil. Without a result, it has every part that the request can have.
func (m *graphElevations) getRequest(op *operation) *pb.AccessRequest {
	write, asked := op.graphWrite.request, op.graphWrite.request.GetRequestAccess()
	if known := m.requests[cmp.Or(write.GetApproveRequest().GetRequestId(), op.graphWrite.result.GetRequest().GetRequestId())]; asked == nil ||
		known != nil {
		return known
	}
	request := &pb.AccessRequest{
		Requester:     op.caller,
		EntitlementId: cmp.Or(asked.Entitlement, m.requests[asked.EarlierRequestId].GetEntitlementId()),
	}
	if asked.Extend {
		request.ExtendedRequestId = asked.EarlierRequestId
	}
	for _, definition := range m.definitions[request.EntitlementId] {
		if source := getDefinition(definition); source.RequiredApprovals == 0 {
			request.AdditionalResources = append(request.AdditionalResources, listParts(source, "")...)
		}
	}
	return request
}

// listGrants returns the links of a request, which are those of the first request that it extends.
func (m *graphElevations) listGrants(requestID string) []*link {
	for m.requests[requestID].GetExtendedRequestId() != "" {
		requestID = m.requests[requestID].ExtendedRequestId
	}
	return m.grants[requestID]
}

func mayGrant(op *operation) bool {
	write := op.graphWrite.request
	return (write.GetRequestAccess() != nil || write.GetApproveRequest() != nil) &&
		(op.outcome == unknown || op.graphWrite.result.GetGrant() != nil)
}

// addElevations must follow addLinks for every write.
func (g *graph) addElevations() {
	m := &g.elevations
	*m = graphElevations{
		map[string][]*operation{},
		map[string]*pb.AccessRequest{},
		map[string][]*operation{},
		map[string][]*link{},
		map[string][]*link{},
	}
	for _, op := range g.writes {
		switch write, created := op.graphWrite.request, op.graphWrite.result.GetRequest(); {
		case getDefinition(op) != nil:
			id := getDefinition(op).EntitlementId
			m.definitions[id] = append(m.definitions[id], op)
		case write.GetRequestAccess() != nil && created != nil:
			m.requests[created.RequestId] = created
		case write.GetApproveRequest() != nil:
			id := write.GetApproveRequest().RequestId
			m.approvals[id] = append(m.approvals[id], op)
		}
	}
	for _, op := range g.writes {
		if request := m.getRequest(op); mayGrant(op) && request != nil && request.ExtendedRequestId == "" {
			g.addBundle(op, request)
		}
	}
}

// addBundle takes the access from request, and only the IDs and the validity from the result of op.
func (g *graph) addBundle(op *operation, request *pb.AccessRequest) {
	m, issued := &g.elevations, op.graphWrite.result.GetGrant()
	granted := listParts(op.graphWrite.result.GetRequest(), issued.GetGrantId())
	var links []*link
	ids := []string{request.EntitlementId, request.RequestId}
	for position, part := range listParts(request, "") {
		id := granted[min(position, len(granted)-1)].GrantId
		l := g.newLink(op, id, issued.GetNotBefore(), issued.GetExpiresAt())
		l.grantee, l.resource, l.actions, l.hasWildcards = grantee{subject: request.Requester}, part.Resource, part.Actions, true
		g.grants[l.grantee] = append(g.grants[l.grantee], l)
		g.patterns.addGrant(l)
		g.resolvePath(l)
		links, ids = append(links, l), append(ids, id)
	}
	for _, id := range ids {
		m.grants[id] = append(m.grants[id], links...)
	}
	if !g.hasReplaceablePath(links[0]) {
		m.grantsByGroup[request.StoredGroup] = append(m.grantsByGroup[request.StoredGroup], links...)
	}
}

// resolveWrite applies op to the elevations that it extends or ends.
func (m *graphElevations) resolveWrite(op *operation) {
	var ended []*link
	switch write, result := op.graphWrite.request, op.graphWrite.result; {
	case mayGrant(op) && m.getRequest(op).GetExtendedRequestId() != "":
		for _, l := range m.listGrants(m.getRequest(op).ExtendedRequestId) {
			l.ends = append(l.ends, newEnd(op, result.GetGrant().GetExpiresAt()))
		}
	case write.GetRevokeEntitlement() != nil:
		ended = m.grants[write.GetRevokeEntitlement().Entitlement]
	case write.GetDeleteGroup() != nil:
		ended = m.grantsByGroup[write.GetDeleteGroup().Group]
	case write.GetCancelRequest() != nil && (op.outcome == unknown || result.GetRequest().GetGrantId() != ""):
		ended = m.listGrants(write.GetCancelRequest().RequestId)
	}
	for _, l := range ended {
		l.addRemoval(op)
	}
}

// findFaultInGrant verifies an acknowledged write that created or extended l, the first link of a bundle.
func (g *graph) findFaultInElevation(op *operation, l *link) string {
	m := &g.elevations
	request, result := m.getRequest(op), op.graphWrite.result
	floor, approvers := toTime(result.GetTimeFloor()), map[string]bool{}
	for _, approval := range m.approvals[request.GetRequestId()] {
		if approval.effect.first <= op.effect.last && approval.caller != request.GetRequester() {
			approvers[approval.caller] = true
		}
	}
	permitsRequest := func(definition *operation) bool {
		source := getDefinition(definition)
		return m.mayBeInForce(definition, op) && len(approvers) >= int(source.RequiredApprovals) && coversRequest(source, request)
	}
	switch {
	case toTime(result.Grant.ExpiresAt) > floor+Time(request.GetTtl().AsDuration()):
		return "an elevation outlasts its ttl"
	case l.creation != op && !l.mayLastUntil(floor+1, op):
		return "an extension revives what had ended"
	case request.GetStoredGroup() != "" && len(result.Grant.MembershipIds) == 0 && !g.mayHavePathUntilExpiry(op, request):
		return "no path from the requester of an elevation to a group of its entitlement lasts until its expiry"
	case len(result.Grant.MembershipIds) > 0 && len(l.path) == len(result.Grant.MembershipIds) &&
		!l.hasPath(request.Requester, grantee{group: request.StoredGroup}):
		return "the memberships of an elevation do not lead from its requester to its group"
	case g.hasBrokenReplaceablePath(op):
		return "the memberships of a request do not lead from its requester to its group until its expiry"
	case !slices.ContainsFunc(m.definitions[request.GetEntitlementId()], permitsRequest):
		return "an elevation exceeds its entitlement or lacks approvals"
	}
	return ""
}

// mayBeInForce reports whether definition may precede op, with no other definition between them.
func (m *graphElevations) mayBeInForce(definition, op *operation) bool {
	return definition.effect.first <= op.effect.last &&
		!slices.ContainsFunc(m.definitions[getDefinition(definition).EntitlementId], func(next *operation) bool {
			return definition.effect.last < next.effect.first && next.effect.last < op.effect.first
		})
}

func coversRequest(source *pb.Entitlement, request *pb.AccessRequest) bool {
	for _, asked := range listParts(request, "") {
		if !slices.ContainsFunc(listParts(source, ""), func(allowed *pb.ResourceAccess) bool { return coversPart(allowed, asked) }) {
			return false
		}
	}
	return request.Ttl.AsDuration() <= source.MaxTtl.AsDuration()
}

func coversPart(allowed, asked *pb.ResourceAccess) bool {
	l := &link{resource: allowed.Resource, hasWildcards: true, actions: allowed.Actions}
	return l.coversPath(asked.Resource) && (strings.HasSuffix(allowed.Resource, "**") || !strings.HasSuffix(asked.Resource, "**")) &&
		!slices.ContainsFunc(asked.Actions, func(action string) bool { return !graphBound{}.coversAction(l, action) })
}
