package manifest

import (
	"cmp"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// subjectOrderer orders the writes of a large plan by their subjects.
type subjectOrderer struct{ *planner }

// subjectOrder divides the grants, revokes and membership writes of a plan that changes no definition, so that a subject whose
// access moves to another group or grant gets all of its writes in one atomic batch.
type subjectOrder struct {
	// shared can change the access of any subject.
	shared []plannedWrite
	// moves has the writes of each subject whose memberships change, and that both gains and loses a record.
	moves [][]plannedWrite
	// removals and additions are those of the other subjects whose memberships change.
	removals, additions []plannedWrite
	// grants and revokes are those of the remaining subjects. grants also has those of the groups that have no member yet.
	grants, revokes []plannedWrite
	// prunedRevokes are those of pruned groups, whose members the other writes remove.
	prunedRevokes []plannedWrite
}

func (w plannedWrite) addsRecord() bool {
	return w.write.GetGrant() != nil || w.write.GetAddMember() != nil
}

func (w plannedWrite) changesMembership() bool {
	return w.write.GetAddMember() != nil || w.write.GetRemoveMember() != nil
}

func (p subjectOrderer) newSubjectOrder() (o subjectOrder) {
	writesBySubject := map[string][]plannedWrite{}
	for _, planned := range p.listWrites(phaseGrant, phaseAddMember, phaseRevoke, phaseRemoveMember) {
		item := planned.change.item
		subject := cmp.Or(planned.write.GetRemoveMember().GetSubject(), item.GetText("subject"))
		groupKey := newNamedKey(Group, item.GetText("group"))
		switch isNewGroup := len(p.itemsByKey[groupKey]) > 0 && len(p.state.recordsByKey[groupKey]) == 0; {
		case subject != "":
			writesBySubject[subject] = append(writesBySubject[subject], planned)
		case planned.write.GetGrant() != nil && (isNewGroup || p.state.memberlessKeys[groupKey]):
			o.grants = append(o.grants, planned)
		case planned.write.GetRevoke() != nil && p.isPruned(groupKey):
			o.prunedRevokes = append(o.prunedRevokes, planned)
		default:
			o.shared = append(o.shared, planned)
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(writesBySubject)) {
		writes := writesBySubject[subject]
		removals := slices.DeleteFunc(slices.Clone(writes), plannedWrite.addsRecord)
		switch additions := writes[:len(writes)-len(removals)]; {
		case !slices.ContainsFunc(writes, plannedWrite.changesMembership):
			o.grants, o.revokes = append(o.grants, additions...), append(o.revokes, removals...)
		case len(additions) == 0:
			o.removals = append(o.removals, writes...)
		case len(removals) == 0:
			o.additions = append(o.additions, writes...)
		default:
			o.moves = append(o.moves, writes)
		}
	}
	return o
}

// hasPolicyGroups reports whether a deny rule, a condition or the approvers of an entitlement name a stored group. A new member
// can then use, or approve, what a subject that has yet to lose its access has delegated or requested.
func (p subjectOrderer) hasPolicyGroups() bool {
	namesGroups := func(item Item) bool {
		entitlement, _ := item.Spec.(*pb.Entitlement)
		return len(entitlement.GetApprovers().GetStoredGroups()) > 0 ||
			(item.Kind == DenyRule || item.Kind == Condition) && len(listNamedGroups(item)) > 0
	}
	for _, records := range p.state.recordsByKey {
		if namesGroups(records[0].Item) {
			return true
		}
	}
	return slices.ContainsFunc(p.Changes, func(change *Change) bool { return namesGroups(change.item) })
}

// orderBySubject returns the steps of phaseGrant, phaseAddMember, phaseRevoke, phaseRemoveMember and phaseEntitle.
// It returns nil if writes that depend on each other exceed one atomic batch.
func (p subjectOrderer) orderBySubject() []step {
	o, hasPolicyGroups := p.newSubjectOrder(), p.hasPolicyGroups()
	if len(o.shared) > 0 || hasPolicyGroups {
		o.moves = [][]plannedWrite{slices.Concat(o.shared, slices.Concat(o.moves...))}
		if all := slices.Concat(o.moves[0], o.removals, o.additions); fitsAtomicBatch(all) {
			o.moves[0], o.removals, o.additions = all, nil, nil
		}
	}
	if len(o.shared) > 0 && !hasPolicyGroups { // A shared write can replace a revoked grant.
		o.revokes, o.prunedRevokes = nil, append(o.revokes, o.prunedRevokes...)
	}
	steps := []step{{writes: o.removals}, {writes: o.grants}, {writes: o.revokes}}
	var batch []plannedWrite
	for _, writes := range o.moves {
		if !fitsAtomicBatch(writes) {
			return nil
		}
		if !fitsAtomicBatch(slices.Concat(batch, writes)) {
			steps, batch = append(steps, step{batch, true}), nil
		}
		batch = append(batch, writes...)
	}
	return append(steps,
		step{batch, len(batch) > 1}, step{writes: o.prunedRevokes}, step{writes: p.writesByPhase[phaseEntitle]}, step{writes: o.additions})
}
