package manifest

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
)

const pageSize = queries.MaxPageSize

// deletedGroupSuffix follows the name of a deleted group in the record of a condition.
const deletedGroupSuffix = " (deleted)"

// Record is an object that the cluster has, in the form of its declaration.
type Record struct {
	Item
	// ID is that of a grant or a membership.
	ID string
	// isDormant marks a role that waits for "grantd person confirm". Adding it again would confirm it.
	isDormant bool
	// owner, createdIndex and isRevoked are those of a grant or a membership.
	owner        string
	createdIndex uint64
	isRevoked    bool
	// revocationCause is unspecified for a revocation by hand, by a suspension or with a group.
	revocationCause pb.RevocationCause
}

// isRevokedByOthers is false for a record that a run of its owner, or the lowering of the time floor, has revoked.
func (r Record) isRevokedByOthers() bool {
	return r.isRevoked && r.revocationCause == pb.RevocationCause_REVOCATION_CAUSE_UNSPECIFIED
}

// GetOwner returns the label of a grant or a membership.
func (r Record) GetOwner() string { return r.owner }

// getEnd returns the zero time for a record without a validity.
func (r Record) getEnd() time.Time {
	if request, hasValidity := r.Spec.(entity.ValidityRequest); hasValidity {
		return request.GetExpiresAt().AsTime()
	}
	return time.Time{}
}

// State is the part of a cluster that a plan depends on. Its lists are read one after another, not at one log index.
type State struct {
	// Caller has the cluster's time.
	Caller *pb.WhoAmIResponse
	// status is nil if the replica did not give it.
	status       *pb.GetStatusResponse
	recordsByKey map[string][]Record
	ownersByKey  map[string]string
	// tombstonesByDigest has those of all owners.
	tombstonesByDigest map[string][]entity.Tombstone
	// deletedKeys has the groups and action sets that were deleted.
	deletedKeys map[string]bool
	// formerMembersByGroup has the unexpired memberships of those deleted groups that are declared.
	formerMembersByGroup map[string][]*pb.Membership
	// entitlementKeysByGroup has the entitlements that name each stored group.
	entitlementKeysByGroup map[string][]string
	// refusalsByKey says why an entitlement refuses all requests.
	refusalsByKey     map[string]string
	suspendedSubjects map[string]bool
	// anyCaseSuspensions has, in lower case, the subjects whose suspension applies to all their spellings.
	anyCaseSuspensions map[string]bool
	// unconfirmedSubjects has, in lower case, the subjects that wait for "grantd person confirm".
	unconfirmedSubjects map[string]bool
	// reuseIndexesBySubject has the declared subjects that SCIM has given to another user.
	reuseIndexesBySubject map[string]uint64
	// provisionedKeys has the groups of SCIM among those that are declared or owned.
	provisionedKeys map[string]bool
	// emptiedKeys has the action sets without actions.
	emptiedKeys map[string]bool
	// endedRecordsByKey has the owner's revoked and expired grants and memberships that the cluster retains.
	endedRecordsByKey map[string][]Record
	// foreignRecordsByKey has the grants and memberships that other files have under the declared keys.
	foreignRecordsByKey map[string][]Record
	// foreignEndedRecordsByKey has those that were revoked or have expired.
	foreignEndedRecordsByKey map[string][]Record
	// foreignMembersByGroup has the memberships that others have added to the groups that the owner no longer declares.
	foreignMembersByGroup map[string][]Item
	// memberlessKeys has the groups without any membership, among those that are to get their first one of the owner.
	memberlessKeys map[string]bool
	// sharedSetKeys has the action sets that the owner no longer declares, and that others' records may name.
	sharedSetKeys map[string]bool
}

func newState() *State {
	return &State{
		recordsByKey: map[string][]Record{}, ownersByKey: map[string]string{}, deletedKeys: map[string]bool{},
		formerMembersByGroup: map[string][]*pb.Membership{}, suspendedSubjects: map[string]bool{}, anyCaseSuspensions: map[string]bool{},
		entitlementKeysByGroup: map[string][]string{}, unconfirmedSubjects: map[string]bool{}, reuseIndexesBySubject: map[string]uint64{},
		provisionedKeys: map[string]bool{}, emptiedKeys: map[string]bool{}, endedRecordsByKey: map[string][]Record{},
		foreignRecordsByKey: map[string][]Record{}, foreignMembersByGroup: map[string][]Item{}, sharedSetKeys: map[string]bool{},
		foreignEndedRecordsByKey: map[string][]Record{}, tombstonesByDigest: map[string][]entity.Tombstone{},
		memberlessKeys: map[string]bool{}, refusalsByKey: map[string]string{},
	}
}

// getTime returns a lower bound of true time. The floor of a new cluster is 0 until its first write.
func (s *State) getTime() time.Time {
	floor, earliest := s.Caller.GetTimeFloor().AsTime(), s.status.GetInterval().GetEarliest().AsTime()
	if s.status.GetReady() && earliest.After(floor) {
		return earliest
	}
	return floor
}

// hasFormat6 is false if the cluster is known to have an earlier format.
func (s *State) hasFormat6() bool {
	return s.status == nil || migration.DecodeFormat(s.status.ClusterFormat) >= migration.Format6
}

// lacksClock is true while the cluster accepts only revocations.
func (s *State) lacksClock() bool { return s.status != nil && s.status.Interval == nil }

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

// GetReuseIndexes returns a new map with the last reuse of each declared subject that SCIM has given to another user.
func (s *State) GetReuseIndexes() map[string]uint64 { return maps.Clone(s.reuseIndexesBySubject) }

// HasEnded reports whether the fixed end of item has passed.
func (s *State) HasEnded(item Item) bool {
	end := s.resolveValidity(item).end
	return !end.IsZero() && !end.After(s.getTime())
}

// IsEqualGrant reports whether an earlier creation of item, whose result was lost, could have left record.
func (s *State) IsEqualGrant(item Item, record Record) bool {
	if getGrantContent(item) != getGrantContent(record.Item) || record.owner != "" && !IsTerraformLabel(record.owner) {
		return false
	}
	// A renewal lengthens a record, so only a shorter one proves another ttl.
	length := record.getEnd().Sub(record.Spec.(*pb.GrantRequest).GetNotBefore().AsTime())
	if length < s.resolveValidity(item).ttl {
		return false
	}
	differences, isRenewable := s.compareValidity(item, record)
	return len(differences) == 0 || isRenewable && record.owner != "" && s.resolveValidity(item).ttl != 0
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
	_, err := r.runReads(ctx, items, r.readActionSets, r.readRoles, r.readSuspensions,
		func(ctx context.Context) error { return r.readGroups(ctx, "") },
		func(ctx context.Context) error { return r.readConditions(ctx, "") },
		func(ctx context.Context) error { return r.readDenyRules(ctx, "") },
		func(ctx context.Context) error { return r.readEntitlements(ctx, "") },
		func(ctx context.Context) error {
			return r.readMemberships(ctx, &pb.ListMembershipsRequest{Owner: owner, IncludeInactive: true}, r.state.addRecord)
		},
		func(ctx context.Context) error {
			return r.readGrants(ctx, &pb.ListGrantsRequest{Owner: owner, IncludeInactive: true}, r.state.addRecord)
		},
	)
	if err != nil {
		return nil, err
	}
	// The purge replaces a revoked record with a tombstone, so this order finds at least one of them.
	if err := r.readOwners(ctx); err != nil {
		return nil, err
	}
	r.state.separateEndedRecords(r.state.recordsByKey, r.state.endedRecordsByKey)
	if err := r.readSubjects(ctx, items); err != nil {
		return nil, err
	}
	return r.state, r.readSharedObjects(ctx, owner, items)
}

// separateEndedRecords moves the revoked and the expired grants and memberships to endedRecordsByKey.
func (s *State) separateEndedRecords(recordsByKey, endedRecordsByKey map[string][]Record) {
	for key, records := range recordsByKey {
		recordsByKey[key] = slices.DeleteFunc(records, func(record Record) bool {
			hasEnded := record.Kind.hasOwnerField() && (record.isRevoked || !record.getEnd().After(s.getTime()))
			if hasEnded {
				endedRecordsByKey[key] = append(endedRecordsByKey[key], record)
			}
			return hasEnded
		})
		if len(recordsByKey[key]) == 0 {
			delete(recordsByKey, key)
		}
	}
}

// ReadItemState reads what a plan for item alone needs, whoever owns it. It keeps the records for which isSelected is true.
func ReadItemState(ctx context.Context, c *client.Client, item Item, isSelected func(*State, Record) bool) (*State, error) {
	r, name := &stateReader{client: c, state: newState()}, item.GetText("name")
	_, err := r.runReads(ctx, []Item{item}, func(ctx context.Context) error {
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
			request := &pb.ListMembershipsRequest{Group: spec.Group, Subject: spec.Subject, MemberGroup: spec.MemberGroup}
			return r.readMemberships(ctx, request, r.state.addRecord)
		case *pb.GrantRequest:
			return r.readGrants(ctx, newGrantFilter(spec), r.state.addRecord)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	key := item.GetKey()
	r.state.recordsByKey[key] = slices.DeleteFunc(r.state.recordsByKey[key], func(record Record) bool { return !isSelected(r.state, record) })
	if len(r.state.recordsByKey[key]) == 0 {
		delete(r.state.recordsByKey, key)
	}
	if item.Kind == Group {
		err = r.readProvisionedGroups(ctx, []string{name})
	}
	if err == nil && item.Kind == Group && r.state.deletedKeys[key] {
		err = r.readEntitlements(ctx, "")
	}
	if subject := item.GetText("subject"); err == nil && subject != "" && len(r.state.recordsByKey[key]) == 0 {
		err = r.readSuspensions(ctx)
	}
	if err == nil {
		err = r.readSubjects(ctx, []Item{item})
	}
	if err != nil {
		return nil, err
	}
	return r.state, nil
}

func newGrantFilter(spec *pb.GrantRequest) *pb.ListGrantsRequest {
	return &pb.ListGrantsRequest{Subject: spec.Subject, Group: spec.Group, Resource: spec.Resource}
}

// ReadDefinitions reads what a trial of item needs: the action sets, the conditions and its groups.
func ReadDefinitions(ctx context.Context, c *client.Client, item Item) (*State, error) {
	r := &stateReader{client: c, state: newState()}
	reads := []func(context.Context) error{r.readActionSets, func(ctx context.Context) error { return r.readConditions(ctx, "") }}
	for _, group := range slices.Compact(slices.Sorted(slices.Values(listNamedGroups(item)))) {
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
	r.state.status, _ = r.client.GetStatus(ctx) // Without it, the time floor stands for the time.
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
		switch {
		case set.Deleted:
			r.state.deletedKeys[newNamedKey(ActionSet, set.Name)] = true
		case len(set.Actions) == 0:
			r.state.emptiedKeys[newNamedKey(ActionSet, set.Name)] = true
		default:
			r.state.addSpec(ActionSet, set)
		}
	})
}

func (r *stateReader) readConditions(ctx context.Context, name string) error {
	return visitAll(r, r.client.ListAllConditions(ctx, &pb.ListConditionsRequest{Name: name, PageSize: pageSize}), func(stored *pb.Condition) {
		// The condition never holds until it is put again, so it must differ from every declaration.
		for index, group := range stored.RequiredGroups {
			if slices.Contains(stored.DeletedGroups, group) {
				stored.RequiredGroups[index] += deletedGroupSuffix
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
			r.state.refusalsByKey[newNamedKey(Entitlement, entitlement.Name)] = page.Refusals[entitlement.Name]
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
		if tombstone, isTombstone := entity.ParseTombstone(owned.Item); isTombstone {
			r.state.tombstonesByDigest[tombstone.AccessDigest] = append(r.state.tombstonesByDigest[tombstone.AccessDigest], tombstone)
		}
	})
}

// matchesOwner repeats the filter of a list, because a replica of version 0.4.0 ignores it, and a plan would prune the others' records.
func matchesOwner(owner, filter string) bool { return filter == "" || owner == filter }

func (r *stateReader) readMemberships(ctx context.Context, request *pb.ListMembershipsRequest, visit func(Record)) error {
	request.PageSize = pageSize
	return visitAll(r, r.client.ListAllMemberships(ctx, request), func(m *pb.Membership) {
		if matchesOwner(m.Owner, request.Owner) {
			visit(newMembershipRecord(m))
		}
	})
}

func newMembershipRecord(m *pb.Membership) Record {
	spec := &pb.AddMemberRequest{
		Group: m.Group, Subject: m.Subject, MemberGroup: m.MemberGroup, NotBefore: m.NotBefore, ExpiresAt: m.ExpiresAt, Reason: m.Reason,
	}
	return Record{
		ID: m.MembershipId, Item: Item{Kind: Membership, Spec: spec},
		owner: m.Owner, createdIndex: m.CreatedIndex, isRevoked: m.RevokedIndex != 0, revocationCause: m.RevocationCause,
	}
}

// readGrants omits delegations and requested access, which no configuration declares.
func (r *stateReader) readGrants(ctx context.Context, request *pb.ListGrantsRequest, visit func(Record)) error {
	request.PageSize = pageSize
	return visitAll(r, r.client.ListAllGrants(ctx, request), func(grant *pb.Grant) {
		if matchesOwner(grant.Owner, request.Owner) && grant.ParentGrantId+grant.RequestId == "" {
			visit(newGrantRecord(grant))
		}
	})
}

func newGrantRecord(g *pb.Grant) Record {
	spec := &pb.GrantRequest{
		Subject: g.Subject, Group: g.Group, Resource: g.Resource, Actions: g.Actions, ActionSets: g.ActionSets, Condition: g.Condition,
		DelegationDepth: g.DelegationDepth, NotBefore: g.NotBefore, ExpiresAt: g.ExpiresAt, Reason: g.Reason,
	}
	return Record{
		ID: g.GrantId, Item: Item{Kind: Grant, Spec: spec}, owner: g.Owner, createdIndex: g.CreatedIndex, isRevoked: g.RevokedIndex != 0,
		revocationCause: g.RevocationCause,
	}
}
