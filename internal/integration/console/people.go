package console

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	otherSubjectField    = "other_subject"
	activationIndexField = "activation_index"
)

// fetchPerson returns nil with an error.
func (p *page) fetchPerson(subject string) (*pb.Person, error) {
	if failure := model.ValidateSubject("subject", subject); failure != nil {
		return nil, failure
	}
	response, err := p.admin.ListPeople(p.request.Context(), &pb.ListPeopleRequest{Subject: subject})
	return cmp.Or(response.GetPeople()...), err
}

func listOtherSubjects(person *pb.Person, subject string) []string {
	subjects := slices.Concat(person.GetDirectorySubjects(), person.GetLinkedSubjects())
	return slices.DeleteFunc(subjects, func(other string) bool { return other == subject })
}

// personView is the part of a subject's page that concerns its person.
type personView struct {
	OtherSubjects []string
	// LatestActivation is the one that the next confirmation decides, or nil.
	LatestActivation *pb.DormantRights
	Failure          *apierror.Error
}

// FetchPersonView returns an empty view for a live update, which does not replace that part.
func (p *page) FetchPersonView(subject string) personView {
	if p.request.Header.Get(liveUpdateHeader) != "" {
		return personView{}
	}
	person, err := p.fetchPerson(subject)
	view := personView{OtherSubjects: listOtherSubjects(person, subject), Failure: apierror.From(err)}
	if all := person.GetDormantRights(); len(all) > 0 {
		view.LatestActivation = all[len(all)-1]
	}
	return view
}

var linkForm = formHandler{
	namesTarget: true, summary: "Subjects linked.", nameFields: []string{otherSubjectField},
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation("Link another subject of this person",
			"Neither can then approve a request of the other, and a suspension or an offboarding covers both. They share no grant, group or role.",
			"Link", "subject")
		view.Inputs = slices.Insert(view.Inputs, 0, input{
			Kind: nameInput, Name: otherSubjectField, Label: "Other subject", Hint: "For example, that of the person's certificate.",
			IsRequired: true, IsWide: true, HasFocus: true,
		})
		return view, nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.admin.LinkSubject(p.request.Context(), &pb.LinkSubjectRequest{
			OperationId: operationID, Subject: p.GetField("subject"), OtherSubject: p.GetField(otherSubjectField), Reason: p.getReason(),
		})
	},
}

var returnForm = newPersonConfirmationForm(pb.ConfirmPersonRequest_RETURNING, "Has the earlier holder returned?",
	"These rights, its earlier credentials and its linked subjects apply again.", "Restore the rights", "Rights restored.")

var newHireForm = newPersonConfirmationForm(pb.ConfirmPersonRequest_NEW_HIRE, "Is this a new hire?",
	"These rights are deleted permanently, and credentials from before the activation are refused.", "Delete the rights", "Rights deleted.")

// newPersonConfirmationForm returns a form that decides only the activation that it has shown.
func newPersonConfirmationForm(identity pb.ConfirmPersonRequest_Identity, title, description, submitLabel, summary string) formHandler {
	return formHandler{
		describeOutcome: func(*page, *pb.WriteResult) (notice, error) { return notice{Text: summary}, nil },
		describeForm: func(p *page) (*form, error) {
			view := p.forms.newConfirmation(title, description, submitLabel, "subject")
			view.Inputs = append(view.Inputs, newHiddenInput(activationIndexField, ""))
			index, indexError := p.parseActivationIndex()
			person, err := p.fetchPerson(p.GetField("subject"))
			for _, rights := range person.GetDormantRights() {
				if rights.Index == index || rights.Index < index && identity == pb.ConfirmPersonRequest_NEW_HIRE {
					view.Facts = append(view.Facts, describeDormantRights(rights)...)
				}
			}
			return view, cmp.Or(err, indexError)
		},
		runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
			index, err := p.parseActivationIndex()
			if err != nil {
				return nil, err
			}
			return p.admin.ConfirmPerson(p.request.Context(), &pb.ConfirmPersonRequest{
				OperationId: operationID, Subject: p.GetField("subject"), Identity: identity, ActivationIndex: index, Reason: p.getReason(),
			})
		},
	}
}

func (p *page) parseActivationIndex() (uint64, error) {
	text := p.GetField(activationIndexField)
	index, err := strconv.ParseUint(text, 10, 64)
	if err != nil || index == 0 {
		return 0, apierror.NewInvalid(
			activationIndexField,
			"is %s, expected a log index; open this form from the subject's page",
			model.Quote(text),
		)
	}
	return index, nil
}

func describeDormantRights(rights *pb.DormantRights) []fact {
	facts := []fact{{"Activation", rights.Subject + " at " + rights.Time.AsTime().Format(time.RFC3339)}}
	for _, binding := range rights.Roles {
		words := []string{binding.Role}
		for _, scope := range binding.Scopes {
			words = append(words, scope.Resource)
		}
		facts = append(facts, fact{"Role", strings.Join(words, " ")})
	}
	if count := len(rights.EntitlementIds); count > 0 {
		facts = append(facts, fact{"Named in", formatCount(count, "entitlement")})
	}
	if len(rights.AssignedGroups) > 0 {
		facts = append(facts, fact{"Groups", strings.Join(rights.AssignedGroups, ", ")})
	}
	return facts
}
