package console

import (
	"cmp"
	"net/http"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// subjectView has all that must be reviewed when a subject leaves.
type subjectView struct {
	accessRecords
	Subject           string
	IsSuspended       bool
	Assignments       string
	Roles             []*pb.RoleBinding
	DormantRoles      []*pb.RoleBinding
	Quotas            []*pb.Quota
	SuspendedSubjects list[string]

	Accesses        list[*pb.Access]
	ScheduledGrants []*pb.Grant
	Nestings        list[*pb.Membership]
	PendingRequests list[*pb.AccessRequest]

	AdministeredGroups   list[*pb.Group]
	EntitlementLists     []entitlementList
	Issued               issuedRecords
	authoredEntitlements []*pb.Entitlement
}

// entitlementList has the entitlements with one relation to a subject.
type entitlementList struct {
	list[*pb.Entitlement]
	Label string
}

// issuedRecords is what a subject has given to others and has not ended.
type issuedRecords struct {
	Grants      []*pb.Grant
	Memberships []*pb.Membership
	// Rights describes roles and the administration of groups.
	Rights []string
	// IsTruncated means that the subject's audit trail has more events than were examined.
	IsTruncated bool
}

func showSubject(p *page) error {
	view := &subjectView{Subject: cmp.Or(p.GetField("subject"), p.Caller.GetSubject())}
	steps := []func(*subjectView) error{p.subjectViews.addSubjectAccess}
	// A live update replaces only the sections of the first step.
	if p.request.Header.Get(liveUpdateHeader) == "" {
		steps = append(steps, p.subjectViews.addSubjectSummary, p.subjectViews.addSubjectAuthority, p.subjectViews.addIssuedRecords)
	}
	for _, addSections := range steps {
		if err := addSections(view); err != nil {
			return p.renderResult("subject", view, err)
		}
	}
	// A suspension of the subject "*" would not end the grants to everyone, which lookups list under that name.
	if view.Subject == model.EveryoneGroup && !view.IsSuspended && len(view.Grants.Items)+len(view.Memberships.Items)+len(view.Roles) == 0 {
		http.Redirect(p.writer, p.request, formatURL("grants", "group", model.EveryoneGroup), http.StatusSeeOther)
		return nil
	}
	return p.renderResult("subject", view, nil)
}

func (b subjectViewBuilder) addSubjectAccess(view *subjectView) (err error) {
	if view.accessRecords, err = b.records.fetchAccessRecords(view.Subject, ""); err != nil {
		return err
	}
	view.ScheduledGrants = slices.DeleteFunc(slices.Clone(view.Grants.Items),
		func(g *pb.Grant) bool { return !g.GetNotBefore().AsTime().After(b.Now) })
	if view.Accesses, err = fetchList("", pageSize, b.records.newAccessFetcher(view.Subject, "", "", nil)); err != nil {
		return err
	}
	if view.Nestings, err = b.records.listNestings(view.Subject, ""); err != nil {
		return err
	}
	view.PendingRequests, err = fetchMatches(b.records.newRequestFetcher(&pb.ListRequestsRequest{Subject: view.Subject}),
		func(r *pb.AccessRequest) bool { return r.GetState() == pb.AccessRequest_PENDING })
	return err
}

func (b subjectViewBuilder) addSubjectSummary(view *subjectView) error {
	roles, rolesError := b.admin.ListRoles(b.request.Context(), &pb.ListRolesRequest{Subject: view.Subject})
	quotas, quotasError := b.admin.ListQuotas(b.request.Context(), &pb.ListQuotasRequest{Subject: view.Subject})
	suspended, err := b.records.listSuspendedSubjects()
	view.Roles, view.DormantRoles, view.Quotas = roles.GetBindings(), roles.GetDormantBindings(), quotas.GetQuotas()
	view.IsSuspended = slices.Contains(suspended, view.Subject)
	view.SuspendedSubjects.Items = suspended
	if len(suspended) > pageSize {
		view.SuspendedSubjects = list[string]{suspended[:pageSize], suspended[pageSize]}
	}
	var assignmentsError error
	view.Assignments, assignmentsError = b.forms.describeAssignments(view.Subject)
	return cmp.Or(rolesError, quotasError, assignmentsError, err)
}

func (b subjectViewBuilder) addSubjectAuthority(view *subjectView) error {
	listEntitlements := func(scope pb.ListEntitlementsRequest_Scope) (list[*pb.Entitlement], error) {
		return fetchList("", maxListedCount, b.records.newEntitlementFetcher(&pb.ListEntitlementsRequest{Scope: scope, Subject: view.Subject}))
	}
	approvable, approvableError := listEntitlements(pb.ListEntitlementsRequest_APPROVABLE)
	requestable, requestableError := listEntitlements(pb.ListEntitlementsRequest_REQUESTABLE)
	authored, authoredError := fetchMatches(b.records.newEntitlementFetcher(&pb.ListEntitlementsRequest{}), func(e *pb.Entitlement) bool {
		return slices.Contains([]string{e.GetAuthor().GetSubject(), e.GetUpdater(), e.GetCreator()}, view.Subject)
	})
	groups, groupsError := b.records.listAdministeredGroups(view.Subject)
	view.AdministeredGroups, view.authoredEntitlements = groups, authored.Items
	view.EntitlementLists = []entitlementList{{approvable, "Approves"}, {requestable, "May request"}, {authored, "Created or last edited"}}
	return cmp.Or(approvableError, requestableError, authoredError, groupsError)
}

// addIssuedRecords searches the audit log, which is indexed by caller, and reads the present state of each result.
// No listing has the grants of an issuer, and a page could examine only the oldest 100,000 of a cluster.
func (b subjectViewBuilder) addIssuedRecords(view *subjectView) error {
	if err := b.addElevations(&view.Issued, view.authoredEntitlements); err != nil && !isNotFound(err) {
		return err
	}
	// Each kind has its own search and limits, so that many records of one kind hide none of another.
	for _, kind := range []issuedKind{issuedRight, issuedGrant, issuedMembership} {
		if err := b.addIssuedRecordsOfKind(&view.Issued, view.Subject, kind); err != nil {
			return err
		}
	}
	return nil
}

func (b subjectViewBuilder) addIssuedRecordsOfKind(issued *issuedRecords, subject string, kind issuedKind) error {
	search := &auditSearch{page: b.page, query: &pb.QueryAuditRequest{Subject: subject, SecurityOnly: kind == issuedRight}}
	matches, err := fetchMatches(search.fetchPage, func(match *pb.AuditMatch) bool {
		return match.GetCaller().GetSubject() == subject && getIssuedKind(match) == kind
	})
	if err != nil {
		return err
	}
	issued.IsTruncated = issued.IsTruncated || matches.NextPageToken != "" || len(search.gaps) > 0
	// A record whose original end has passed is valid only if someone has renewed it, so those are read last.
	hasOriginalEndPassed := func(match *pb.AuditMatch) bool {
		end := match.GetEvent().GetChange().GetExpiresAt()
		return end != nil && !end.AsTime().After(b.Now)
	}
	isSeen := map[string]bool{}
	for _, match := range slices.Concat(slices.DeleteFunc(slices.Clone(matches.Items), hasOriginalEndPassed), matches.Items) {
		changes, isIndirect := listChanges(match), hasIndirectRecords(match.GetEvent())
		if isIndirect {
			changes = []*pb.Change{nil}
		}
		for _, change := range changes {
			id := cmp.Or(change.GetGrantId(), cmp.Or(change.GetMembershipIds()...), match.GetEvent().GetWrite().String())
			if isSeen[id] {
				continue
			}
			if len(isSeen) == maxCascadeReadCount || kind == issuedGrant && len(issued.Grants) >= pageSize || len(issued.Memberships) >= pageSize {
				issued.IsTruncated = true
				return nil
			}
			isSeen[id] = true
			if isIndirect {
				err = b.addIndirectRecords(issued, match.GetEvent())
			} else {
				err = b.addIssuedRecord(issued, change)
			}
			if err != nil && !isDenied(err) && !isNotFound(err) {
				return err
			}
		}
	}
	return nil
}

// issuedKind is what an event gave to others.
type issuedKind int

const (
	issuedNothing issuedKind = iota
	// issuedRight is a role or the administration of a group.
	issuedRight
	issuedGrant
	issuedMembership
)

func getIssuedKind(match *pb.AuditMatch) issuedKind {
	change := match.GetEvent().GetChange()
	switch kind := change.GetKind(); {
	case change.GetRequestId() != "" && change.GetSubject() == match.GetCaller().GetSubject():
		return issuedNothing
	case kind == pb.Change_GRANT_CREATED, kind == pb.Change_GRANT_RENEWED, kind == pb.Change_REQUEST_APPROVED:
		return issuedGrant
	case kind == pb.Change_MEMBER_ADDED, kind == pb.Change_MEMBERSHIP_RENEWED:
		return issuedMembership
	case hasIndirectRecords(match.GetEvent()):
		return issuedRight
	default:
		return issuedNothing
	}
}

// addIssuedRecord adds the grant or the membership of change, unless it has ended.
func (b subjectViewBuilder) addIssuedRecord(issued *issuedRecords, change *pb.Change) error {
	if change.GetGrantId() != "" {
		response, err := b.permissions.GetGrant(b.request.Context(), &pb.GetGrantRequest{GrantId: change.GetGrantId()})
		isListed := slices.ContainsFunc(issued.Grants, func(g *pb.Grant) bool { return g.GetGrantId() == change.GetGrantId() })
		if err == nil && !isListed && b.IsRevocable(response.GetGrant()) {
			issued.Grants = append(issued.Grants, response.GetGrant())
		}
		return err
	}
	memberships, err := b.records.listDirectMemberships(change)
	for _, m := range memberships {
		if m.GetMembershipId() == cmp.Or(change.GetMembershipIds()...) {
			issued.Memberships = append(issued.Memberships, m)
		}
	}
	return err
}
