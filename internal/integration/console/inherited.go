package console

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// limitInheritedGrants lowers, for display, the expiry of each of grants to the time until which either subject or group inherits it.
func (r recordReader) limitInheritedGrants(grants []*pb.Grant, subject, group string) error {
	memberships, err := fetchList("", maxListCalls*maxListedCount,
		r.newMembershipFetcher(&pb.ListMembershipsRequest{Subject: subject, MemberGroup: group, IncludeInherited: true}))
	if isDenied(err) || memberships.NextPageToken != "" {
		r.Omissions = append(r.Omissions, "a membership can end an inherited grant earlier than shown")
		return nil
	}
	endsByGroup := findPathEnds(memberships.Items, group, r.Now)
	for _, g := range grants {
		if end, isInherited := endsByGroup[g.GetGroup()]; isInherited && end.Before(g.GetExpiresAt().AsTime()) {
			g.ExpiresAt = timestamppb.New(end)
		}
	}
	return err
}

// findPathEnds returns for each group the end of the longest-lasting path from origin, which is a group, or "" for the subject.
func findPathEnds(memberships []*pb.Membership, origin string, now time.Time) map[string]time.Time {
	linksByMember := map[string]map[string][]*pb.Membership{}
	for _, m := range memberships {
		member := m.GetMemberGroup()
		if linksByMember[member] == nil {
			linksByMember[member] = map[string][]*pb.Membership{}
		}
		linksByMember[member][m.GetGroup()] = append(linksByMember[member][m.GetGroup()], m)
	}
	endsByGroup := map[string]time.Time{origin: model.MaxTime.ToTime()}
	for queue := []string{origin}; len(queue) > 0; queue = queue[1:] {
		for parent, links := range linksByMember[queue[0]] {
			end := findMembershipEnd(links, now)
			if memberEnd := endsByGroup[queue[0]]; memberEnd.Before(end) {
				end = memberEnd
			}
			if end.After(endsByGroup[parent]) {
				endsByGroup[parent], queue = end, append(queue, parent)
			}
		}
	}
	return endsByGroup
}
