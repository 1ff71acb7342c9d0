package provisioning

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
)

// listSeparatedSubjects returns the subjects of the other users of p.person, if p.user gives up the external ID that they all have.
// It returns none if an admin's link or an unconfirmed activation leaves open to which user a subject belongs.
func (p *userPlan) listSeparatedSubjects(e *execution.Context) []string {
	people, formerKey := e.GetPersonTable(), entity.GetExternalIDKey(p.previous.ExternalId, p.previous.Target)
	if !e.HasRule(migration.CorrectedExternalIDsSeparate) || formerKey == "" || p.changesPerson || p.uncertainty != noUncertainty ||
		p.user.ExternalId == "" || p.user.ExternalId == p.previous.ExternalId {
		return nil
	}
	users := people.ListUsers(p.person)
	isUncertain := func(user *pb.DirectoryEntry) bool {
		return people.IsUnconfirmed(user) || entity.GetExternalIDKey(user.ExternalId, user.Target) != formerKey
	}
	if len(users) < 2 || slices.ContainsFunc(users, isUncertain) ||
		len(p.person.LinkedSubjects) > 0 || people.IsLinkedByAdmin(p.person) || people.IsUndecided(p.person) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.person.DirectorySubjects), func(subject string) bool {
		user := getUser(e, subject)
		return user.EntryId == p.user.EntryId || user.Revision == 0 && e.GetSubjectHistory(subject).FormerEntryId == p.user.EntryId
	})
}

// separateCorrectedUser follows storePerson. It ends no suspension, and the token IDs of the users can still join them.
// An admin's suspension of p.user stops refusing the tokens with the external ID that the other users keep.
func (p *userPlan) separateCorrectedUser(e *execution.Context) {
	if len(p.separatedSubjects) == 0 {
		return
	}
	others, own := splitPerson(e, p.person, p.separatedSubjects)
	others.PersonId, own.PersonId = own.PersonId, ""
	e.AdvancePosition()
	putPerson(e, own, newPersonID(e))
	putPerson(e, others, "")
	for _, subject := range own.DirectorySubjects {
		if !e.GetSuspension(subject).ByProvisioner {
			refuseOwnUserIDs(e, own, subject)
		}
	}
}
