package console

import (
	"cmp"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const includeInheritedField = "include_inherited"

func (r recordReader) newMembershipFetcher(filter *pb.ListMembershipsRequest) pageFetcher[*pb.Membership] {
	return func(pageToken string, pageSize uint32) ([]*pb.Membership, string, error) {
		filter.PageToken, filter.PageSize = pageToken, pageSize
		response, err := r.groups.ListMemberships(r.request.Context(), filter)
		return response.GetMemberships(), response.GetNextPageToken(), err
	}
}

func (r recordReader) newGroupFetcher(filter *pb.ListGroupsRequest) pageFetcher[*pb.Group] {
	return func(pageToken string, pageSize uint32) ([]*pb.Group, string, error) {
		filter.PageToken, filter.PageSize = pageToken, pageSize
		response, err := r.groups.ListGroups(r.request.Context(), filter)
		return response.GetGroups(), response.GetNextPageToken(), err
	}
}

func (r recordReader) listAdministeredGroups(subject string) (list[*pb.Group], error) {
	groups, err := fetchList("", maxListedCount, r.newGroupFetcher(&pb.ListGroupsRequest{Administrator: subject}))
	return groups, r.tolerateLimit("administered groups", err)
}

// listNestings returns the memberships of groups that lead upward from either a subject or a group.
func (r recordReader) listNestings(subject, group string) (list[*pb.Membership], error) {
	filter := &pb.ListMembershipsRequest{Subject: subject, MemberGroup: group, IncludeInherited: true}
	nestings, err := fetchMatches(r.newMembershipFetcher(filter), func(m *pb.Membership) bool { return m.GetMemberGroup() != "" })
	return nestings, r.tolerateLimit("parent groups", err)
}

// showGroups lists to a caller without a role the groups that it administers.
func showGroups(p *page) error {
	filter := &pb.ListGroupsRequest{}
	seesAll := p.GetAuthority().HasAuditorRole() || p.GetAuthority().IsIssuer
	if !seesAll {
		filter.Administrator = p.Caller.GetSubject()
	}
	groups, groupsError := searchList(p, p.records.newGroupFetcher(filter),
		func(group *pb.Group) []string { return []string{group.GetName(), group.GetDescription()} })
	memberships, err := fetchList(
		"",
		maxListedCount,
		p.records.newMembershipFetcher(&pb.ListMembershipsRequest{Subject: p.Caller.GetSubject()}),
	)
	return p.renderResult("groups", map[string]any{"Groups": groups, "SeesAll": seesAll, "Memberships": memberships}, cmp.Or(groupsError, err))
}

func (r recordReader) findGroup(name string) (*pb.Group, error) {
	response, err := r.groups.ListGroups(r.request.Context(), &pb.ListGroupsRequest{Group: name})
	if err != nil {
		return nil, err
	}
	if name == "" || len(response.GetGroups()) != 1 {
		return nil, apierror.New(apierror.NotFound, "group %s does not exist", model.Quote(name))
	}
	return response.GetGroups()[0], nil
}

type groupView struct {
	Name string
	// Group and Members are nil for a member, which may read only what the group gives it. An issuer reads Group too.
	Group    *pb.Group
	Members  *table[*pb.Membership]
	Nestings list[*pb.Membership]
	// Grants is nil if the caller may not read them.
	Grants *list[*pb.Grant]
}

func showGroup(p *page) error {
	view := &groupView{Name: p.GetField("group")}
	group, groupError := p.records.findGroup(view.Name)
	if groupError != nil && (!isDenied(groupError) || view.Name == "") {
		return groupError
	}
	// An issuer may read the group itself, but not what it inherits.
	if err := p.addInheritance(view); err != nil && (group == nil || !isDenied(err)) {
		return cmp.Or(groupError, err)
	}
	var err error
	if group != nil {
		view.Group = group
		members, membersError := fetchTable(p,
			p.records.newMembershipFetcher(&pb.ListMembershipsRequest{Group: view.Name, MemberContains: p.getTrimmedField("search")}))
		if !isDenied(membersError) {
			view.Members, err = &members, membersError
		}
	}
	return p.renderResult("group", view, err)
}

func (p *page) addInheritance(view *groupView) (err error) {
	if view.Nestings, err = p.records.listNestings("", view.Name); err != nil {
		return err
	}
	grants, err := p.records.listGrants(&pb.ListGrantsRequest{Group: view.Name, IncludeInherited: true}, pageSize)
	if err == nil {
		view.Grants, err = &grants, p.records.limitInheritedGrants(grants.Items, "", view.Name)
	}
	return p.tolerateLimit("grants", err)
}

var groupCreationForm = formHandler{
	describeOutcome: func(p *page, _ *pb.WriteResult) (notice, error) {
		name, _ := unquoteName(p.GetField("group"))
		_, err := p.records.findGroup(name)
		if isNotFound(err) {
			err = newUndoneError("the group has been deleted since.")
		}
		return notice{Text: "Group created."}, err
	},
	describeForm: func(*page) (*form, error) {
		return &form{Title: "New group", Description: "Its members get the grants that it holds.", SubmitLabel: "Create", Inputs: []input{
			{Kind: nameInput, Name: "group", Label: "Name", Hint: "It cannot change later", IsRequired: true, IsWide: true, HasFocus: true},
			{Kind: textInput, Name: "description", Label: "Description", IsWide: true},
			reasonInput,
		}}, nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		name, err := parseName("group", p.GetField("group"))
		if err != nil {
			return nil, err
		}
		return p.groups.CreateGroup(p.request.Context(), &pb.CreateGroupRequest{
			OperationId: operationID, Group: name, Description: p.getTrimmedField("description"), Reason: p.getReason(),
		})
	},
}

var groupDeletionForm = formHandler{
	isRemoval: true, summary: "Group deleted.",
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation("Delete this group?", "Its grants and memberships end, and so does all that its members have "+
			"delegated or requested through it, pending requests too. Only a configuration file can use its name again.", "Delete", "group")
		group := p.GetField("group")
		if err := p.forms.addEndingCounts(view, []string{""}, group); err != nil {
			return view, err
		}
		return view, cmp.Or(p.forms.addDependentEntitlements(view, group), p.forms.addGroupPolicies(view, group, true))
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.groups.DeleteGroup(p.request.Context(),
			&pb.DeleteGroupRequest{OperationId: operationID, Group: p.GetField("group"), Reason: p.getReason()})
	},
}

var memberAdditionForm = formHandler{
	runWrite: addMember, describeOutcome: describeMemberOutcome, nameFields: []string{"subject"},
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation("Add a member", "Give a subject, or another stored group.", "Add", "group")
		view.Inputs = append([]input{
			{Kind: nameInput, Name: "subject", Label: "Subject", HasFocus: true},
			{Kind: nameInput, Name: "member_group", Label: "Member group"},
			{Kind: textInput, Name: "ttl", Label: "Duration", Hint: "Such as 8h or 30d", IsRequired: true},
		}, view.Inputs...)
		return view, nil
	},
}

// member names a subject or a group in a group.
type member interface {
	GetGroup() string
	GetSubject() string
	GetMemberGroup() string
}

func (r recordReader) listDirectMemberships(m member) ([]*pb.Membership, error) {
	if m.GetGroup() == "" || m.GetSubject()+m.GetMemberGroup() == "" {
		return nil, nil // An empty filter would match other members.
	}
	filter := &pb.ListMembershipsRequest{Group: m.GetGroup(), Subject: m.GetSubject(), MemberGroup: m.GetMemberGroup()}
	memberships, err := fetchList("", maxListedCount, r.newMembershipFetcher(filter))
	return memberships.Items, err
}

// findMembershipEnd returns the time until which memberships follow start without a gap.
func findMembershipEnd(memberships []*pb.Membership, start time.Time) time.Time {
	end := start
	slices.SortFunc(memberships, func(a, b *pb.Membership) int { return a.GetNotBefore().AsTime().Compare(b.GetNotBefore().AsTime()) })
	for _, m := range memberships {
		if expiry := m.GetExpiresAt().AsTime(); !m.GetNotBefore().AsTime().After(end) && expiry.After(end) {
			end = expiry
		}
	}
	return end
}

// addMember refuses a membership that a longer one would make void, because its sender expects the access to end with it.
func addMember(p *page, operationID string) (*pb.WriteResult, error) {
	subject, subjectError := parseName("subject", p.GetField("subject"))
	memberGroup, groupError := parseName("member_group", p.GetField("member_group"))
	ttl, ttlError := parseDurationField(p.request.Form, "ttl")
	if err := cmp.Or(subjectError, groupError, ttlError); err != nil {
		return nil, err
	}
	request := &pb.AddMemberRequest{
		OperationId: operationID, Group: p.GetField("group"), Subject: subject, MemberGroup: memberGroup, Ttl: ttl, Reason: p.getReason(),
	}
	// After a failed read, the write names the cause, or its outcome names the true end.
	existing, _ := p.records.listDirectMemberships(request)
	if end := findMembershipEnd(existing, p.Now); ttl != nil && end.After(p.Now.Add(ttl.AsDuration())) {
		return nil, apierror.New(apierror.FailedPrecondition,
			"Nothing was changed. %s is already a member until %s UTC. To shorten that, remove the member and add it again.",
			model.Quote(subject+memberGroup), end.Format(time.DateTime))
	}
	return p.groups.AddMember(p.request.Context(), request)
}

func describeMemberOutcome(p *page, result *pb.WriteResult) (notice, error) {
	added := result.GetMembership()
	memberships, err := p.records.listDirectMemberships(added)
	if err != nil {
		return notice{}, err
	}
	if !slices.ContainsFunc(memberships, func(m *pb.Membership) bool { return m.GetMembershipId() == added.GetMembershipId() }) {
		return notice{}, newUndoneError("its membership has ended since. Send it again to add the member anew.")
	}
	end := findMembershipEnd(memberships, added.GetExpiresAt().AsTime())
	return notice{Text: "Member added. It is a member until " + end.Format(time.DateTime) + " UTC."}, nil
}

var memberRemovalForm = formHandler{
	isRemoval: true, summary: "Member removed.",
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation("Remove this member?",
			"All of its memberships in the group end, scheduled ones included. What it has requested or delegated through the group ends too.",
			"Remove", "group", "subject", "member_group")
		return view, p.forms.addGroupPolicies(view, p.GetField("group"), false)
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.groups.RemoveMember(p.request.Context(), &pb.RemoveMemberRequest{
			OperationId: operationID, Group: p.GetField("group"), Subject: p.GetField("subject"), MemberGroup: p.GetField("member_group"),
			Reason: p.getReason(),
		})
	},
}

var groupAdminAdditionForm = formHandler{
	nameFields: []string{"subject"},
	describeOutcome: func(p *page, _ *pb.WriteResult) (notice, error) {
		subject, _ := unquoteName(p.GetField("subject"))
		credentialGroup, _ := unquoteName(p.GetField("credential_group"))
		group, err := p.records.findGroup(p.GetField("group"))
		admins := group.GetAdmins()
		if err == nil && !slices.Contains(admins.GetSubjects(), subject) && !slices.Contains(admins.GetGroups(), credentialGroup) {
			err = newUndoneError("the administrator has been removed since. Send it again to add it anew.")
		}
		return notice{Text: "Administrator added."}, err
	},
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation("Add an administrator", "It can add and remove members, itself included.", "Add", "group")
		view.Inputs = append([]input{
			{Kind: nameInput, Name: "subject", Label: "Subject", HasFocus: true},
			{Kind: nameInput, Name: "credential_group", Label: "Credential group", Hint: "In place of a subject"},
		}, view.Inputs...)
		return view, nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		subject, subjectError := parseName("subject", p.GetField("subject"))
		credentialGroup, groupError := parseName("credential_group", p.GetField("credential_group"))
		if err := cmp.Or(subjectError, groupError); err != nil {
			return nil, err
		}
		return p.groups.AddGroupAdmin(p.request.Context(), p.newGroupAdminRequest(operationID, subject, credentialGroup))
	},
}

var groupAdminRemovalForm = formHandler{
	isRemoval: true, summary: "Administrator removed.",
	describeForm: func(p *page) (*form, error) {
		return p.forms.newConfirmation("Remove this administrator?", "The members that it added remain.", "Remove",
			"group", "subject", "credential_group"), nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.groups.RemoveGroupAdmin(p.request.Context(),
			p.newGroupAdminRequest(operationID, p.GetField("subject"), p.GetField("credential_group")))
	},
}

func (p *page) newGroupAdminRequest(operationID, subject, credentialGroup string) *pb.GroupAdminRequest {
	return &pb.GroupAdminRequest{
		OperationId: operationID, Group: p.GetField("group"), Subject: subject, CredentialGroup: credentialGroup, Reason: p.getReason(),
	}
}
