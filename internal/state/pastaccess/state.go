package pastaccess

import (
	"iter"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
)

// State is the records that were in effect at a past time and bear on one Question, in a check index of their own.
// Decisions are therefore made by the code that made them at that time. It is immutable once it is built.
type State struct {
	at    model.Time
	graph *index.Index
	// records has the grants, the memberships and the roots of entitlements that were not revoked.
	records      map[model.ID]entity.Grant
	idsByListing map[keyspace.Listing][]model.ID
	actionSets   map[string]model.ActionSet
	conditions   map[string]model.Condition
	denyRules    map[string]*pb.DenyRule
	// idsByHolder is for the revocation of a subject. lastSequence is that of the newest ID so far.
	idsByHolder  map[string][]model.ID
	lastSequence uint64
	// pathsByDelegator has the results of addDelegator.
	pathsByDelegator map[string][]model.ID
}

// policyIndex is the log index at which a State has its action sets, conditions and deny rules.
const policyIndex = 1

// buildState applies events in the order of the log. Two passes can select one event, and applying it twice in a row changes nothing.
func buildState(events []auditlog.Event, question Question) *State {
	at := question.At
	s := &State{
		at: at, graph: index.New(), records: map[model.ID]entity.Grant{}, idsByListing: map[keyspace.Listing][]model.ID{},
		actionSets: map[string]model.ActionSet{}, conditions: map[string]model.Condition{}, denyRules: map[string]*pb.DenyRule{},
		idsByHolder: map[string][]model.ID{}, pathsByDelegator: map[string][]model.ID{},
	}
	slices.SortStableFunc(events, func(a, b auditlog.Event) int { return slices.Compare(a.Order[:], b.Order[:]) })
	for _, event := range events {
		s.applyEvent(event)
	}
	for _, set := range s.actionSets {
		s.graph.PutActionSet(set)
	}
	ids := slices.SortedFunc(maps.Keys(s.records), model.ID.Compare)
	for _, id := range ids {
		s.addDelegator(s.records[id])
	}
	for _, id := range ids {
		s.indexRecord(s.records[id])
	}
	if question.IsSuspended {
		s.graph.SetSubjectSuspension(model.SubjectSuspension{Subject: question.Subject, IsSuspended: true, ChangedIndex: policyIndex})
	}
	for _, condition := range s.conditions {
		s.graph.PutCondition(condition)
	}
	for _, name := range slices.Sorted(maps.Keys(s.denyRules)) {
		if rule := s.denyRules[name]; model.TimeFromProto(rule.ExpiresAt) > at {
			s.graph.AddDenyRule(tables.ToIndexedDenyRule(rule))
		}
	}
	return s
}

// isDelegatedByMember reports whether g is a delegation from the grant of a group.
func (s *State) isDelegatedByMember(g entity.Grant) bool {
	parent, exists := s.records[g.GetParentID()]
	return exists && parent.Subject != g.Issuer
}

// addDelegator lets the check index find who delegated g from the grant of a group, because conditions can require groups of that subject.
// The index takes it from the first membership of the path, which the audit log lacks. A membership of a group without grants replaces it.
func (s *State) addDelegator(g entity.Grant) {
	if s.isDelegatedByMember(g) && s.pathsByDelegator[g.Issuer] == nil {
		id := model.IDFromParts(uint64(1+len(s.pathsByDelegator)), 0)
		s.graph.Add(model.Record{ID: id, Subject: g.Issuer, MemberOf: "\x00delegators", ExpiresAt: entity.MaxGrantTime})
		s.pathsByDelegator[g.Issuer] = []model.ID{id}
	}
}

func (s *State) indexRecord(g entity.Grant) {
	parent, hasParent := s.records[entity.ParseOptionalID(g.ParentKey)]
	if hasParent {
		g.NotBeforeUnixNanos = max(g.NotBeforeUnixNanos, parent.NotBeforeUnixNanos)
	}
	validity := g.GetValidity()
	// Only the entitlements with action sets have a root here.
	if validity.ExpiresAt <= s.at || !hasParent && !g.GetParentID().IsZero() {
		delete(s.records, g.ID)
		return
	}
	var path []model.ID
	if s.isDelegatedByMember(g) {
		path = s.pathsByDelegator[g.Issuer]
	}
	s.graph.Add(model.Record{
		Path:      path,
		ID:        g.ID,
		Parent:    parent.ID,
		Subject:   g.Subject,
		MemberOf:  g.MemberOf,
		NotBefore: validity.NotBefore,
		ExpiresAt: validity.ExpiresAt,
		Permission: model.Permission{
			Resource: g.Resource, HasWildcards: g.HasWildcards, Actions: g.Actions, ActionSets: g.ActionSets,
			RequestedActions: g.RequestedActions, RequestedActionSets: g.RequestedActionSets, Condition: g.Condition,
		},
	})
	if g.Subject != entity.EntitlementRootSubject {
		g.VisitListings(func(l keyspace.Listing) { s.idsByListing[l] = append(s.idsByListing[l], g.ID) })
	}
}

// OpenSnapshot returns the check index as of the time of s. The caller must close it.
func (s *State) OpenSnapshot() *index.Snapshot {
	horizon := model.Horizon{Index: max(model.IDFromParts(s.lastSequence, 0).GetIndex(), policyIndex), Floor: s.at}
	return s.graph.OpenSnapshot(horizon, model.Interval{Earliest: s.at, Latest: s.at})
}

// WalkIDs yields, in order, the IDs above after that one of listings has.
func (s *State) WalkIDs(after model.ID, listings ...keyspace.Listing) iter.Seq[model.ID] {
	var ids []model.ID
	for _, l := range listings {
		ids = append(ids, s.idsByListing[l]...)
	}
	ids = slices.DeleteFunc(ids, func(id model.ID) bool { return id.Compare(after) <= 0 })
	slices.SortFunc(ids, model.ID.Compare)
	return slices.Values(ids)
}

// FindGrant does not find a membership.
func (s *State) FindGrant(id model.ID) (entity.Grant, bool) {
	g, exists := s.records[id]
	return g, exists && g.MemberOf == ""
}

// ExpandActions returns actions together with those that sets had.
func (s *State) ExpandActions(actions, sets []string) []string {
	actions = slices.Clone(actions)
	for _, name := range sets {
		actions = append(actions, s.actionSets[name].Actions...)
	}
	return entity.SortDistinct(actions)
}

// FindDenyRule returns nil unless a rule had name.
func (s *State) FindDenyRule(name string) *pb.DenyRule { return s.denyRules[name] }
