package console

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// maxCascadeReadCount bounds the lists that one cascadeSearch reads.
const maxCascadeReadCount = 500

// cascadeSearch finds the grants of others that end with the accessRecords of a subject or a group.
type cascadeSearch struct {
	page *page
	// isEnding has the IDs of the grants and memberships that were found to end.
	isEnding map[string]bool
	// ancestorGroups are the groups that the grantee is in, directly or not.
	ancestorGroups                  []string
	delegationCount, elevationCount int

	readCount int
	// isIncomplete means that a read was truncated, refused or omitted, so that the counts are lower bounds.
	isIncomplete bool
	err          error
}

// readItems returns no items once the search has failed or reached its limit.
func readItems[T any](s *cascadeSearch, fetchPage pageFetcher[T], isMatch func(T) bool) []T {
	s.readCount++
	if s.err != nil || s.readCount > maxCascadeReadCount {
		s.isIncomplete = true
		return nil
	}
	matches, err := fetchMatches(fetchPage, isMatch)
	s.isIncomplete = s.isIncomplete || err != nil || matches.NextPageToken != ""
	if !isDenied(err) {
		s.err = err
	}
	return matches.Items
}

func matchesAny[T any](T) bool { return true }

func isDelegable(g *pb.Grant) bool { return g.GetDelegationDepth() > 0 }

func (s *cascadeSearch) listParentMemberships(group string) []*pb.Membership {
	return readItems(s, s.page.records.newMembershipFetcher(&pb.ListMembershipsRequest{MemberGroup: group}), matchesAny)
}

// dependsOnEnding reports whether g is not yet counted, and ends with its parent or with a membership on its path.
func (s *cascadeSearch) dependsOnEnding(g *pb.Grant) bool {
	isEnding := func(id string) bool { return s.isEnding[id] }
	return !isEnding(g.GetGrantId()) && (isEnding(g.GetParentGrantId()) || slices.ContainsFunc(g.GetMembershipIds(), isEnding))
}

// addMemberships takes the grantee's own memberships, and finds the groups above them.
func (s *cascadeSearch) addMemberships(memberships []*pb.Membership) {
	for _, m := range memberships {
		s.isEnding[m.GetMembershipId()] = true
	}
	for queue := slices.Clone(memberships); len(queue) > 0; queue = queue[1:] {
		if group := queue[0].GetGroup(); !slices.Contains(s.ancestorGroups, group) {
			s.ancestorGroups = append(s.ancestorGroups, group)
			queue = append(queue, s.listParentMemberships(group)...)
		}
	}
}

// countDelegations searches below the grantee's own grants, and below those of its groups.
func (s *cascadeSearch) countDelegations(ownGrants []*pb.Grant) {
	for _, g := range ownGrants {
		s.isEnding[g.GetGrantId()] = true
	}
	queue := slices.Clone(ownGrants)
	for _, group := range s.ancestorGroups {
		queue = append(queue, readItems(s, s.page.records.newGrantFetcher(&pb.ListGrantsRequest{Group: group}), isDelegable)...)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if !isDelegable(queue[0]) {
			continue
		}
		fetchChildren := s.page.records.newGrantFetcher(&pb.ListGrantsRequest{ParentGrantId: queue[0].GetGrantId()})
		for _, child := range readItems(s, fetchChildren, s.dependsOnEnding) {
			s.isEnding[child.GetGrantId()] = true
			s.delegationCount++
			queue = append(queue, child)
		}
	}
}

// countElevations counts the active requests whose requester is eligible through group, or through its nesting in another.
func (s *cascadeSearch) countElevations(group string) {
	mayDepend := func(r *pb.AccessRequest) bool {
		return r.GetState() == pb.AccessRequest_ACTIVE && (r.GetStoredGroup() == group || slices.Contains(s.ancestorGroups, r.GetStoredGroup()))
	}
	fetchRequests := s.page.records.newRequestFetcher(&pb.ListRequestsRequest{Scope: pb.ListRequestsRequest_ALL})
	for _, request := range readItems(s, fetchRequests, mayDepend) {
		fetchGrants := s.page.records.newGrantFetcher(&pb.ListGrantsRequest{Subject: request.GetRequester(), Resource: request.GetResource()})
		isEndingGrant := func(g *pb.Grant) bool { return g.GetGrantId() == request.GetGrantId() && s.dependsOnEnding(g) }
		// The request lists a replaceable path, and its grant a fixed one.
		path := request.GetMembershipIds()
		if request.GetStoredGroup() == group || slices.ContainsFunc(path, func(id string) bool { return s.isEnding[id] }) ||
			len(path) == 0 && len(readItems(s, fetchGrants, isEndingGrant)) > 0 {
			s.elevationCount++
		}
	}
}

func (s *cascadeSearch) formatCount(count int, noun string) string {
	if s.isIncomplete {
		return "at least " + formatCount(count, noun)
	}
	return formatCount(count, noun)
}

// addEndingCounts counts all that ends with the accessRecords of either subjects, or group and the one subject "".
func (b formBuilder) addEndingCounts(view *form, subjects []string, group string) error {
	var current accessRecords
	for _, subject := range subjects {
		records, err := b.records.fetchAccessRecords(subject, group)
		if err != nil {
			return err
		}
		current.Grants.appendList(records.Grants)
		current.Memberships.appendList(records.Memberships)
	}
	search := &cascadeSearch{page: b.page, isEnding: map[string]bool{}, isIncomplete: group != "" && !b.GetAuthority().IsAuditor}
	var counts []string
	if group != "" {
		search.addMemberships(search.listParentMemberships(group))
		search.countElevations(group)
		search.addMemberLosses(view, current.Memberships)
		counts = append(counts, search.formatCount(search.elevationCount, "running elevation"))
	} else {
		search.addMemberships(current.Memberships.Items)
	}
	search.countDelegations(current.Grants.Items)
	if search.err != nil {
		return search.err
	}
	counts = append(counts, search.formatCount(search.delegationCount, "delegation"), current.Grants.FormatCount("grant"))
	view.Facts = append(view.Facts, fact{"Ends now", joinList(counts) + " and " + current.Memberships.FormatCount("membership")})
	return nil
}

// addSubjectConsequences says what ends with the grants of the subject in the URL, and what does not.
// subjects has that subject, and then the others whose access ends with it. roleEffect is a sentence about their roles.
func (b formBuilder) addSubjectConsequences(view *form, subjects []string, roleEffect string) error {
	subject := subjects[0]
	view.Notes = []note{
		{"The root grants that it issued and the access that it approved remain.", "List them", formatURL("grants", "issuer", subject)},
		{"The members that it added to groups remain.", "List them", formatURL("subject", "subject", subject) + "#issued"},
		{Text: "Its roles and its administration of groups remain. " + roleEffect},
	}
	return cmp.Or(b.addEndingCounts(view, subjects, ""), b.addPersonRights(view, subjects))
}

// addDependentEntitlements says what the deletion of group does to the entitlements that name it.
func (b formBuilder) addDependentEntitlements(view *form, group string) error {
	entitlements, err := fetchMatches(b.records.newEntitlementFetcher(&pb.ListEntitlementsRequest{}),
		func(e *pb.Entitlement) bool { return slices.Contains(listStoredGroups(e), group) })
	for _, e := range entitlements.Items {
		deletedGroups := append(b.ListDeletedGroups(e), group)
		isRemaining := func(name string) bool { return !slices.Contains(deletedGroups, name) }
		hasEnough := func(principals *pb.Principals, minCount int) bool {
			return len(principals.GetSubjects()) >= minCount || len(principals.GetGroups()) > 0 ||
				slices.ContainsFunc(principals.GetStoredGroups(), isRemaining)
		}
		effect := "Its other requesters and approvers remain."
		if !hasEnough(e.GetRequesters(), 1) {
			effect = "Nobody can request it until it has other requesters."
		} else if !hasEnough(e.GetApprovers(), int(e.GetRequiredApprovals())) {
			effect = "No request can be approved until it has other approvers."
		}
		view.Notes = append(view.Notes, note{
			Text:      "The entitlement " + e.GetName() + " names this group. " + effect,
			LinkLabel: "Edit it", LinkURL: formatURL("entitlements/edit", "entitlement", e.GetName(), nextField, b.GetRetryURL()),
		})
	}
	return err
}
