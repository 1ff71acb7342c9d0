package manifest

import "slices"

// phase is a class of a plan's writes. No write depends on another of its phase.
type phase int

const (
	phaseClaim phase = iota
	// phaseClear removes what would make a later write fail.
	phaseClear
	phaseGroups
	phaseRenew
	// phaseDefine creates action sets.
	phaseDefine
	// phaseRedefine puts conditions, and changes action sets. It can add access through any grant.
	phaseRedefine
	// phaseRedeny changes deny rules, and creates those that name an action set, because a rule keeps every action that its sets have had.
	phaseRedeny
	// phaseDeny creates the other deny rules.
	phaseDeny
	phaseGrant
	phaseAddMember
	phaseRevoke
	phaseRemoveMember
	phaseUndeny
	// phaseAuthorize has the entitlements, the roles and the administrators of groups.
	phaseAuthorize
	phaseRemoveRole
	// phaseDelete deletes groups and empties action sets, which also ends the access of records that the plan does not own.
	phaseDelete
	phaseRelease
	phaseCount
)

// step is writes that start only if all earlier steps have succeeded.
type step struct {
	writes   []plannedWrite
	isAtomic bool
}

// listSteps orders the phases so that no intermediate state allows what neither the present state nor the planned one allows.
func (p *Plan) listSteps() []step {
	hasWrites := func(phases ...phase) bool {
		return slices.ContainsFunc(phases, func(current phase) bool { return len(p.writesByPhase[current]) > 0 })
	}
	undeny, lateUndeny := []phase{phaseUndeny}, []phase(nil)
	if hasWrites(phaseAuthorize, phaseDelete) {
		undeny, lateUndeny = nil, undeny // A deny rule may be all that restricts the access which those phases end.
	}
	access := p.combinePhases(append(
		[]phase{phaseDefine, phaseRedefine, phaseRedeny, phaseDeny, phaseGrant, phaseAddMember, phaseRevoke, phaseRemoveMember}, undeny...)...)
	// A new grant must reach no removed member, and a new member no revoked grant. A decision uses a single grant,
	// so a grant can be created before its predecessor is revoked, unless a definition changes between them.
	lateDeletions := []phase{phaseDelete}
	switch isRedefining := hasWrites(phaseRedefine, phaseRedeny); {
	case isRedefining && (len(access) > 1 || hasWrites(phaseDelete)): // An atomic batch cannot contain a deletion.
		access = slices.Concat(p.separatePhases(phaseDefine, phaseDeny, phaseRemoveMember, phaseRevoke, phaseDelete),
			p.combinePhases(phaseRedefine, phaseRedeny), p.separatePhases(phaseGrant, phaseAddMember), p.separatePhases(undeny...))
		lateDeletions = nil
	case len(access) > 1:
		access = append(p.separatePhases(phaseDefine, phaseDeny, phaseRemoveMember, phaseGrant, phaseRevoke, phaseAddMember),
			p.separatePhases(undeny...)...)
	}
	return slices.Concat(p.separatePhases(phaseClaim, phaseClear, phaseGroups, phaseRenew), access,
		p.separatePhases(slices.Concat([]phase{phaseAuthorize, phaseRemoveRole}, lateDeletions, lateUndeny, []phase{phaseRelease})...))
}

func (p *Plan) separatePhases(phases ...phase) (steps []step) {
	for _, current := range phases {
		steps = append(steps, step{writes: p.writesByPhase[current]})
	}
	return steps
}

// combinePhases returns one atomic step if the writes of phases fit in one, and otherwise a step for each phase.
func (p *Plan) combinePhases(phases ...phase) []step {
	var writes []plannedWrite
	nestingCount, byteCount := 0, 0
	for _, current := range phases {
		writes = append(writes, p.writesByPhase[current]...)
	}
	for _, planned := range writes {
		byteCount += planned.write.SizeVT()
		if planned.write.GetAddMember().GetMemberGroup() != "" {
			nestingCount++
		}
	}
	if len(writes) > maxAtomicWriteCount || nestingCount > 1 || byteCount > maxBatchBytes/4 {
		return p.separatePhases(phases...)
	}
	return []step{{writes, len(writes) > 1}}
}
