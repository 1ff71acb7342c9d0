package queries

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/wire"
)

// ListEntitlements returns one page of entitlements, sorted by name.
func (r *Reader) ListEntitlements(caller *wire.Caller, request *pb.ListEntitlementsRequest) (*pb.ListEntitlementsResponse, error) {
	pageSize, refusal := resolvePageSize(request.GetPageSize())
	caller, denial := r.visibility.resolveListedCaller(caller, "subject", request.GetSubject())
	if request.GetSubject() != "" && request.GetScope() == pb.ListEntitlementsRequest_SCOPE_UNSPECIFIED {
		refusal = apierror.NewInvalid("subject", "requires the scope REQUESTABLE or APPROVABLE")
	}
	if refusal = cmp.Or(refusal, denial); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	var matches []*pb.Entitlement
	selected, _ := r.summary.FindEntitlement(request.GetEntitlement())
	for candidate := range r.summary.WalkEntitlements() {
		if !r.view.Meter.CountAccess(metering.StepsPerNextKey, nil) {
			break
		}
		if candidate.Name > request.GetPageToken() && (request.GetEntitlement() == "" || candidate == selected) &&
			r.visibility.isInScope(caller, candidate, request.GetScope()) {
			matches = append(matches, candidate.Entitlement)
		}
	}
	slices.SortFunc(matches, func(a, b *pb.Entitlement) int { return strings.Compare(a.Name, b.Name) })

	response, pageBytes := &pb.ListEntitlementsResponse{Refusals: map[string]string{}}, 0
	for count, match := range matches {
		if count == pageSize || pageBytes >= maxPageBytes {
			response.NextPageToken = matches[count-1].Name
			break
		}
		response.Entitlements = append(response.Entitlements, match)
		pageBytes += match.SizeVT()
		source := entity.Entitlement{Entitlement: match}
		author := &wire.Caller{Subject: source.ResolveAuthor().GetSubject(), Groups: match.Issuer.GetGroups()}
		if match.Issuer != nil &&
			(r.summary.Access.IsSuspendedInAnyCase(author.Subject) || !r.visibility.coversParts(author, access.ManageResource, source)) {
			response.Refusals[match.Name] = fmt.Sprintf("entitlement was defined by %q, which may no longer issue it", author.Subject)
		}
	}
	return response, r.finishQuery(r.summary.Index, nil)
}
