package provisioning

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/quota"
)

// userPlan has the effects of a userChange. Making and checking it changes nothing.
type userPlan struct {
	userChange
	// person is that of the user, and subjectHolder the one that its subject belonged to. They are nil without the rule PeopleHaveIDs.
	person, subjectHolder *pb.Person
	// joinedPeople are merged into person. If an admin has suspended any of them, mergedNames has the names that are suspended now.
	joinedPeople []*pb.Person
	mergedNames  personNames
	// earlierHolder is the first of joinedPeople that a confirmation can separate from the user again, or nil.
	earlierHolder *pb.Person
	// laterSubjects has, for each merged person, the subjects that certainly belong to the present holder of the user.
	laterSubjects [][]string
	// spellingHolders have linked a letter case of the user's subject.
	spellingHolders []*pb.Person
	// separatedSubjects belong to the users with which only the former external ID has joined the user.
	separatedSubjects []string
	// excessSubjectCount, unless 0, is the number of subjects that the person would have beyond the limit.
	excessSubjectCount int
	// endedSubjects and offboardedNames are suspended, and the case variants of the former and the present subject lose their access.
	endedSubjects                   []string
	offboardedNames                 personNames
	formerVariants, presentVariants caseVariants
	// stagedNames are suspended until their person has an active user.
	stagedNames personNames
	// reusedSubjects lose their rights for good, and those of dormantNames wait for an admin.
	reusedSubjects []string
	dormantNames   []dormantName
	// userIDDigest identifies the tokens of the new holder of reusedSubjects.
	userIDDigest []byte

	reusesVariants, inheritsSuspension, restoresMemberships bool
}

func planEffects(e *execution.Context, c userChange) *userPlan {
	p, previous, user := &userPlan{userChange: c}, c.previous, c.user
	p.restoresMemberships = user.Active &&
		(c.changesSubject || !previous.Active || e.IsSuspendedByProvisioner(user.Target, e.Caller.GetSubject()))
	// After a change of only the letter case, the variants are the user's own.
	p.reusesVariants = c.isReuse && (c.changesName || c.changesPerson)
	if e.HasRule(migration.PeopleHaveIDs) {
		p.planPerson(e)
	}
	p.planSuspensions(e)
	if c.isReuse {
		p.reusedSubjects, p.userIDDigest = []string{user.Target}, hashNewUserID(e, user, c.changesPerson && !c.changesName)
	}
	if p.reusesVariants {
		p.reusedSubjects = append(p.reusedSubjects, p.presentVariants.listReusedSubjects(e)...)
	}
	if e.HasRule(migration.UncertainHolderHasDormantRights) {
		p.planDormancy(e)
	}
	return p
}

func (p *userPlan) planPerson(e *execution.Context) {
	people := e.GetPersonTable()
	p.subjectHolder = people.FindPerson(p.user.Target)
	if p.previous.Revision == 0 || p.changesPerson {
		p.person = findPersonOfExternalID(e, p.user)
	} else {
		p.person = people.FindPerson(p.previous.Target)
	}
	if p.changesSubject && ignoresLetterCase(e, p.user) {
		p.spellingHolders = people.ListPeopleOfSpellings(p.user.Target)
	}
	p.separatedSubjects = p.listSeparatedSubjects(e)
	p.planMerges(e)
	planLinkSuspensions(e, p)
}

// planMerges finds the other people that the new external ID or the new subject of p.user shows to be the same.
func (p *userPlan) planMerges(e *execution.Context) {
	var candidates []*pb.Person
	findsByEveryKey := e.HasRule(migration.PeopleAreFoundByEveryKey)
	// A user has no stored person until the migration to Format6 has reached it.
	if p.hasNewExternalIDKey(e) || findsByEveryKey && p.person.PersonId == "" {
		candidates = append(candidates, findPersonOfExternalID(e, p.user))
	}
	firstHolderIndex := len(candidates)
	candidates = append(candidates, p.listSubjectHolders(e)...)
	joinedCount := 0
	for index, other := range candidates {
		if other.PersonId == "" || other.PersonId == p.person.PersonId || p.isJoined(other) {
			continue
		}
		count := joinedCount + countPresentSubjects(e, other)
		if countPresentSubjects(e, p.person)+count <= tables.MaxPersonSubjectCount || findsByEveryKey && p.changesKey() {
			p.joinedPeople, joinedCount = append(p.joinedPeople, other), count
			if p.isSubjectUncertain && index >= firstHolderIndex {
				p.earlierHolder = cmp.Or(p.earlierHolder, other)
			} else {
				p.laterSubjects = append(p.laterSubjects, tables.ListPersonSubjects(other))
			}
		}
	}
	if p.earlierHolder != nil {
		getLatestActivation(p.history).JoinsEarlierHolder = true
		if !p.isEntryUncertain {
			p.laterSubjects = append(p.laterSubjects, p.listOwnSubjects(e))
		}
	}
	if findsByEveryKey {
		p.excessSubjectCount = p.countExcessSubjects(e)
	}
	if len(p.joinedPeople) > 0 && (hasAdminSuspension(e, p.listKnownSubjects(e), e.Caller.GetSubject()) ||
		e.HasRule(migration.InactiveUsersSuspendLinks) && p.isSuspendedUnderAnotherSubject(e)) || p.joinsSuspendedName(e) {
		p.mergedNames = listNames(e, entity.SortDistinct(append(p.listKnownSubjects(e), tables.ListPersonSubjects(p.person)...)))
	}
}

// listSubjectHolders returns the people that p.user joins by its subject, which an admin can link before SCIM has a user for it.
// With p.isSubjectUncertain they become the earlier holder of its activation, so ConfirmPerson decides whether the link stays.
func (p *userPlan) listSubjectHolders(e *execution.Context) []*pb.Person {
	isCertain := !p.changesPerson && p.uncertainty == noUncertainty
	if p.isReuse || !isCertain && !e.HasRule(migration.LinksOutlastUncertainty) {
		return nil
	}
	holders := append([]*pb.Person{p.subjectHolder}, p.spellingHolders...)
	if p.changesPerson && !p.isSubjectUncertain {
		formerID := e.GetPersonTable().FindPerson(p.previous.Target).PersonId
		return slices.DeleteFunc(holders, func(holder *pb.Person) bool { return holder.PersonId == formerID })
	}
	return holders
}

// joinsSuspendedName reports whether p.person gains a subject that an admin has suspended in any letter case,
// and that no user or stored person has had.
func (p *userPlan) joinsSuspendedName(e *execution.Context) bool {
	// During a quarantine, a replay repeats the lost suspensions and users, but not the reinstatements between them.
	return e.HasRule(migration.PeopleAreFoundByEveryKey) && !e.Summary.Access.IsQuarantined() &&
		p.changesName && !p.isReuse && !p.changesPerson && p.uncertainty == noUncertainty &&
		p.subjectHolder.PersonId == "" && len(p.subjectHolder.DirectorySubjects) == 0 &&
		hasAdminSuspension(e, append(findCaseVariants(e, p.user).subjects, p.user.Target), e.Caller.GetSubject())
}

// joinsActiveUser reports whether one of p.joinedPeople has a confirmed, active user.
func (p *userPlan) joinsActiveUser(e *execution.Context) bool {
	return slices.ContainsFunc(p.joinedPeople, func(person *pb.Person) bool { return hasOtherActiveUser(e, person, p.user) })
}

// changesKey reports whether the user gets a subject or an external ID by which another person can be found.
func (p *userPlan) changesKey() bool {
	return p.changesSubject || p.user.ExternalId != p.previous.ExternalId
}

// hasNewExternalIDKey is also true after a rename that changes which users the same external ID identifies, such as one to another domain.
func (p *userPlan) hasNewExternalIDKey(e *execution.Context) bool {
	return p.user.ExternalId != p.previous.ExternalId || e.HasRule(migration.PeopleAreFoundByEveryKey) &&
		entity.GetExternalIDKey(p.user.ExternalId, p.user.Target) != entity.GetExternalIDKey(p.previous.ExternalId, p.previous.Target)
}

// countExcessSubjects returns by how many subjects the person would exceed its limit if the change adds one.
func (p *userPlan) countExcessSubjects(e *execution.Context) int {
	if p.previous.Revision != 0 && !p.changesPerson && len(p.joinedPeople) == 0 {
		return 0
	}
	count := 1 // The subject of p.user, which replaces its former one and the linked letter cases.
	for _, person := range append([]*pb.Person{p.person}, p.joinedPeople...) {
		for _, user := range e.GetPersonTable().ListUsers(person) {
			if user.EntryId != p.user.EntryId {
				count++
			}
		}
		for _, subject := range person.LinkedSubjects {
			if subject != p.user.Target && (!ignoresLetterCase(e, p.user) || model.LowercaseASCII(subject) != model.LowercaseASCII(p.user.Target)) {
				count++
			}
		}
	}
	return max(count-tables.MaxPersonSubjectCount, 0)
}

func (p *userPlan) isJoined(person *pb.Person) bool {
	return slices.ContainsFunc(p.joinedPeople, func(other *pb.Person) bool { return other.PersonId == person.PersonId })
}

// listOwnSubjects returns the subjects of p.person that the holder of p.user had before the change.
func (p *userPlan) listOwnSubjects(e *execution.Context) []string {
	if p.previous.Revision != 0 && !p.changesPerson {
		return tables.ListPersonSubjects(findCertainHolder(e, p.previous.Target))
	}
	return tables.ListPersonSubjects(p.person)
}

// listKnownSubjects is listOwnSubjects with the subjects of p.joinedPeople.
func (p *userPlan) listKnownSubjects(e *execution.Context) []string {
	subjects := p.listOwnSubjects(e)
	for _, other := range p.joinedPeople {
		subjects = append(subjects, tables.ListPersonSubjects(other)...)
	}
	return subjects
}

func (p *userPlan) planSuspensions(e *execution.Context) {
	endsPresentAccess := !p.user.Active || p.uncertainty == changedNickname
	if p.changesSubject && p.previous.Revision != 0 {
		p.endedSubjects = append(p.endedSubjects, p.previous.Target)
	}
	if p.isReuse || endsPresentAccess {
		p.endedSubjects = append(p.endedSubjects, p.user.Target)
	}
	if p.changesName {
		p.formerVariants = findCaseVariants(e, p.previous)
	}
	p.inheritsSuspension = p.isSuspendedUnderAnotherSubject(e)
	if p.reusesVariants || endsPresentAccess || p.inheritsSuspension && (p.changesName || p.person != nil) {
		p.presentVariants = findCaseVariants(e, p.user)
	}
}

// isSuspendedUnderAnotherSubject reports whether an admin has suspended the person, but not under the subject of p.user.
func (p *userPlan) isSuspendedUnderAnotherSubject(e *execution.Context) bool {
	provisioner := e.Caller.GetSubject()
	if e.IsSuspendedByAdmin(p.user.Target, provisioner) {
		return false
	}
	if p.person != nil && p.hasNewExternalIDKey(e) && e.GetPersonTable().IsSuspendedWithoutSubject(p.user) {
		return true
	}
	subjects := p.listSubjectsOfExternalID(e)
	if p.person != nil && (p.changesSubject || p.changesPerson) {
		subjects = slices.Concat(subjects, p.listKnownSubjects(e), findCaseVariants(e, p.user).subjects)
	}
	// A provider finds the entry for a new person by its name. If that changes too, it may be renaming the same person.
	if isNewHire := p.changesPerson && model.LowercaseASCII(p.user.Name) == model.LowercaseASCII(p.previous.Name); isNewHire {
		return hasAdminSuspension(e, subjects, provisioner)
	}
	subjects = append(append(subjects, p.previous.Target), p.formerVariants.subjects...)
	return hasAdminSuspension(e, subjects, provisioner) || hasUnattributedSuspension(e, p.previous)
}

// listSubjectsOfExternalID returns subjects of other entries, which may be deleted, that a new external ID of p.user identifies.
func (p *userPlan) listSubjectsOfExternalID(e *execution.Context) []string {
	externalID := p.user.ExternalId
	if !p.hasNewExternalIDKey(e) {
		return nil
	}
	subjects := e.ListSuspendedUserSubjects(p.user)
	if e.HasRule(migration.SuspensionsFollowPerson) {
		subjects = append(subjects, e.GetUserTable().GetEntry(pb.DirectoryEntry_EXTERNAL_ID, externalID).Target)
	}
	subjects = slices.DeleteFunc(subjects, func(subject string) bool {
		return e.HasRule(migration.PeopleHaveIDs) && !entity.IdentifiesOnePerson(externalID, p.user.Target, subject)
	})
	if p.previous.Revision == 0 {
		// A provider can rename a user by a deletion and a creation, in either order.
		// A nickname joins nobody, so a stranger is reinstated alone.
		subjects = append(subjects, e.GetPersonTable().ListSuspendedNicknameSubjects(p.user)...)
	}
	return append(subjects, e.GetPersonTable().ListTokenSubjects(p.user)...)
}

// checkEffects returns the reason why the plan cannot be applied, or nil.
func (p *userPlan) checkEffects(e *execution.Context) *apierror.Error {
	suspendedNames := slices.Concat(p.offboardedNames, p.stagedNames, p.mergedNames)
	refusedSubjects := slices.Concat(p.endedSubjects, p.formerVariants.subjects, p.presentVariants.subjects, suspendedNames.listSubjects())
	for _, name := range p.dormantNames {
		refusedSubjects = append(append(refusedSubjects, name.subject), name.variants.subjects...)
	}
	if e.HasRule(migration.SuspensionsFollowPerson) && p.inheritsSuspension {
		refusedSubjects = slices.Insert(refusedSubjects, 0, p.user.Target)
	}
	refusal := cmp.Or(e.Summary.CheckNotLastAdmin(refusedSubjects...),
		p.formerVariants.checkNotRecoverySubject(e), suspendedNames.checkNotRecoverySubject(e))
	if p.user.Active && !p.previous.Active && len(p.history.UnconfirmedActivations) > maxUnconfirmedActivationCount &&
		!e.HasRule(migration.OldestActivationsAreMerged) {
		refusal = cmp.Or(refusal, apierror.NewForField(apierror.LimitExceeded, "entry.active",
			`%s has the limit of %d unconfirmed activations; an admin must first run "grantd person confirm"`,
			model.Quote(p.previous.Target), maxUnconfirmedActivationCount))
	}
	if p.excessSubjectCount > 0 {
		refusal = cmp.Or(refusal, apierror.NewForField(apierror.LimitExceeded, "entry",
			`the person of %s would have %d subjects, and the limit is %d; correct the external ID, or first run "grantd person unlink"`,
			model.Quote(p.user.Target), tables.MaxPersonSubjectCount+p.excessSubjectCount, tables.MaxPersonSubjectCount))
	}
	refusal = cmp.Or(refusal, suspendedNames.checkPositions(e))
	if !p.user.Active || p.inheritsSuspension {
		refusal = cmp.Or(refusal, p.presentVariants.checkNotRecoverySubject(e))
	}
	if p.isReuse && p.changesSubject && !p.changesPerson && !e.HasRule(migration.UncertainHolderHasDormantRights) {
		refusal = cmp.Or(refusal, checkAmbiguousReuse(e, p.user, p.history.UserGeneration))
	}
	for _, subject := range p.reusedSubjects {
		refusal = cmp.Or(refusal, checkReuse(e, subject))
	}
	if p.restoresMemberships && !p.changesPerson {
		refusal = cmp.Or(refusal, quota.CheckQuotaHeadroom(e, len(e.GetAssignments(p.user.EntryId).Groups)))
	}
	return refusal
}
