package console

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const everyoneOrigin = "a grant to everyone"

func isEveryoneGrant(g *pb.Grant) bool { return g.GetGroup() == model.EveryoneGroup }

// DescribeAccessOrigin names the kind of grant behind an access that has no path.
func (p *page) DescribeAccessOrigin(access *pb.Access) string {
	isEveryone, isKnown := p.records.isEveryoneAccess(access)
	switch {
	case isEveryone:
		return everyoneOrigin
	case access.GetParentGrantId() != "":
		return "a delegation"
	case access.GetRequestId() != "":
		return "an access request"
	case isKnown:
		return "its own grant"
	default:
		return "its own grant or one to everyone"
	}
}

// isEveryoneAccess reports whether the grantee behind access is everyone. That is unknown for a past grant that is no longer retained.
func (r recordReader) isEveryoneAccess(access *pb.Access) (isEveryone, isKnown bool) {
	if access.GetSubject() == model.EveryoneGroup {
		return true, true
	}
	grants, err := r.policies.listEveryoneGrants()
	isEveryone = slices.ContainsFunc(grants.Items, func(g *pb.Grant) bool { return g.GetGrantId() == access.GetGrantId() })
	if isEveryone || err == nil && grants.NextPageToken == "" && r.GetField("at") == "" {
		return isEveryone, true
	}
	response, err := r.permissions.GetGrant(r.request.Context(), &pb.GetGrantRequest{GrantId: access.GetGrantId()})
	return isEveryoneGrant(response.GetGrant()), err == nil
}

// mayHaveEveryoneEvents returns false if no grant to everyone exists, and the caller can read no event of one in the range of query.
func (r recordReader) mayHaveEveryoneEvents(query *pb.QueryAuditRequest) bool {
	grants, err := r.policies.listEveryoneGrants()
	if err != nil || len(grants.Items) > 0 || !r.GetAuthority().HasAuditorRole() {
		return err != nil || len(grants.Items) > 0
	}
	response, err := r.audit.QueryAudit(r.request.Context(), &pb.QueryAuditRequest{
		Group: model.EveryoneGroup, Resource: query.GetResource(), StartTime: query.GetStartTime(), EndTime: query.GetEndTime(), PageSize: 1,
	})
	return err != nil || len(response.GetMatches()) > 0 || response.GetNextPageToken() != ""
}
