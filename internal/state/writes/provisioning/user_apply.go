package provisioning

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// applyEffects takes a plan that checkEffects has accepted.
func (p *userPlan) applyEffects(e *execution.Context) {
	personID := newPersonID(e)
	wasHolderSuspended := p.person != nil && hasAdminSuspension(e, tables.ListPersonSubjects(p.subjectHolder), e.Caller.GetSubject())
	p.endFormerAccess(e)
	people, wasUnconfirmed := e.GetPersonWriter(), e.GetPersonTable().IsUnconfirmed(p.previous)
	if p.changesPerson {
		people.DeleteDormancies(people.ListUserDormancies(p.previous))
		if slices.ContainsFunc(people.ListUnconfirmedActivations(p.previous), (*wire.StoredActivation).GetJoinsEarlierHolder) {
			people.MarkUndecided(people.FindPerson(p.previous.Target))
		}
	}
	p.transferSubject(e)
	var dormantAssignments *wire.StoredAssignments
	if p.getDormancyCause(e).makesGroupsDormant(e) {
		dormantAssignments = e.GetAssignments(p.user.EntryId)
	}
	p.storeEntry(e, p.changesPerson || dormantAssignments != nil)
	if p.person != nil {
		p.storePerson(e, personID, wasHolderSuspended)
		if p.hasSeveralEarlierHolders() {
			people.MarkUndecided(p.person)
		}
		p.mergedNames.extendAdminSuspension(e)
		p.separateCorrectedUser(e)
	}
	for _, name := range p.dormantNames {
		makeRightsDormant(e, p.user, name, dormantAssignments)
	}
	if len(p.history.UnconfirmedActivations) > maxUnconfirmedActivationCount && e.HasRule(migration.OldestActivationsAreMerged) {
		mergeOldestActivations(e, p.user)
	}
	if dormantAssignments != nil {
		indexDormantGroups(e, p.user, slices.Concat(dormantAssignments.Groups, dormantAssignments.DormantGroups))
	}
	if wasUnconfirmed && p.changesPerson {
		people.IndexUnconfirmedPerson(people.FindPerson(p.previous.Target))
	}
	if p.uncertainty != noUncertainty {
		people.IndexUnconfirmedPerson(people.FindPerson(p.user.Target))
	}
	if e.HasRule(migration.InactiveUsersSuspendLinks) && (p.user.Active && !p.previous.Active || p.changesKey()) {
		reinstateStagedLinks(e, p.user)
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
		e.Directory.RecordSuspendedUser(previous.ExternalId, previous.Target)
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
	p.stagedNames.suspendUntilActivation(e)
	if p.changesSubject {
		e.Directory.ReleaseSubject(previous)
		p.formerVariants.releaseName(e, previous)
	}
}

// transferSubject takes from the subject of p.user what its former holder left, and gives it the suspension of its new one.
func (p *userPlan) transferSubject(e *execution.Context) {
	for _, subject := range p.reusedSubjects {
		resetSubject(e, subject, p.userIDDigest)
	}
	if p.changesSubject {
		e.GetPersonWriter().DetachEarlierTokenIDs(p.user, p.changesName)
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
		e.Directory.DeleteAssignments(user.EntryId)
	}
	if previous.Revision != 0 || p.history.NeverActive || p.uncertainty != noUncertainty {
		e.Directory.PutEntryHistory(user, p.history)
	}
	if previous.Revision == 0 || clearsAssignments {
		e.Directory.PutAssignments(user.EntryId, &wire.StoredAssignments{Migrated: true})
	}
	e.Directory.PutProvisionedEntry(previous, user)
	if previous.Active && !user.Active {
		e.Directory.RecordEntryRemoval(user, "")
	}
}

// storePerson makes the subject of p.user one of p.person, which gets newID if it has none.
func (p *userPlan) storePerson(e *execution.Context, newID string, wasHolderSuspended bool) {
	person, holder := p.person, p.subjectHolder
	if person.PersonId != "" && !p.changesSubject && !p.changesPerson && p.user.ExternalId == p.previous.ExternalId {
		return
	}
	isJoining := p.previous.Revision == 0 || p.changesPerson
	if isJoining && countPresentSubjects(e, person) >= tables.MaxPersonSubjectCount && !e.HasRule(migration.PeopleAreFoundByEveryKey) {
		person.Reset()
	}
	if holder.PersonId != "" && holder.PersonId != person.PersonId && !p.isJoined(holder) {
		removeSubject(e, holder, p.user.Target)
		e.GetPersonWriter().PutPerson(holder)
		if wasHolderSuspended {
			e.GetPersonWriter().RetainSuspension(holder)
		}
	}
	for _, other := range p.spellingHolders {
		if other.PersonId != holder.PersonId && other.PersonId != person.PersonId && !p.isJoined(other) {
			removeSubject(e, other, p.user.Target)
			e.GetPersonWriter().PutPerson(other)
		}
	}
	for _, subjects := range p.laterSubjects {
		recordLaterSubjects(e, []*pb.DirectoryEntry{p.user}, subjects)
	}
	p.mergeJoinedPeople(e)
	p.recordSubjectWithOtherUsers(e)
	// A corrected external ID may be another person's. putPerson records it again if another user of this one has it.
	isCorrected := p.hasNewExternalIDKey(e) && p.user.ExternalId != "" && !p.changesPerson &&
		p.uncertainty != changedNickname
	if people := e.GetPersonWriter(); isCorrected && people.FindPersonByExternalID(p.previous).PersonId == person.PersonId {
		people.PutExternalID(p.previous, "")
	}
	removeSubject(e, person, p.user.Target)
	person.DirectorySubjects = append(person.DirectorySubjects, p.user.Target)
	putPerson(e, person, newID)
}

// mergeJoinedPeople gives p.person the ID of p.earlierHolder, if there is one. That holder keeps the ID after
// separateNewHire, so the external IDs of its deleted users still identify it.
func (p *userPlan) mergeJoinedPeople(e *execution.Context) {
	if p.earlierHolder != nil {
		own := proto.CloneOf(p.person)
		p.person.Reset()
		mergePeople(e, p.person, p.earlierHolder)
		mergePeople(e, p.person, own)
	}
	for _, other := range p.joinedPeople {
		if other != p.earlierHolder {
			mergePeople(e, p.person, other)
		}
	}
}

// recordSubjectWithOtherUsers adds the subject of p.user to each other unconfirmed user of its person that certainly has the same holder.
func (p *userPlan) recordSubjectWithOtherUsers(e *execution.Context) {
	hasNewID := p.user.ExternalId != "" && p.user.ExternalId != p.previous.ExternalId
	recordLaterSubjects(e, slices.DeleteFunc(e.GetPersonTable().ListUsers(p.person), func(other *pb.DirectoryEntry) bool {
		hasSameHolder := hasNewID && other.ExternalId == p.user.ExternalId ||
			slices.Contains(getLatestActivation(e.GetEntryHistory(other)).GetLaterSubjects(), p.previous.Target)
		return other.EntryId == p.user.EntryId || !hasSameHolder
	}), []string{p.user.Target})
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
		e.Spellings.AdmitCaseVariants(p.user.Target)
	}
	if p.restoresMemberships {
		restoreMemberships(e, p.user, e.Caller)
	}
}
