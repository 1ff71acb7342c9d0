package console

import (
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const (
	// maxReleaseLookupCount bounds the search for the access that remains after a release.
	maxReleaseLookupCount = 128
	// unnamedAction stands for "*" in a lookup, which needs one action. No new grant can name it, so only "*" covers it.
	unnamedAction = ","
)

// describeRelease says whether other grants still allow any of the access of a released request.
func (p *page) describeRelease(request *pb.AccessRequest) notice {
	switch remaining, isComplete := p.records.findRemainingAccess(request); {
	case remaining != nil:
		grantee := "another grant"
		if path := remaining.GetPath(); len(path) > 0 {
			grantee = "a grant of the group " + escapeInvisible(path[len(path)-1].GetGroup())
		} else if isEveryone, _ := p.records.isEveryoneAccess(remaining); isEveryone {
			grantee = everyoneOrigin
		}
		text := fmt.Sprintf("Request released, but %s still allows access to %s", grantee, escapeInvisible(remaining.GetResource()))
		if conditions := remaining.GetConditions(); len(conditions) > 0 {
			text += ", only if " + joinList(conditions)
		}
		return notice{text + ".", true}
	case isComplete:
		return notice{Text: "Access released. No replica allows it any more."}
	default:
		return notice{Text: "Request released. Its grants have ended at every replica. Any other grants remain."}
	}
}

// findRemainingAccess returns one way in which the requester still has a part of request.
// If it returns nil, isComplete means that there is none.
func (r recordReader) findRemainingAccess(request *pb.AccessRequest) (remaining *pb.Access, isComplete bool) {
	isComplete = true
	var lookups []*pb.ListResourcesRequest
	for _, part := range listParts(request) {
		actions := part.GetActions()
		if slices.Contains(actions, model.AllActions) {
			actions, isComplete = []string{unnamedAction}, false
		}
		for _, action := range actions {
			lookups = append(lookups,
				&pb.ListResourcesRequest{Subject: request.GetRequester(), Action: action, Within: part.GetResource(), AllGrants: true})
		}
	}
	for _, lookup := range lookups[:min(len(lookups), maxReleaseLookupCount)] {
		response, err := r.permissions.ListResources(r.request.Context(), lookup)
		if err != nil {
			return nil, false
		}
		isOverridden := func(exclusion *pb.Exclusion) bool {
			return model.NewPattern(exclusion.GetResource()).Covers(model.NewPattern(lookup.Within)) &&
				model.CoversActions(exclusion.GetActions(), []string{lookup.Action})
		}
		for _, access := range response.GetResources() {
			if !slices.ContainsFunc(access.GetExclusions(), isOverridden) {
				return access, true
			}
		}
		isComplete = isComplete && response.GetNextPageToken() == ""
	}
	return nil, isComplete && len(lookups) <= maxReleaseLookupCount
}
