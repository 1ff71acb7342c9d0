package console

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// accessRecords is what a subject or a group has that has not ended.
type accessRecords struct {
	Grants      list[*pb.Grant]
	Memberships list[*pb.Membership]
}

// fetchAccessRecords takes either a subject or a group.
func (r recordReader) fetchAccessRecords(subject, group string) (result accessRecords, err error) {
	if subject+group == "" {
		return result, apierror.New(apierror.InvalidArgument, "the URL names no subject or group")
	}
	if result.Grants, err = r.listGrants(&pb.ListGrantsRequest{Subject: subject, Group: group}, maxListedCount); err != nil {
		return result, err
	}
	result.Memberships, err = fetchList("", maxListedCount, r.newMembershipFetcher(&pb.ListMembershipsRequest{Subject: subject, Group: group}))
	return result, err
}

// listSuspendedSubjects returns none unless the caller is an auditor.
func (r recordReader) listSuspendedSubjects() ([]string, error) {
	if !r.GetAuthority().IsAuditor {
		return nil, nil
	}
	return r.fetchSuspendedSubjects()
}

func (r recordReader) fetchSuspendedSubjects() ([]string, error) {
	return fetchWholeList(func(pageToken string, pageSize uint32) ([]string, string, error) {
		response, err := r.admin.ListSuspendedSubjects(
			r.request.Context(),
			&pb.ListSuspendedSubjectsRequest{PageToken: pageToken, PageSize: pageSize},
		)
		return response.GetSubjects(), response.GetNextPageToken(), err
	})
}

var suspensionForm = formHandler{
	isRemoval: true, summary: "Subject suspended.",
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation(
			"Suspend this subject?",
			"Its grants, delegations, memberships and requests end. Its credentials are refused until it is reinstated.",
			"Suspend",
			"subject",
		)
		subjects, personError := p.forms.listPersonSubjects(view)
		err := p.forms.addSubjectConsequences(view, subjects, "They apply again once it is reinstated.")
		return view, cmp.Or(err, personError, p.forms.addDisabledEntitlements(view, subjects))
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.admin.SuspendSubject(p.request.Context(),
			&pb.SuspensionRequest{OperationId: operationID, Subject: p.GetField("subject"), Reason: p.getReason()})
	},
}

var reinstatementForm = formHandler{
	describeOutcome: func(p *page, _ *pb.WriteResult) (notice, error) {
		suspended, err := p.records.fetchSuspendedSubjects()
		if slices.Contains(suspended, p.GetField("subject")) {
			err = newUndoneError("the subject has been suspended again since. Send it again to end that suspension too.")
		}
		return notice{Text: "Subject reinstated."}, err
	},
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation("Reinstate this subject?",
			"Its credentials work again, so revoke a leaked one first. Its roles apply again. None of its own grants comes back.",
			"Reinstate", "subject")
		subjects, err := p.forms.listPersonSubjects(view)
		return view, cmp.Or(err, p.forms.addPersonRights(view, subjects))
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.admin.ReinstateSubject(p.request.Context(),
			&pb.SuspensionRequest{OperationId: operationID, Subject: p.GetField("subject"), Reason: p.getReason()})
	},
}

var subjectRevocationForm = formHandler{
	isRemoval: true, summary: "Grants revoked.",
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation(
			"Revoke all grants of this subject?",
			"Its memberships and what it has delegated end too. Its pending requests remain. "+
				"It can still sign in and request access, unless you suspend it.",
			"Revoke all",
			"subject",
		)
		return view, p.forms.addSubjectConsequences(view, []string{p.GetField("subject")}, "It can go on using them.")
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.permissions.RevokeSubject(p.request.Context(),
			&pb.RevokeSubjectRequest{OperationId: operationID, Subject: p.GetField("subject"), Reason: p.getReason()})
	},
}
