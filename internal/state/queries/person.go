package queries

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// ListPeople returns one page of people, sorted by ID. Anyone may read their own person.
func (r *Reader) ListPeople(caller *wire.Caller, request *pb.ListPeopleRequest) (*pb.ListPeopleResponse, error) {
	subject, people := request.GetSubject(), r.view.GetPersonTable()
	result, refusal := newPage[*pb.Person](request.GetPageSize())
	if subject != "" {
		refusal = cmp.Or(refusal, model.ValidateSubject("subject", subject))
	}
	if subject != caller.GetSubject() {
		refusal = cmp.Or(refusal, r.summary.Access.Authorize(caller, access.ListAnyPeople, access.Cluster))
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	addPerson := func(person *pb.Person) bool {
		person.DormantRights = people.ListDormantRights(person)
		return result.addCandidate(person, person.PersonId, !request.GetUnconfirmedOnly() || len(person.DormantRights) > 0)
	}
	if subject != "" {
		addPerson(people.FindPerson(subject))
	} else {
		people.ScanPeople(request.GetPageToken(), request.GetUnconfirmedOnly(), addPerson)
	}
	return &pb.ListPeopleResponse{People: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}
