package provisioning

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
)

// listSeparatedSubjects returns the subjects of the other users of p.person, if p.user gives up the external ID that they all have.
// It returns none if an admin has linked p.user to them, or if it is open to which user a subject belongs.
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
	if slices.ContainsFunc(users, isUncertain) || people.IsUndecided(p.person) {
		return nil
	}
	var own, others []string
	for _, subject := range p.person.DirectorySubjects {
		switch user := findUserOfName(e, users, subject); {
		case user.GetEntryId() == p.user.EntryId:
			own = append(own, subject)
		case user != nil:
			others = append(others, subject)
		default:
			return nil // A provider can rename a user by a creation and a deletion, so a deleted user may be an earlier account of either.
		}
	}
	if len(others) == 0 {
		return nil
	}
	links, areKnown := listKnownLinks(e, p.person)
	if !areKnown {
		return nil
	}
	own, others = followLinks(e, p.person, own, links), followLinks(e, p.person, others, links)
	if !slices.Equal(slices.Sorted(slices.Values(slices.Concat(own, others))), entity.SortDistinct(tables.ListPersonSubjects(p.person))) {
		return nil
	}
	return others
}

// listKnownLinks returns the links of person. areKnown is false if one is not stored, or names a subject that has left person.
func listKnownLinks(e *execution.Context, person *pb.Person) (links []tables.Link, areKnown bool) {
	links = e.GetPersonTable().ListLinks(person)
	return links, !slices.ContainsFunc(links, func(link tables.Link) bool {
		return !hasSubject(e, person, link[0]) || !hasSubject(e, person, link[1])
	})
}

// followLinks returns the subjects of person that are among subjects, or that a chain of links connects to one of them.
func followLinks(e *execution.Context, person *pb.Person, subjects []string, links []tables.Link) []string {
	for {
		reached, _ := splitPerson(e, person, subjects)
		index := slices.IndexFunc(links, func(link tables.Link) bool {
			return hasSubject(e, reached, link[0]) != hasSubject(e, reached, link[1])
		})
		if index < 0 {
			return tables.ListPersonSubjects(reached)
		}
		subjects, links = slices.Concat(subjects, links[index][:]), slices.Delete(slices.Clone(links), index, index+1)
	}
}

// separateCorrectedUser follows storePerson. It ends no suspension, and the token IDs of the users can still join them.
// An admin's suspension of p.user stops refusing the tokens with the external ID that the other users keep.
func (p *userPlan) separateCorrectedUser(e *execution.Context) {
	if len(p.separatedSubjects) == 0 {
		return
	}
	people := e.GetPersonWriter()
	links := people.ListLinks(p.person)
	others, own := splitPerson(e, p.person, p.separatedSubjects)
	others.PersonId, own.PersonId = own.PersonId, ""
	e.AdvancePosition()
	putPerson(e, own, newPersonID(e))
	putPerson(e, others, "")
	splitLinks(e, links, own, others)
	people.PutExternalID(p.previous, others.PersonId)
	for _, subject := range tables.ListPersonSubjects(own) {
		if !e.GetSuspension(subject).ByProvisioner {
			refuseOwnUserIDs(e, own, subject)
		}
	}
}
