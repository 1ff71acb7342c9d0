package queries

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// ExplainCheckAtBoundaries is Reader.ExplainCheck, and also sets SessionExpiresAt if a deny rule denies only
// because interval contains the boundary between two memberships that it excepts. A session crosses that boundary.
func ExplainCheckAtBoundaries(r *Reader, caller *wire.Caller, request *pb.CheckRequest, interval model.Interval,
) (*pb.ExplainResponse, error) {
	response, err := r.ExplainCheck(caller, request, interval)
	if response.GetDecision().GetReason() != pb.Reason_DENIED_BY_RULE {
		return response, err
	}
	query, _ := model.NewQuery(request) // ExplainCheck has validated it.
	snapshot := r.view.Graph.OpenSnapshot(r.summary.GetHorizon(), interval)
	defer snapshot.Close()
	access := snapshot.FindContinuousAccess(query, max(interval.Earliest, r.summary.Floor))
	if access.Reason != pb.Reason_ALLOWED || access.ExpiresAt <= interval.Latest {
		return response, nil
	}
	response.SessionExpiresAt = access.ExpiresAt.ToProto()
	return response, r.finishQuery(max(snapshot.GetChangedIndex(), r.GetChangedIndex()), nil)
}
