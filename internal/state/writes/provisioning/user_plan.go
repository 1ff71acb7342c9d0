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
	// endedSubjects and offboardedNames are suspended, and the case variants of the former and the present subject lose their access.
	endedSubjects                   []string
	offboardedNames                 personNames
	formerVariants, presentVariants caseVariants
	// reusedSubjects lose their rights for good, and those of dormantNames wait for an admin.
	reusedSubjects []string
	dormantNames   personNames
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
		p.person = people.FindPersonByExternalID(p.user)
	} else {
		p.person = people.FindPerson(p.previous.Target)
	}
	if p.previous.Active && !p.user.Active {
		p.offboardedNames = listOffboardedLinks(e, p.previous)
	}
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
	if p.reusesVariants || endsPresentAccess || p.inheritsSuspension && p.changesName {
		p.presentVariants = findCaseVariants(e, p.user)
	}
}

// isSuspendedUnderAnotherSubject reports whether an admin has suspended the person, but not under the subject of p.user.
func (p *userPlan) isSuspendedUnderAnotherSubject(e *execution.Context) bool {
	isSuspendedByAdmin := func(subject string) bool { return e.IsSuspendedByAdmin(subject, e.Caller.GetSubject()) }
	if isSuspendedByAdmin(p.user.Target) {
		return false
	}
	subjects := p.listSubjectsOfExternalID(e)
	if p.person != nil && (p.changesSubject || p.changesPerson) {
		subjects = slices.Concat(subjects, tables.ListPersonSubjects(p.person), findCaseVariants(e, p.user).subjects)
	}
	// A provider finds the entry for a new person by its name. If that changes too, it may be renaming the same person.
	if isNewHire := p.changesPerson && model.LowercaseASCII(p.user.Name) == model.LowercaseASCII(p.previous.Name); isNewHire {
		return slices.ContainsFunc(subjects, isSuspendedByAdmin)
	}
	subjects = append(append(subjects, p.previous.Target), p.formerVariants.subjects...)
	return slices.ContainsFunc(subjects, isSuspendedByAdmin) || hasUnattributedSuspension(e, p.previous)
}

// listSubjectsOfExternalID returns subjects of other entries, which may be deleted, that a new external ID of p.user identifies.
func (p *userPlan) listSubjectsOfExternalID(e *execution.Context) []string {
	externalID := p.user.ExternalId
	if externalID == p.previous.ExternalId {
		return nil
	}
	subjects := []string{e.GetSuspendedUserSubject(externalID)}
	if e.HasRule(migration.SuspensionsFollowPerson) {
		subjects = append(subjects, e.GetUserTable().GetEntry(pb.DirectoryEntry_EXTERNAL_ID, externalID).Target)
	}
	return slices.DeleteFunc(subjects, func(subject string) bool {
		return e.HasRule(migration.PeopleHaveIDs) && !entity.IdentifiesOnePerson(externalID, p.user.Target, subject)
	})
}

func (p *userPlan) planDormancy(e *execution.Context) {
	if p.uncertainty != noUncertainty && p.changesName && p.previous.Revision != 0 && !p.previous.Active && !p.changesPerson {
		p.dormantNames = append(p.dormantNames, personName{p.previous.Target, p.formerVariants})
	}
	// A user that waits for confirmation must not get a leaver's rights by taking back an earlier name of its entry.
	regainsName := p.changesName && findFormerUserInAnyCase(e, p.user).FormerEntryId == p.user.EntryId
	if regainsName && len(e.GetPersonTable().ListDormancies(p.person)) > 0 {
		p.uncertainty = cmp.Or(p.uncertainty, reactivatedEntry)
	}
	if p.uncertainty != noUncertainty && !p.isReuse {
		p.dormantNames = append(p.dormantNames, personName{p.user.Target, findCaseVariants(e, p.user)})
	}
}

// checkEffects returns the reason why the plan cannot be applied, or nil.
func (p *userPlan) checkEffects(e *execution.Context) *apierror.Error {
	refusedSubjects := slices.Concat(p.endedSubjects, p.formerVariants.subjects, p.presentVariants.subjects,
		p.offboardedNames.listSubjects(), p.dormantNames.listSubjects())
	if e.HasRule(migration.SuspensionsFollowPerson) && p.inheritsSuspension {
		refusedSubjects = slices.Insert(refusedSubjects, 0, p.user.Target)
	}
	refusal := cmp.Or(e.Summary.CheckNotLastAdmin(refusedSubjects...),
		p.formerVariants.checkNotRecoverySubject(e), p.offboardedNames.checkNotRecoverySubject(e))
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
