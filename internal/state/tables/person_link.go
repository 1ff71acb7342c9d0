package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// maxLinkCount bounds the links that are stored for one person. Beyond it, the person has only the zero Link.
const maxLinkCount = 2 * MaxPersonSubjectCount

// Link has two subjects that an admin has linked. The zero value stands for any links between the subjects of a person.
type Link [2]string

// ListLinks returns the links of person.
// Those from before Format6 are not stored, so during the migration every person with several subjects has the zero Link.
func (t PersonTable) ListLinks(person *pb.Person) (links []Link) {
	if person.PersonId == "" || !t.view.HasRule(migration.CorrectedExternalIDsSeparate) {
		return nil
	}
	if t.view.Summary.IsPersonMigrationDue() && len(ListPersonSubjects(person)) > 1 {
		return []Link{{}}
	}
	for pair := range slices.Chunk(t.getIndexedSubjects(infixLinkedPerson, person.PersonId), len(Link{})) {
		links = append(links, Link(pair))
	}
	return links
}

// PutLinks replaces the links of person, if it has an ID.
func (w PersonWriter) PutLinks(person *pb.Person, links []Link) {
	if person.PersonId == "" || !w.view.HasRule(migration.CorrectedExternalIDsSeparate) {
		return
	}
	stored := &wire.StoredSubjects{}
	for index, link := range links {
		if !slices.Contains(links[:index], link) {
			stored.Subjects = append(stored.Subjects, link[:]...)
		}
	}
	if len(stored.Subjects) > maxLinkCount*len(Link{}) {
		stored.Subjects = make([]string, len(Link{}))
	}
	if key := newProvisioningKey(infixLinkedPerson, person.PersonId); len(links) == 0 {
		w.transaction.deleteValue(key)
	} else {
		w.transaction.putValue(key, stored)
	}
}

// AddLinks adds links to those of person, if it has an ID.
func (w PersonWriter) AddLinks(person *pb.Person, links ...Link) {
	if len(links) > 0 {
		w.PutLinks(person, append(w.ListLinks(person), links...))
	}
}
