package queries

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// ListQuotas returns one page of quotas, sorted by subject. Anyone may read their own.
func (r *Reader) ListQuotas(caller *wire.Caller, request *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	pageSize, refusal := resolvePageSize(request.GetPageSize())
	refusal = cmp.Or(refusal, validateFilters(request.GetSubject(), ""))
	if request.GetSubject() != caller.GetSubject() {
		refusal = cmp.Or(refusal, r.summary.Access.Authorize(caller, access.ListAnyQuotas, access.Cluster))
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	response := &pb.ListQuotasResponse{DefaultLimit: r.summary.GetDefaultQuota()}
	if request.GetSubject() != "" {
		response.Quotas = []*pb.Quota{r.view.Quotas.GetQuota(request.Subject).ToProto(r.summary)}
	} else {
		response.NextPageToken = r.view.Quotas.ScanQuotas(request.GetPageToken(), pageSize, func(q tables.Quota) {
			if !q.IsEmpty() {
				response.Quotas = append(response.Quotas, q.ToProto(r.summary))
			}
		})
	}
	return response, r.finishQuery(r.summary.Index, nil)
}
