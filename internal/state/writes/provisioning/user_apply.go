package provisioning

import (
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// applyEffects takes a plan that checkEffects has accepted.
func (p *userPlan) applyEffects(e *execution.Context) {
	personID := newPersonID(e)
	p.endFormerAccess(e)
	p.transferSubject(e)
	var dormantAssignments *wire.StoredAssignments
	if p.uncertainty == changedNickname {
		dormantAssignments = e.GetAssignments(p.user.EntryId)
	}
	p.storeEntry(e, p.changesPerson || dormantAssignments != nil)
	if p.person != nil {
		p.storePerson(e, personID)
	}
	for _, name := range p.dormantNames {
		makeRightsDormant(e, p.user, name, p.uncertainty, dormantAssignments)
	}
	if p.user.Active {
		p.admitUser(e)
	}
}

// endFormerAccess suspends the subjects that the entry gives up, or whose holder may change.
func (p *userPlan) endFormerAccess(e *execution.Context) {
	previous, user := p.previous, p.user
	keepUnattributedSuspension(e, previous)
	if e.HasRule(migration.SuspensionsFollowPerson) && user.ExternalId != previous.ExternalId {
		// A suspension from before format 4 is tied to its person only by this entry.
		findCaseVariants(e, previous).recordSuspensions(e, previous)
		e.RecordSuspendedUser(previous.ExternalId, previous.Target)
	}
	if p.changesPerson && previous.Active && e.Summary.Access.IsSuspended(user.Target) {
		// Without a new suspension, only this event shows replay-audit that the entry has passed to another person.
		recordRevocation(e, user.Target, provisioningReason)
	}
	for _, subject := range p.endedSubjects {
		suspendAsProvisioner(e, subject)
	}
	p.formerVariants.endAccess(e)
	p.offboardedNames.suspendAsProvisioner(e)
	if p.changesSubject {
		e.ReleaseSubject(previous)
		p.formerVariants.releaseName(e, previous)
	}
}

// transferSubject takes from the subject of p.user what its former holder left, and gives it the suspension of its new one.
func (p *userPlan) transferSubject(e *execution.Context) {
	for _, subject := range p.reusedSubjects {
		resetSubject(e, subject, p.userIDDigest)
	}
	if p.inheritsSuspension {
		recordSuspension(e, p.user.Target, "SCIM: an admin suspended this user under an earlier name", false, "")
	}
	p.presentVariants.endAccess(e)
	if p.reusesVariants {
		p.presentVariants.completeReuse(e, p.userIDDigest)
	} else if p.changesSubject {
		reinstateOwnSpellings(e, p.user, p.history.UserGeneration)
	}
}

func (p *userPlan) storeEntry(e *execution.Context, clearsAssignments bool) {
	previous, user := p.previous, p.user
	if clearsAssignments {
		e.DeleteAssignments(user.EntryId)
	}
	if previous.Revision != 0 || p.history.NeverActive {
		e.PutEntryHistory(user, p.history)
	}
	if previous.Revision == 0 || clearsAssignments {
		e.PutAssignments(user.EntryId, &wire.StoredAssignments{Migrated: true})
	}
	e.PutProvisionedEntry(previous, user)
	if previous.Active && !user.Active {
		e.RecordEntryRemoval(user, "")
	}
}

// storePerson makes the subject of p.user one of p.person, which gets newID if it has none.
func (p *userPlan) storePerson(e *execution.Context, newID string) {
	person, holder := p.person, p.subjectHolder
	if person.PersonId != "" && !p.changesSubject && !p.changesPerson && p.user.ExternalId == p.previous.ExternalId {
		return
	}
	if isJoining := p.previous.Revision == 0 || p.changesPerson; isJoining && countPresentSubjects(e, person) >= tables.MaxPersonSubjectCount {
		person.Reset()
	}
	if holder.PersonId != "" && holder.PersonId != person.PersonId {
		// An admin can link a subject before SCIM has a user for it.
		isLinkedInAdvance := !p.isReuse && !p.changesPerson && p.uncertainty == noUncertainty
		if isLinkedInAdvance && countPresentSubjects(e, person)+countPresentSubjects(e, holder) <= tables.MaxPersonSubjectCount {
			mergePeople(e, person, holder)
		} else {
			removeSubject(e, holder, p.user.Target)
			e.GetPersonWriter().PutPerson(holder)
		}
	}
	removeSubject(e, person, p.user.Target)
	person.DirectorySubjects = append(person.DirectorySubjects, p.user.Target)
	putPerson(e, person, newID)
}

// admitUser ends the suspension that SCIM has made of the active p.user.
func (p *userPlan) admitUser(e *execution.Context) {
	reinstateAsProvisioner(e, p.user.Target)
	if p.uncertainty == earlierOffboarding {
		for _, subject := range findCaseVariants(e, p.user).subjects {
			reinstateAsProvisioner(e, subject)
		}
	}
	if !e.Summary.Access.IsSuspended(p.user.Target) {
		e.AdmitCaseVariants(p.user.Target)
	}
	if p.restoresMemberships {
		restoreMemberships(e, p.user, e.Caller)
	}
}
