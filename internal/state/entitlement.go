package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// entitlementRootSubject holds the entitlement roots. A root is a hidden grant
// that has an entitlement's ID and is the parent of the entitlement's grants, so
// that one revocation ends them all. No valid subject has a control character.
const entitlementRootSubject = "\x00entitlement"

// idKind is the prefix that distinguishes the text of an entitlement's, a membership's
// or a request's ID from that of a grant's. All are positions in the log.
type idKind string

const (
	grantIDKind       idKind = "g_"
	entitlementIDKind idKind = "e_"
	membershipIDKind  idKind = "m_"
	requestIDKind     idKind = "r_"
)

func (k idKind) formatID(id model.ID) string {
	return string(k) + strings.TrimPrefix(id.String(), string(grantIDKind))
}

func (k idKind) formatIDs(ids ...model.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, k.formatID(id))
	}
	return texts
}

func (k idKind) parseID(text string) (model.ID, bool) {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(text), string(k))
	id, err := model.ParseID(string(grantIDKind) + digits)
	return id, hasPrefix && err == nil
}

// entitlement is one that is not revoked. It is immutable.
type entitlement struct {
	id model.ID
	*pb.Entitlement
}

// listParts returns all access of the entitlement. The caller must not modify it.
func (s entitlement) listParts() []*pb.ResourceAccess { return joinParts(s) }

// newRoot returns the entitlement's root. With action sets it also has the access, which bounds that of the grants.
func (s entitlement) newRoot() storedGrant {
	root := &wire.StoredGrant{Subject: entitlementRootSubject, ExpiresAtUnixNanos: int64(maxGrantTime)}
	if len(s.ActionSets) > 0 {
		root.Resource, root.Actions, root.ActionSets = model.AllResources, s.Actions, s.ActionSets
	}
	return storedGrant{s.id, root}
}

// entitlementSet is immutable once it is part of a published Summary.
type entitlementSet struct {
	byID   map[model.ID]entitlement
	byName map[string]entitlement
}

func (s entitlementSet) addEntitlement(definition *pb.Entitlement) {
	id, _ := entitlementIDKind.parseID(definition.GetEntitlementId())
	s.byID[id], s.byName[definition.GetName()] = entitlement{id, definition}, entitlement{id, definition}
}

func (r *storeReader) countEntitlementsByCreator(creator string) (count int) {
	r.meter.CountSteps(len(r.summary.entitlements.byID))
	for _, candidate := range r.summary.entitlements.byID {
		if candidate.Creator == creator {
			count++
		}
	}
	return count
}

// findEntitlement takes an ID or a name.
func (s entitlementSet) findEntitlement(reference string) (result entitlement, exists bool) {
	if id, isID := entitlementIDKind.parseID(reference); isID {
		result, exists = s.byID[id]
	} else {
		result, exists = s.byName[reference]
	}
	return result, exists
}

func (l loader) loadEntitlements() entitlementSet {
	set := entitlementSet{byID: map[model.ID]entitlement{}, byName: map[string]entitlement{}}
	l.scanPrefix([]byte{prefixEntitlement}, func(key, value []byte) bool {
		definition := &pb.Entitlement{}
		isDecoded := l.decodeValue(key, value, definition)
		set.addEntitlement(definition)
		return isDecoded
	})
	return set
}

// getMutableEntitlements copies the set at most once for each transaction.
func (t *transaction) getMutableEntitlements() entitlementSet {
	if shared := t.summary.entitlements; !t.ownsEntitlements {
		t.summary.entitlements = entitlementSet{byID: maps.Clone(shared.byID), byName: maps.Clone(shared.byName)}
		t.ownsEntitlements = true
		t.meter.CountSteps(len(shared.byID))
	}
	return t.summary.entitlements
}

// authorizeIssuer returns the holders of the issuer role through which caller may issue every part for ttl, or nil for an admin.
func (s entitlement) authorizeIssuer(policy *access.Policy, caller *wire.Caller, ttl time.Duration) (*pb.Principals, *apierror.Error) {
	holders := &pb.Principals{}
	for _, part := range s.listParts() {
		holder, refusal := authorizeIssuer(policy, caller, getPartPattern(part), ttl, "max_ttl")
		if holder == nil || refusal != nil {
			return nil, refusal
		}
		proto.Merge(holders, holder)
	}
	return canonicalizePrincipals(holders), nil
}

// ListEntitlements returns one page of entitlements, sorted by name.
func (r *Reader) ListEntitlements(caller *wire.Caller, request *pb.ListEntitlementsRequest) (*pb.ListEntitlementsResponse, error) {
	pageSize, refusal := resolvePageSize(request.GetPageSize())
	caller, denial := r.resolveListedCaller(caller, "subject", request.GetSubject())
	if request.GetSubject() != "" && request.GetScope() == pb.ListEntitlementsRequest_SCOPE_UNSPECIFIED {
		refusal = apierror.NewInvalid("subject", "requires the scope REQUESTABLE or APPROVABLE")
	}
	if refusal = cmp.Or(refusal, denial); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	var matches []*pb.Entitlement
	selected, _ := r.summary.entitlements.findEntitlement(request.GetEntitlement())
	for name, candidate := range r.summary.entitlements.byName {
		if !r.meter.countAccess(stepsPerNextKey, nil) {
			break
		}
		if name > request.GetPageToken() && (request.GetEntitlement() == "" || candidate == selected) &&
			r.isInScope(caller, candidate, request.GetScope()) {
			matches = append(matches, candidate.Entitlement)
		}
	}
	slices.SortFunc(matches, func(a, b *pb.Entitlement) int { return strings.Compare(a.Name, b.Name) })

	response, pageBytes := &pb.ListEntitlementsResponse{}, 0
	for count, match := range matches {
		if count == pageSize || pageBytes >= maxPageBytes {
			response.NextPageToken = matches[count-1].Name
			break
		}
		response.Entitlements = append(response.Entitlements, match)
		pageBytes += match.SizeVT()
	}
	return response, r.finishQuery(r.summary.Index, nil)
}

func (r *Reader) isInScope(caller *wire.Caller, candidate entitlement, scope pb.ListEntitlementsRequest_Scope) bool {
	isIncluded := func(principals *pb.Principals) bool { return r.groups.isPrincipalAtFloor(principals, caller) }
	switch scope {
	case pb.ListEntitlementsRequest_REQUESTABLE:
		return isIncluded(candidate.Requesters)
	case pb.ListEntitlementsRequest_APPROVABLE:
		return isIncluded(candidate.Approvers)
	default:
		return r.isAuditor(caller) || isIncluded(candidate.Requesters) || isIncluded(candidate.Approvers) ||
			!slices.ContainsFunc(candidate.listParts(), func(part *pb.ResourceAccess) bool {
				return !r.summary.Access.CoversScope(caller, access.RoleIssuer, getPartPattern(part))
			})
	}
}
