package manifest

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/queries"
)

const pageSize = queries.MaxPageSize

// Record is an object that the cluster has, in the form of its declaration.
type Record struct {
	Item
	// ID is that of a grant or a membership.
	ID string
	// isDormant marks a role that waits for "grantd person confirm". Adding it again would confirm it.
	isDormant bool
}

// State is the part of a cluster that a plan depends on. Its lists are read one after another, not at one log index.
type State struct {
	// Caller has the cluster's time.
	Caller       *pb.WhoAmIResponse
	recordsByKey map[string][]Record
	ownersByKey  map[string]string
	// deletedKeys has the groups and action sets that were deleted.
	deletedKeys map[string]bool
	// formerMembersByGroup has the unexpired memberships of those deleted groups that are declared.
	formerMembersByGroup map[string][]*pb.Membership
	// entitlementKeysByGroup has the entitlements that name each stored group.
	entitlementKeysByGroup map[string][]string
	suspendedSubjects      map[string]bool
	// anyCaseSuspensions has, in lower case, the subjects whose suspension applies to all their spellings.
	anyCaseSuspensions map[string]bool
}

func newState() *State {
	return &State{
		recordsByKey: map[string][]Record{}, ownersByKey: map[string]string{}, deletedKeys: map[string]bool{},
		formerMembersByGroup: map[string][]*pb.Membership{}, suspendedSubjects: map[string]bool{}, anyCaseSuspensions: map[string]bool{},
		entitlementKeysByGroup: map[string][]string{},
	}
}

func (s *State) getTime() time.Time { return s.Caller.GetTimeFloor().AsTime() }

func (s *State) isSuspended(subject string) bool {
	return s.suspendedSubjects[subject] || s.anyCaseSuspensions[model.LowercaseASCII(subject)]
}

// canListEverything is false for a caller whose lists omit objects that exist.
func (s *State) canListEverything() bool {
	isScoped := func(binding *pb.RoleBinding) bool { return binding.Role == "auditor" }
	roles := s.Caller.GetRoles()
	return slices.Contains(roles, "admin") || slices.Contains(roles, "auditor") && !slices.ContainsFunc(s.Caller.GetScopedRoles(), isScoped)
}

// FindRecord returns the record with the key of item that ends last. A deny rule has only the actions that its sets lack.
func (s *State) FindRecord(item Item) (_ Record, exists bool) {
	records := s.recordsByKey[item.GetKey()]
	if len(records) == 0 {
		return Record{}, false
	}
	record := findLastEnding(records)
	if rule, isRule := record.Spec.(*pb.PutDenyRuleRequest); isRule {
		rule = proto.CloneOf(rule)
		rule.Actions, record.Spec = omitValues(rule.Actions, newPlanner(s, nil, Options{}).listSetActions(rule.ActionSets)), rule
	}
	return record, true
}

// stateReader fills a State from concurrent lists.
type stateReader struct {
	client *client.Client
	mutex  sync.Mutex
	state  *State
}

// ReadState reads every named object, and the grants and memberships of owner.
func ReadState(ctx context.Context, c *client.Client, owner string, items []Item) (*State, error) {
	r := &stateReader{client: c, state: newState()}
	return r.runReads(ctx, items, r.readActionSets, r.readRoles, r.readSuspensions, r.readOwners,
		func(ctx context.Context) error { return r.readGroups(ctx, "") },
		func(ctx context.Context) error { return r.readConditions(ctx, "") },
		func(ctx context.Context) error { return r.readDenyRules(ctx, "") },
		func(ctx context.Context) error { return r.readEntitlements(ctx, "") },
		func(ctx context.Context) error {
			return r.readMemberships(ctx, &pb.ListMembershipsRequest{Owner: owner})
		},
		func(ctx context.Context) error { return r.readGrants(ctx, &pb.ListGrantsRequest{Owner: owner}, "") },
	)
}

// ReadItemState reads what a plan for item alone needs, whoever owns it. Of the grants, it reads only the one with grantID.
func ReadItemState(ctx context.Context, c *client.Client, item Item, grantID string) (*State, error) {
	r, name := &stateReader{client: c, state: newState()}, item.GetText("name")
	return r.runReads(ctx, []Item{item}, func(ctx context.Context) error {
		switch spec := item.Spec.(type) {
		case *pb.Group:
			return r.readGroups(ctx, name)
		case *pb.ActionSet:
			return r.readActionSets(ctx)
		case *pb.Condition:
			return r.readConditions(ctx, name)
		case *pb.PutDenyRuleRequest:
			if err := r.readActionSets(ctx); err != nil {
				return err
			}
			return r.readDenyRules(ctx, name)
		case *pb.Entitlement:
			return ignoreNotFound(r.readEntitlements(ctx, name))
		case *pb.RoleBinding:
			return r.readRoles(ctx)
		case *pb.AddMemberRequest:
			return r.readMemberships(ctx, &pb.ListMembershipsRequest{Group: spec.Group, Subject: spec.Subject, MemberGroup: spec.MemberGroup})
		case *pb.GrantRequest:
			if grantID != "" {
				return r.readGrants(ctx, &pb.ListGrantsRequest{Subject: spec.Subject, Group: spec.Group, Resource: spec.Resource}, grantID)
			}
		}
		return nil
	})
}

// ReadDefinitions reads what NewTrialPlan needs for an item whose plan removes first: the action sets, the conditions and its groups.
func ReadDefinitions(ctx context.Context, c *client.Client, item Item) (*State, error) {
	r := &stateReader{client: c, state: newState()}
	reads := []func(context.Context) error{r.readActionSets, func(ctx context.Context) error { return r.readConditions(ctx, "") }}
	var groups []string
	switch spec := item.Spec.(type) {
	case *pb.AddMemberRequest:
		groups = omitValues([]string{spec.Group, spec.MemberGroup}, []string{""})
	case *pb.Entitlement:
		groups = listStoredGroups(spec)
	}
	for _, group := range groups {
		reads = append(reads, func(ctx context.Context) error { return r.readGroups(ctx, group) })
	}
	return r.runReads(ctx, nil, reads...)
}

func ignoreNotFound(err error) error {
	if err != nil && client.AsError(err).Reason == client.ReasonNotFound {
		return nil
	}
	return err
}

func (r *stateReader) runReads(ctx context.Context, items []Item, reads ...func(context.Context) error) (_ *State, err error) {
	group, readContext := errgroup.WithContext(ctx)
	for _, read := range reads {
		group.Go(func() error { return read(readContext) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if r.state.Caller, err = r.client.WhoAmI(ctx); err != nil {
		return nil, err
	}
	if !r.state.canListEverything() {
		return nil, fmt.Errorf(`%q needs the role "admin", or "auditor" without scopes, to tell which objects exist`, r.state.Caller.GetSubject())
	}
	for _, item := range items {
		if name := item.GetText("name"); item.Kind == Group && r.state.deletedKeys[item.GetKey()] {
			all := r.client.ListAllMemberships(ctx, &pb.ListMembershipsRequest{Group: name, IncludeInactive: true, PageSize: pageSize})
			if err := visitAll(r, all, func(membership *pb.Membership) {
				if membership.ExpiresAt.AsTime().After(r.state.getTime().Add(-timeTolerance)) {
					r.state.formerMembersByGroup[name] = append(r.state.formerMembersByGroup[name], membership)
				}
			}); err != nil {
				return nil, err
			}
		}
	}
	return r.state, nil
}

// visitAll calls visit with the mutex held.
func visitAll[Element any](r *stateReader, all iter.Seq2[Element, error], visit func(Element)) error {
	for element, err := range all {
		if err != nil {
			return err
		}
		r.mutex.Lock()
		visit(element)
		r.mutex.Unlock()
	}
	return nil
}

func (s *State) addRecord(record Record) {
	key := record.GetKey()
	s.recordsByKey[key] = append(s.recordsByKey[key], record)
}

func (s *State) addSpec(kind *Kind, spec proto.Message) {
	s.addRecord(Record{Item: Item{Kind: kind, Spec: spec}})
}

func (r *stateReader) readGroups(ctx context.Context, name string) error {
	all := r.client.ListAllGroups(ctx, &pb.ListGroupsRequest{Group: name, IncludeDeleted: true, PageSize: pageSize})
	return visitAll(r, all, func(group *pb.Group) {
		if group.DeletedIndex != 0 {
			r.state.deletedKeys[newNamedKey(Group, group.Name)] = true
		} else {
			r.state.addSpec(Group, group)
		}
	})
}

// readActionSets omits a set without actions, which is what the removal of a set leaves.
func (r *stateReader) readActionSets(ctx context.Context) error {
	all := r.client.ListAllActionSets(ctx, &pb.ListActionSetsRequest{IncludeDeleted: true, PageSize: pageSize})
	return visitAll(r, all, func(set *pb.ActionSet) {
		if set.Deleted {
			r.state.deletedKeys[newNamedKey(ActionSet, set.Name)] = true
		} else if len(set.Actions) > 0 {
			r.state.addSpec(ActionSet, set)
		}
	})
}

func (r *stateReader) readConditions(ctx context.Context, name string) error {
	return visitAll(r, r.client.ListAllConditions(ctx, &pb.ListConditionsRequest{Name: name, PageSize: pageSize}), func(stored *pb.Condition) {
		// The condition never holds until it is put again, so it must differ from every declaration.
		for index, group := range stored.RequiredGroups {
			if slices.Contains(stored.DeletedGroups, group) {
				stored.RequiredGroups[index] += " (deleted)"
			}
		}
		r.state.addSpec(Condition, stored)
	})
}

func (r *stateReader) readDenyRules(ctx context.Context, name string) error {
	return visitAll(r, r.client.ListAllDenyRules(ctx, &pb.ListDenyRulesRequest{Name: name, PageSize: pageSize}), func(rule *pb.DenyRule) {
		r.state.addSpec(DenyRule, &pb.PutDenyRuleRequest{
			Name: rule.Name, Resource: rule.Resource, Actions: rule.Actions, ActionSets: rule.ActionSets, ExceptGroups: rule.ExceptGroups,
			NotBefore: rule.NotBefore, ExpiresAt: rule.ExpiresAt, Reason: rule.Reason,
		})
	})
}

func (r *stateReader) readEntitlements(ctx context.Context, name string) error {
	for request := (&pb.ListEntitlementsRequest{Entitlement: name, PageSize: pageSize}); ; {
		page, err := r.client.ListEntitlements(ctx, request)
		if err != nil {
			return err
		}
		r.mutex.Lock()
		for _, entitlement := range page.Entitlements {
			r.state.addSpec(Entitlement, entitlement)
			for _, group := range listStoredGroups(entitlement) {
				r.state.entitlementKeysByGroup[group] = append(r.state.entitlementKeysByGroup[group], newNamedKey(Entitlement, entitlement.Name))
			}
		}
		r.mutex.Unlock()
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
		}
	}
}

func (r *stateReader) readRoles(ctx context.Context) error {
	response, err := r.client.ListRoles(ctx, &pb.ListRolesRequest{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, binding := range response.GetBindings() {
		r.state.addSpec(Role, binding)
	}
	for _, binding := range response.GetDormantBindings() {
		r.state.addRecord(Record{Item: Item{Kind: Role, Spec: binding}, isDormant: true})
	}
	return err
}

func (r *stateReader) readSuspensions(ctx context.Context) error {
	response, err := r.client.ListSuspendedSubjects(ctx, &pb.ListSuspendedSubjectsRequest{})
	for _, subject := range response.GetSubjects() {
		r.state.suspendedSubjects[subject] = true
	}
	for _, subject := range response.GetAnyCaseSubjects() {
		r.state.anyCaseSuspensions[model.LowercaseASCII(subject)] = true
	}
	return err
}

func (r *stateReader) readOwners(ctx context.Context) error {
	return visitAll(r, r.client.ListAllOwnedItems(ctx, &pb.ListOwnedItemsRequest{PageSize: pageSize}), func(owned *pb.OwnedItem) {
		r.state.ownersByKey[owned.Item] = owned.Owner
	})
}

// matchesOwner repeats the filter of a list, because a replica of version 0.4.0 ignores it, and a plan would prune the others' records.
func matchesOwner(owner, filter string) bool { return filter == "" || owner == filter }

func (r *stateReader) readMemberships(ctx context.Context, request *pb.ListMembershipsRequest) error {
	request.PageSize = pageSize
	return visitAll(r, r.client.ListAllMemberships(ctx, request), func(m *pb.Membership) {
		if !matchesOwner(m.Owner, request.Owner) {
			return
		}
		r.state.addRecord(Record{ID: m.MembershipId, Item: Item{Kind: Membership, Spec: &pb.AddMemberRequest{
			Group: m.Group, Subject: m.Subject, MemberGroup: m.MemberGroup, NotBefore: m.NotBefore, ExpiresAt: m.ExpiresAt, Reason: m.Reason,
		}}})
	})
}

// readGrants reads only the grant with grantID, unless that is empty.
func (r *stateReader) readGrants(ctx context.Context, request *pb.ListGrantsRequest, grantID string) error {
	request.PageSize = pageSize
	return visitAll(r, r.client.ListAllGrants(ctx, request), func(grant *pb.Grant) {
		if matchesOwner(grant.Owner, request.Owner) && (grantID == "" || grant.GrantId == grantID) {
			r.state.addRecord(newGrantRecord(grant))
		}
	})
}

func newGrantRecord(g *pb.Grant) Record {
	return Record{ID: g.GrantId, Item: Item{Kind: Grant, Spec: &pb.GrantRequest{
		Subject: g.Subject, Group: g.Group, Resource: g.Resource, Actions: g.Actions, ActionSets: g.ActionSets, Condition: g.Condition,
		DelegationDepth: g.DelegationDepth, NotBefore: g.NotBefore, ExpiresAt: g.ExpiresAt, Reason: g.Reason,
	}}}
}
