package pastaccess

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// eventsPerIndexSnapshot bounds how long WalkBaseline delays the reuse of the check index's memory.
const eventsPerIndexSnapshot = 256

// ErrOutdated means that the check index has discarded a version that a baseline needs. A later attempt can succeed.
var ErrOutdated = errors.New("an action set has changed during the baseline")

// NeedsBaseline reports whether the audit log alone cannot give the state of summary: a recovery has lost
// writes, or some were applied by the rules of a format before 4.
func NeedsBaseline(summary *tables.Summary) bool {
	return summary.GetSuspensionChangedIndex() != 0 || summary.GetFormat4Index() != 0
}

// WalkBaseline calls visit, until that fails, with calls of one event from which applyEvent rebuilds what is in effect in view.
func WalkBaseline(view *tables.Snapshot, visit func(*pb.AuditCall) error) error {
	for _, event := range listPolicyEvents(view) {
		if err := visit(newCall("", event)); err != nil {
			return err
		}
	}
	var pending []entity.Grant
	visitPending := func() error {
		calls, err := describeRecords(view, pending)
		for _, call := range calls {
			if err == nil {
				err = visit(call)
			}
		}
		pending = pending[:0]
		return cmp.Or(err, view.GetError())
	}
	for g := range view.WalkAllGrants(model.ID{}) {
		if g.Subject == entity.EntitlementRootSubject || g.GetValidity().ExpiresAt <= view.Summary.Floor {
			continue
		}
		if pending = append(pending, entity.Grant{ID: g.ID, StoredGrant: proto.CloneOf(g.StoredGrant)}); len(pending) < eventsPerIndexSnapshot {
			continue
		}
		if err := visitPending(); err != nil {
			return err
		}
	}
	return visitPending()
}

func listPolicyEvents(view *tables.Snapshot) (events []*pb.AuditEvent) {
	view.ActionSets.ScanSets("", func(set model.ActionSet, _ *wire.StoredActionSet) bool {
		events = append(events, listSetEvents(set)...)
		return true
	})
	for _, c := range view.Summary.ListConditions() {
		if len(c.DeletedGroups) == 0 {
			events = append(events, &pb.AuditEvent{
				Change: &pb.Change{Kind: pb.Change_CONDITION_CHANGED, Condition: c.Name},
				Write: &pb.Write{
					Operation: &pb.Write_PutCondition{PutCondition: &pb.PutConditionRequest{Expression: c.Expression, RequiredGroups: c.RequiredGroups}},
				},
			})
		}
	}
	for _, rule := range view.Summary.ListDenyRules() {
		events = append(events, &pb.AuditEvent{
			Change: &pb.Change{
				Kind: pb.Change_DENY_RULE_PUT, DenyRules: []string{rule.Name}, Resource: rule.Resource,
				HasWildcards: model.NewPattern(rule.Resource).HasWildcards, Actions: rule.Actions, ExpiresAt: rule.ExpiresAt,
			},
			Write: &pb.Write{
				Operation: &pb.Write_PutDenyRule{PutDenyRule: &pb.PutDenyRuleRequest{ExceptGroups: rule.ExceptGroups, NotBefore: rule.NotBefore}},
			},
		})
	}
	for source := range view.Summary.WalkEntitlements() {
		events = append(events, &pb.AuditEvent{Change: entity.NewEntitlementChange(pb.Change_ENTITLEMENT_CREATED, source.Entitlement)})
	}
	return events
}

// listSetEvents adds the actions of set in their original order, which decides the delegations that they reach.
// The write's expected_changed_index carries the sequence of each addition.
func listSetEvents(set model.ActionSet) (events []*pb.AuditEvent) {
	for _, sequence := range slices.Compact(slices.Sorted(slices.Values(append([]uint64{0}, set.AddedSequences...)))) {
		change := &pb.Change{Kind: pb.Change_ACTION_SET_CHANGED, ActionSets: []string{set.Name}}
		for position, action := range set.Actions {
			if len(set.AddedSequences) == 0 || set.AddedSequences[position] <= sequence {
				change.Actions = append(change.Actions, action)
			}
		}
		write := &pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: &pb.ActionSetRequest{ExpectedChangedIndex: sequence}}}
		events = append(events, &pb.AuditEvent{Change: change, Write: write})
	}
	return events
}

func newCall(caller string, event *pb.AuditEvent) *pb.AuditCall {
	return &pb.AuditCall{Caller: &pb.AuditCaller{Subject: caller}, Events: []*pb.AuditEvent{event}}
}

// describeRecords omits the revoked records, and the actions that a delegation or an elevation has lost.
func describeRecords(view *tables.Snapshot, records []entity.Grant) (calls []*pb.AuditCall, err error) {
	snapshot := view.Graph.OpenSnapshot(view.Summary.GetHorizon(), model.Interval{})
	defer snapshot.Close()
	for _, g := range records {
		// The index no longer has a record that was revoked an hour ago and has been purged since view was opened.
		isRevoked := view.Grants.GetRevokedIndex(g.ID) != 0
		if _, isIndexed := snapshot.FindRecord(g.ID); isRevoked || !isIndexed {
			continue
		}
		start := g.GetValidity().NotBefore.ToProto()
		if g.MemberOf != "" {
			if view.Groups.GetGroup(g.MemberOf).DeletedIndex == 0 {
				write := &pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{NotBefore: start}}}
				calls = append(calls, newCall(g.Issuer, &pb.AuditEvent{Write: write, Change: g.ToMembershipChange(pb.Change_MEMBER_ADDED)}))
			}
			continue
		}
		if len(g.ParentKey) > 0 {
			g.Actions = slices.DeleteFunc(
				g.Actions,
				func(action string) bool { return action != model.AllActions && !snapshot.HasAction(g.ID, action) },
			)
		}
		if len(g.Actions)+len(g.ActionSets) > 0 {
			request := &pb.DelegateRequest{NotBefore: start, Actions: g.RequestedActions, ActionSets: g.RequestedActionSets}
			write := &pb.Write{Operation: &pb.Write_Delegate{Delegate: request}}
			calls = append(calls, newCall(g.Issuer, &pb.AuditEvent{Write: write, Change: g.FillChange(&pb.Change{}, pb.Change_GRANT_CREATED)}))
		}
	}
	if snapshot.IsOutdated() {
		return nil, ErrOutdated
	}
	return calls, nil
}
