package manifest

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	machine "polaris.example/grantd/internal/state"
)

// listNamedGroups returns the stored groups that item refers to.
func listNamedGroups(item Item) []string {
	switch spec := item.Spec.(type) {
	case *pb.AddMemberRequest, *pb.GrantRequest:
		return omitValues([]string{item.GetText("group"), item.GetText("member_group")}, []string{"", model.EveryoneGroup})
	case *pb.Entitlement:
		return listStoredGroups(spec)
	case *pb.Condition:
		return spec.RequiredGroups
	case *pb.PutDenyRuleRequest:
		return spec.ExceptGroups
	default:
		return nil
	}
}

// listReferencedKeys returns the groups, the action sets and the condition that item refers to.
func listReferencedKeys(item Item) (keys []string) {
	for _, name := range listNamedGroups(item) {
		keys = append(keys, newNamedKey(Group, name))
	}
	if scope, hasSets := item.Spec.(interface{ GetActionSets() []string }); hasSets {
		for _, name := range scope.GetActionSets() {
			keys = append(keys, newNamedKey(ActionSet, name))
		}
	}
	if name := item.GetText("condition"); name != "" {
		keys = append(keys, newNamedKey(Condition, name))
	}
	return keys
}

// listSimilarKeys returns the groups and action sets for which the state machine could take a subject or an action of item.
func (p *planner) listSimilarKeys(item Item) (keys []string) {
	for _, subject := range item.ListSubjects() {
		keys = append(keys, newNamedKey(Group, subject))
	}
	if scope, hasActions := item.Spec.(interface{ GetActions() []string }); hasActions {
		for _, action := range omitValues(scope.GetActions(), p.state.listDeniedActions(item)) {
			keys = append(keys, newNamedKey(ActionSet, action))
		}
	}
	return keys
}

// listStubs returns the least items that stand for the objects of the state to which tried refers.
func (p *planner) listStubs(tried []Item) (stubs []Item) {
	isListed := map[string]bool{}
	for _, item := range tried {
		isListed[item.GetKey()] = true
	}
	for _, item := range tried {
		for _, key := range append(listReferencedKeys(item), p.listSimilarKeys(item)...) {
			records := p.state.recordsByKey[key]
			if deniedActions := p.state.listDeniedActions(item); p.state.emptiedKeys[key] && len(deniedActions) > 0 {
				// A declaration needs an action. The rule has this one already.
				stub := &pb.ActionSet{Name: strings.TrimPrefix(key, ActionSet.Name+" "), Actions: deniedActions[:1]}
				records = []Record{{Item: Item{Kind: ActionSet, Spec: stub}}}
			}
			if isListed[key] || len(records) == 0 || p.isPruned(key) {
				continue
			}
			stub := records[0].Spec
			switch spec := stub.(type) {
			case *pb.Group:
				stub = &pb.Group{Name: spec.Name}
			case *pb.Condition:
				stub = &pb.Condition{Name: spec.Name, Expression: "true"}
			}
			isListed[key], stubs = true, append(stubs, Item{Kind: records[0].Kind, Spec: stub})
		}
	}
	return stubs
}

func (s *State) newEmptyState() *State {
	empty := newState()
	empty.Caller, empty.status = s.Caller, s.status
	return empty
}

// NewTrialPlan creates, in an empty cluster, the items that plan writes or leaves with a reference to a pruned object.
// Applying it to a state machine in memory finds the invalid items before the real cluster changes.
// The other items are omitted, so that none blocks the file after other owners' changes.
func NewTrialPlan(state *State, items []Item, options Options, plan *Plan) (*Plan, error) {
	p := newPlanner(state, items, options)
	var tried []Item
	isTried := map[string]bool{}
	for _, change := range plan.Changes {
		if change.Action != Delete && change.Action != Adopt && !change.isRenewal {
			tried, isTried[change.Key] = append(tried, change.item), true
		}
	}
	for _, item := range items {
		if (item.Kind == Grant || !isTried[item.GetKey()]) && slices.ContainsFunc(listReferencedKeys(item), p.isPruned) &&
			!slices.ContainsFunc(tried, func(other Item) bool { return other.Spec == item.Spec }) {
			tried = append(tried, item)
			break // Its failure ends the run.
		}
	}
	return NewPlan(state.newEmptyState(), append(tried, p.listStubs(tried)...), Options{})
}

// NewCallerTrial returns two plans for an empty cluster. An admin applies setup, which gives the caller of state its roles and the
// objects that item refers to. That caller then applies creation, which fails if item is invalid or beyond its authority.
func NewCallerTrial(state *State, item Item) (setup, creation *Plan, err error) {
	stubs, prepared := newPlanner(state, nil, Options{}).listStubs([]Item{item}), state.newEmptyState()
	for _, stub := range stubs {
		if group, isGroup := stub.Spec.(*pb.Group); isGroup {
			group.Admins = state.recordsByKey[stub.GetKey()][0].Spec.(*pb.Group).Admins
		}
		prepared.addSpec(stub.Kind, stub.Spec)
	}
	for _, role := range state.Caller.GetRoles() {
		binding := &pb.RoleBinding{Role: role, Subject: state.Caller.GetSubject()}
		for _, scoped := range state.Caller.GetScopedRoles() {
			if scoped.Role == role {
				binding.Scopes = mergeScopes(scoped.Scopes)
			}
		}
		if role == "admin" || !slices.Contains(state.Caller.GetRoles(), "admin") {
			stubs = append(stubs, Item{Kind: Role, Spec: binding})
		}
	}
	if setup, err = NewPlan(state.newEmptyState(), stubs, Options{}); err == nil {
		creation, err = NewPlan(prepared, []Item{item}, Options{})
	}
	return setup, creation, err
}

// mergeScopes keeps the scope with the longest max_ttl for each pattern, because one binding cannot repeat a pattern.
func mergeScopes(scopes []*pb.RoleScope) (merged []*pb.RoleScope) {
	for _, scope := range scopes {
		switch index := slices.IndexFunc(merged, func(other *pb.RoleScope) bool { return other.Resource == scope.Resource }); {
		case index < 0:
			merged = append(merged, scope)
		case scope.MaxTtl.AsDuration() > merged[index].MaxTtl.AsDuration():
			merged[index] = scope
		}
	}
	return merged
}

// ValidateItem applies the rules of the state machine that depend on no state.
func ValidateItem(item Item) error {
	plan, err := NewPlan(newState(), []Item{item}, Options{})
	if err != nil {
		return err
	}
	for _, planned := range slices.Concat(plan.writesByPhase[:]...) {
		write := proto.CloneOf(planned.write)
		_, id := writekind.GetRequest(write)
		*id = operationid.New(time.Now())
		if failure := machine.ValidateWrite(write); failure != nil {
			return failure
		}
	}
	return nil
}
