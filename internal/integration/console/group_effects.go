package console

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// addMemberLosses says how many subjects are in a group through members, and what they lose through the groups above it.
func (s *cascadeSearch) addMemberLosses(view *form, members list[*pb.Membership]) {
	view.Facts = append(view.Facts, fact{"Affects", s.page.forms.formatSubjectCount(members)})
	if len(s.ancestorGroups) == 0 {
		return
	}
	grantCount := 0
	for _, group := range s.ancestorGroups {
		grantCount += len(readItems(s, s.page.records.newGrantFetcher(&pb.ListGrantsRequest{Group: group}), matchesAny))
	}
	view.Notes = append(view.Notes, note{Text: "Unless they are members in another way, they also lose " + s.formatCount(grantCount, "grant") +
		" of the groups above it: " + formatExamples(s.ancestorGroups, escapeInvisible) + "."})
	namesAncestor := func(e *pb.Entitlement) bool {
		return slices.ContainsFunc(listStoredGroups(e), func(group string) bool { return slices.Contains(s.ancestorGroups, group) })
	}
	for _, e := range readItems(s, s.page.records.newEntitlementFetcher(&pb.ListEntitlementsRequest{}), namesAncestor) {
		view.Notes = append(view.Notes, note{
			Text: "The entitlement " + e.GetName() + " names a group above it, and loses them as requesters or approvers.",
		})
	}
}

// formatSubjectCount counts the distinct subjects among members and in the groups among them.
func (b formBuilder) formatSubjectCount(members list[*pb.Membership]) string {
	search := &cascadeSearch{page: b.page, isIncomplete: members.NextPageToken != ""}
	isSubject, isVisitedGroup := map[string]bool{}, map[string]bool{}
	for queue := slices.Clone(members.Items); len(queue) > 0; queue = queue[1:] {
		if group := queue[0].GetMemberGroup(); group == "" {
			isSubject[queue[0].GetSubject()] = true
		} else if !isVisitedGroup[group] {
			isVisitedGroup[group] = true
			queue = append(queue, readItems(search, b.records.newMembershipFetcher(&pb.ListMembershipsRequest{Group: group}), matchesAny)...)
		}
	}
	return search.formatCount(len(isSubject), "subject")
}
