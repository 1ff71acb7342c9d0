package manifest

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/entity"
)

const (
	entitlementEffect      = "ends its pending requests and its running access"
	removedRequesterEffect = "ends the pending requests and the running access of the requesters whom it removes"
	removedDelegateEffect  = "ends the delegations to the delegates whom it removes"
)

// CheckOmittedApprovals takes an item whose declaration has no required_approvals. It refuses an entitlement
// that would then begin to grant at once. present is the stored object of item, or nil.
func CheckOmittedApprovals(item Item, present proto.Message) error {
	declared, _ := item.Spec.(*pb.Entitlement)
	if stored, _ := present.(*pb.Entitlement); writekind.NeedsGrantsAtOnce(declared) && !writekind.NeedsGrantsAtOnce(stored) {
		return errors.New("required_approvals is missing; require an approval, or set it to 0 to grant requests at once")
	}
	return nil
}

// CheckOmittedApprovals applies the function of that name to the entitlements of f, and their records in state.
func (f *File) CheckOmittedApprovals(state *State) error {
	var failures errorList
	for _, item := range f.Items {
		if !f.omittedApprovals[item.Spec] {
			continue
		}
		var present proto.Message
		if records := state.recordsByKey[item.GetKey()]; len(records) > 0 {
			present = records[0].Spec
		}
		if err := CheckOmittedApprovals(item, present); err != nil {
			failures.addError(item.Line, "%w", err)
		}
	}
	return failures.joinErrors()
}

// entitlementUpdate is an update whose writes depend on the rest of the plan.
type entitlementUpdate struct {
	change            *Change
	declared, present *pb.Entitlement
}

// needsReplacement reports whether no update can turn present into item.
func (p *planner) needsReplacement(item Item, present *pb.Entitlement) bool {
	declared, stored := flattenSpec(item.Spec), flattenSpec(present)
	return p.findRecreatedGroup(present) != "" || revivesEntitlement(p, item, present) ||
		!slices.Equal(declared["action_sets"], stored["action_sets"]) ||
		len(present.ActionSets) > 0 && !slices.Equal(declared["actions"], stored["actions"])
}

// planEntitlement takes nil for an entitlement that does not exist.
func (p *planner) planEntitlement(change *Change, declared, present *pb.Entitlement) {
	switch {
	case present == nil:
		p.addEntitlementCreation(change, declared)
	case p.needsReplacement(change.item, present):
		p.replaceEntitlement(change, declared, present)
	default:
		p.entitlementUpdates = append(p.entitlementUpdates, entitlementUpdate{change, declared, present})
	}
}

func (p *planner) replaceEntitlement(change *Change, declared, present *pb.Entitlement) {
	change.Action, change.Effect = Replace, entitlementEffect
	if group := p.findRecreatedGroup(present); group != "" {
		change.Effect += ", because it names the deleted " + newNamedKey(Group, group)
	}
	p.addEntitlementRevocation(change, present)
	p.addEntitlementCreation(change, declared)
}

// revokeOutdatedEntitlement takes an omitted entitlement. If the present one has other terms, it must end,
// because the rest of the plan may give it new requesters or actions.
func (p *planner) revokeOutdatedEntitlement(item Item, records []Record) {
	if len(records) == 0 {
		return
	}
	// The omission of a deleted group from item is no change of its terms.
	present := records[0]
	present.Spec = proto.Clone(present.Spec)
	for _, principals := range listPrincipals(present.Spec) {
		if principals != nil {
			principals.StoredGroups = slices.DeleteFunc(principals.StoredGroups, deletedGroupFilter{p}.isDeletedGroup)
		}
	}
	differences := p.compareNamedItem(item, present)
	if slices.ContainsFunc(differences, func(difference Difference) bool { return difference.Field != "description" }) {
		p.planDeletions(records)
		p.Changes[len(p.Changes)-1].Differences = differences
	}
}

// entitlementUpdater orders the updates of entitlements against the rest of a plan.
type entitlementUpdater struct{ *planner }

// replaceUpdatedEntitlement only revokes the entitlement if a new one would lack its requesters or approvers, who may be dormant.
func (p entitlementUpdater) replaceUpdatedEntitlement(update entitlementUpdate) {
	if item, isUsable := p.resolvePrincipals(update.change.item, nil); isUsable {
		p.replaceEntitlement(update.change, item.Spec.(*pb.Entitlement), update.present)
	} else {
		p.addEntitlementRevocation(update.change, update.present)
	}
}

// findWideningDefinitions reports whether an action set of entitlement gains an action, or a deny rule is relaxed.
// lacksSafeOrder is true if such a set also widens a deny rule or would be empty during the update of entitlement,
// or if a deny rule that restricts entitlement is both relaxed and widened.
func (p entitlementUpdater) findWideningDefinitions(entitlement *pb.Entitlement) (exists, lacksSafeOrder bool) {
	for _, planned := range p.listWrites(phaseRedefine, phaseRedeny) {
		set := planned.write.GetPutActionSet()
		if set != nil && planned.direction != narrowing && slices.Contains(entitlement.ActionSets, set.Name) {
			addedActions := omitValues(set.Actions, p.state.listPresentActions([]string{set.Name}))
			exists, lacksSafeOrder = true, lacksSafeOrder || planned.direction == mixed || len(addedActions) == len(set.Actions)
		}
		if planned.write.GetPutDenyRule() != nil {
			exists = exists || planned.direction == widening
			lacksSafeOrder = lacksSafeOrder || planned.direction == mixed && p.isRestrictedByRule(entitlement, planned.change.Key)
		}
	}
	return exists, lacksSafeOrder
}

// isRestrictedByRule reports whether the stored deny rule with key covers any resource of entitlement.
func (p entitlementUpdater) isRestrictedByRule(entitlement *pb.Entitlement, key string) bool {
	parts := append([]*pb.ResourceAccess{{Resource: entitlement.Resource}}, entitlement.AdditionalResources...)
	return slices.ContainsFunc(p.state.recordsByKey[key], func(rule Record) bool {
		return slices.ContainsFunc(parts, func(part *pb.ResourceAccess) bool {
			return model.NewPattern(rule.GetText("resource")).Intersects(model.NewPattern(part.Resource))
		})
	})
}

// planEntitlementUpdates must follow the planning of all items. It removes requesters before any write that could add to their access.
func (p entitlementUpdater) planEntitlementUpdates() {
	canReachRequesters := p.hasWrites(phaseRedefine, phaseRedeny, phaseAddMember)
	for _, update := range p.entitlementUpdates {
		declared, present := update.declared, update.present
		changesTerms := slices.ContainsFunc(update.change.Differences, func(difference Difference) bool {
			return difference.Field != "description" && !strings.HasPrefix(difference.Field, "requesters.")
		})
		isWidened, lacksSafeOrder := p.findWideningDefinitions(present)
		if changesTerms && lacksSafeOrder {
			p.replaceUpdatedEntitlement(update)
			continue
		}
		kept := intersectPrincipals(present.Requesters, declared.Requesters)
		losesRequesters := entity.CountPrincipals(kept) < entity.CountPrincipals(present.Requesters)
		update.change.Effect = describeRemovals(losesRequesters, len(omitValues(present.Delegates, declared.Delegates)) > 0)
		declared.EntitlementId, declared.Revision = present.EntitlementId, present.Revision
		if losesRequesters && canReachRequesters {
			narrowed := copyDeclaredFields(present)
			if approvers := narrowed.Approvers; approvers != nil {
				approvers.StoredGroups = slices.DeleteFunc(approvers.StoredGroups, deletedGroupFilter(p).isDeletedGroup)
			}
			if narrowed.Requesters = kept; ValidateItem(Item{Kind: Entitlement, Spec: narrowed}) != nil {
				p.replaceUpdatedEntitlement(update) // No requester stays.
				continue
			}
			narrowed.EntitlementId, narrowed.Revision = present.EntitlementId, present.Revision
			p.addEntitlementUpdate(phaseClear, update.change, narrowed)
			declared.Revision++
		}
		p.addEntitlementUpdate(phaseEntitle, update.change, declared)
		p.needsTermsBeforeWidening = p.needsTermsBeforeWidening || changesTerms && isWidened
		if changesTerms && len(listStoredGroups(present)) > 0 && p.hasWrites(phaseAddMember) {
			p.needsEntitlementsFirst = true
		}
	}
}

// describeRemovals returns the Effect of the update of an entitlement.
func describeRemovals(losesRequesters, losesDelegates bool) string {
	var effects []string
	if losesRequesters {
		effects = append(effects, removedRequesterEffect)
	}
	if losesDelegates {
		effects = append(effects, removedDelegateEffect)
	}
	return strings.Join(effects, ", and ")
}

// copyDeclaredFields returns stored without the fields that the cluster sets.
func copyDeclaredFields(stored *pb.Entitlement) *pb.Entitlement {
	copied := proto.CloneOf(stored)
	for _, name := range undeclaredFields {
		if field := copied.ProtoReflect().Descriptor().Fields().ByName(name); field != nil {
			copied.ProtoReflect().Clear(field)
		}
	}
	return copied
}

func intersectPrincipals(a, b *pb.Principals) *pb.Principals {
	intersect := func(first, second []string) []string { return omitValues(first, omitValues(first, second)) }
	return &pb.Principals{
		Subjects: intersect(a.GetSubjects(), b.GetSubjects()), Groups: intersect(a.GetGroups(), b.GetGroups()),
		StoredGroups: intersect(a.GetStoredGroups(), b.GetStoredGroups()),
	}
}

func (p *planner) addEntitlementCreation(change *Change, declared *pb.Entitlement) {
	request := &pb.CreateEntitlementRequest{Entitlement: declared, GrantsAtOnce: writekind.NeedsGrantsAtOnce(declared)}
	p.addWrite(phaseAuthorize, change, &pb.Write{Operation: &pb.Write_CreateEntitlement{CreateEntitlement: request}})
}

func (p entitlementUpdater) addEntitlementUpdate(target phase, change *Change, updated *pb.Entitlement) {
	request := &pb.UpdateEntitlementRequest{Entitlement: updated, GrantsAtOnce: writekind.NeedsGrantsAtOnce(updated)}
	p.addWrite(target, change, &pb.Write{Operation: &pb.Write_UpdateEntitlement{UpdateEntitlement: request}})
}

func (p *planner) addEntitlementRevocation(change *Change, present *pb.Entitlement) {
	request := &pb.RevokeEntitlementRequest{Entitlement: present.EntitlementId}
	p.addWrite(phaseClear, change, &pb.Write{Operation: &pb.Write_RevokeEntitlement{RevokeEntitlement: request}})
}
