package index

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

var everyoneKey = model.GetGroupKey(model.EveryoneGroup)

// addEveryoneGrants combines the decision of the subject's grants and groups with the grants to model.EveryoneGroup.
// It reports whether one of those decides.
func (r *reader) addEveryoneGrants(p *probe, decision *model.Decision) bool {
	return decision.Reason != pb.Reason_ALLOWED && r.index.everyone.Load() != 0 && policyReader{r}.searchEveryoneGrants(p, nil, decision)
}

// searchEveryoneGrants is addEveryoneGrants for a denial, among the patterns of keys or, if that is nil, all.
func (r policyReader) searchEveryoneGrants(p *probe, keys []patternKey, decision *model.Decision) (isDeciding bool) {
	r.conditions.selectProbe(p)
	best := r.findGranteeGrant(p, reference(r.index.everyone.Load()), keys, keys != nil)
	changedIndex := max(decision.ChangedIndex, best.endedIndex)
	if best.rank != rankNone {
		var public model.Decision
		r.describeGrant(best.candidate, p, &public)
		if best.rank != rankEnded {
			isSuspended, suspensionIndex := r.findSubjectSuspension(p.Subject)
			if isSuspended {
				public = model.Decision{Reason: pb.Reason_REVOKED, GrantID: public.GrantID, ChangedIndex: public.ChangedIndex}
			}
			public.ChangedIndex, changedIndex = max(public.ChangedIndex, suspensionIndex), max(changedIndex, suspensionIndex)
		}
		isDeciding = model.CompareReasons(public.Reason, decision.Reason) < 0
		if best.rank == rankEnded && (decision.Reason == pb.Reason_EXPIRED || decision.Reason == pb.Reason_REVOKED) {
			isDeciding = best.sequence > decision.GrantID.GetSequence()
		}
		if isDeciding {
			*decision = public
		}
	}
	if decision.Reason != pb.Reason_ALLOWED {
		decision.ChangedIndex = max(decision.ChangedIndex, changedIndex)
	}
	return isDeciding
}

// insertEveryone adds model.EveryoneGroup to a result of listGrantees, if that group has had a grant.
func (h *contentHeader) insertEveryone(grantees []string) []string {
	if h.everyone.Load() == 0 {
		return grantees
	}
	position, _ := slices.BinarySearch(grantees[1:], everyoneKey)
	return slices.Insert(grantees, 1+position, everyoneKey)
}
