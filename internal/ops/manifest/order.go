package manifest

import (
	"slices"

	"polaris.example/grantd/internal/model/writekind"
)

// phase is a class of a plan's writes. No write depends on another of its phase.
type phase int

const (
	phaseClaim phase = iota
	// phaseExtendDeny renews deny rules. They must not expire before the grants that they restrict, even if a later write is refused.
	phaseExtendDeny
	// phaseClear removes what would make a later write fail, and the requesters whom entitlements lose.
	phaseClear
	// phaseEmptySharedSet empties the pruned action sets through which others' records give access.
	phaseEmptySharedSet
	// phaseReservePrefix adds the role scopes with a name prefix. A group belongs to a tenant only if it is created after them.
	phaseReservePrefix
	phaseGroups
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
	// phaseEntitle updates entitlements.
	phaseEntitle
	// phaseRenew extends grants and memberships, which adds access in the future.
	phaseRenew
	// phaseAuthorize has the new entitlements, the roles and the administrators of groups.
	phaseAuthorize
	// phaseTransfer removes a former owner's memberships, which those of the new owner have replaced.
	phaseTransfer
	phaseRemoveRole
	// phaseDelete deletes the groups and empties the action sets that give no access any more.
	phaseDelete
	phaseRelease
	phaseCount
)

// step is writes that start only if all earlier steps have succeeded.
type step struct {
	writes   []plannedWrite
	isAtomic bool
}

// direction says how the put of a definition changes access.
type direction int

const (
	// mixed can both add and remove access.
	mixed direction = iota
	narrowing
	widening
)

func (p *Plan) hasWrites(phases ...phase) bool {
	return slices.ContainsFunc(phases, func(current phase) bool { return len(p.writesByPhase[current]) > 0 })
}

func (p *Plan) listWrites(phases ...phase) (writes []plannedWrite) {
	for _, current := range phases {
		writes = append(writes, p.writesByPhase[current]...)
	}
	return writes
}

// listSteps orders the phases so that no intermediate state allows what neither the present state nor the planned one allows.
// The writes that remove access come first, then those that must be atomic, and then those that add access.
func (p *planner) listSteps() []step {
	undeny, lateUndeny := []phase{phaseUndeny}, []phase(nil)
	if p.hasWrites(phaseEntitle) {
		undeny, lateUndeny = nil, undeny // A deny rule may be all that restricts the requests which an update ends.
	}
	writes := p.listWrites(append(
		[]phase{phaseDefine, phaseRedefine, phaseRedeny, phaseDeny, phaseGrant, phaseAddMember, phaseRevoke, phaseRemoveMember}, undeny...)...)
	var access []step
	switch needsSteps := p.needsEntitlementsFirst || p.needsTermsBeforeWidening; {
	case fitsAtomicBatch(writes) && !needsSteps && !p.skipsLock: // An atomic batch needs a clock too.
		access = append([]step{{writes, len(writes) > 1}}, p.separatePhases(phaseEntitle)...)
	case p.hasWrites(phaseRedefine, phaseRedeny):
		access = slices.Concat(p.separatePhases(phaseDefine, phaseDeny, phaseRemoveMember, phaseRevoke), p.orderDefinitions(),
			p.separatePhases(phaseGrant, phaseAddMember), p.separatePhases(undeny...))
	default:
		if !needsSteps && !p.skipsLock {
			access = subjectOrderer{p}.orderBySubject()
		}
		if access == nil {
			// A new grant must reach no removed member, and a new member no revoked grant. A decision uses a single grant,
			// so a grant can be created before its predecessor is revoked, unless a definition changes between them.
			access = p.separatePhases(phaseRemoveMember, phaseGrant, phaseRevoke, phaseEntitle, phaseAddMember)
		}
		access = slices.Concat(p.separatePhases(phaseDefine, phaseDeny), access, p.separatePhases(undeny...))
	}
	return slices.Concat(p.separatePhases(phaseClaim, phaseExtendDeny, phaseClear, phaseEmptySharedSet, phaseReservePrefix, phaseGroups),
		access, p.separatePhases(lateUndeny...),
		p.separatePhases(phaseRenew, phaseAuthorize, phaseTransfer, phaseRemoveRole, phaseDelete, phaseRelease))
}

// orderDefinitions returns the steps of phaseRedefine, phaseRedeny and phaseEntitle. It adds an error if they have no safe order.
func (p *planner) orderDefinitions() []step {
	writes := p.listWrites(phaseRedefine, phaseRedeny)
	updates := step{writes: p.writesByPhase[phaseEntitle]}
	if fitsAtomicBatch(writes) && !p.needsTermsBeforeWidening {
		return []step{{writes, len(writes) > 1}, updates}
	}
	var removals []plannedWrite
	writesByDirection := map[direction][]plannedWrite{}
	for _, planned := range writes {
		if planned.narrowingPart != nil {
			removals = append(removals, plannedWrite{change: planned.change, write: planned.narrowingPart})
		}
		if planned.narrowingPart == nil || planned.direction != narrowing {
			writesByDirection[planned.direction] = append(writesByDirection[planned.direction], planned)
		}
	}
	atomicWrites := writesByDirection[mixed]
	if !fitsAtomicBatch(atomicWrites) {
		p.errors.addError(atomicWrites[0].change.Line, "%s and %d other action sets, conditions and deny rules each change in a way "+
			"that can both add and remove access, and one atomic batch has at most %d writes and %d KiB; apply the change in parts",
			atomicWrites[0].change.Key, len(atomicWrites)-1, maxAtomicWriteCount, maxAtomicBytes>>10)
	}
	// An update can name a new condition, so that precedes it.
	var earlyWrites, lateWrites []plannedWrite
	for _, planned := range writesByDirection[widening] {
		if p.needsTermsBeforeWidening && planned.write.GetPutCondition() == nil {
			lateWrites = append(lateWrites, planned)
		} else {
			earlyWrites = append(earlyWrites, planned)
		}
	}
	return []step{
		{writes: removals}, {writes: writesByDirection[narrowing]}, {atomicWrites, len(atomicWrites) > 1},
		{writes: earlyWrites}, updates, {writes: lateWrites},
	}
}

func (p *Plan) separatePhases(phases ...phase) (steps []step) {
	for _, current := range phases {
		steps = append(steps, step{writes: p.writesByPhase[current]})
	}
	return steps
}

func fitsAtomicBatch(writes []plannedWrite) bool {
	nestingCount, byteCount := 0, 0
	for _, planned := range writes {
		byteCount += planned.write.SizeVT()
		if planned.write.GetAddMember().GetMemberGroup() != "" {
			nestingCount++
		}
	}
	return len(writes) <= maxAtomicWriteCount && nestingCount <= 1 && byteCount <= maxAtomicBytes
}

// onlyRemovesAccess ignores the releases of names, which come last.
func (p *Plan) onlyRemovesAccess() bool {
	return !slices.ContainsFunc(slices.Concat(p.writesByPhase[:phaseRelease]...), func(planned plannedWrite) bool {
		return !writekind.IsRevocation(planned.write)
	})
}
