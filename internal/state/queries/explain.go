package queries

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// maxCandidateCount bounds the grants that one explanation lists.
const maxCandidateCount = 20

// reasonsByRelevance orders candidates from the nearest to an allow to the farthest.
var reasonsByRelevance = []pb.Reason{
	pb.Reason_ALLOWED, pb.Reason_VALIDITY_UNCERTAIN, pb.Reason_CONTEXT_MISSING, pb.Reason_CONDITION_FAILED,
	pb.Reason_NOT_YET_VALID, pb.Reason_REVOKED, pb.Reason_EXPIRED, pb.Reason_NO_GRANT,
}

// validityExplanations has format strings that take not_before and expires_at.
var validityExplanations = map[pb.Reason]string{
	pb.Reason_ALLOWED:            "it is valid from %s until %s",
	pb.Reason_VALIDITY_UNCERTAIN: "the clock's interval contains its not_before %s or its expires_at %s",
	pb.Reason_NOT_YET_VALID:      "it will be valid from %s until %s",
	pb.Reason_EXPIRED:            "it was valid from %s and expired at %s",
}

// candidate is a grant that covers the checked path, with the answer that it alone gives.
type candidate struct {
	entity.Grant
	// membership is the best path to the grantee.
	membership index.Access
	// grantReason does not take the path into account.
	reason, grantReason pb.Reason
	conditions          index.ConditionOutcome
}

// getStart returns the latest start among the grant and its path.
func (c candidate) getStart() model.Time {
	return max(c.GetValidity().NotBefore, c.membership.NotBefore)
}

// getExpiry returns the earliest end among the grant, its path and the conditions that hold.
func (c candidate) getExpiry() model.Time {
	return min(c.GetValidity().ExpiresAt, c.membership.ExpiresAt, c.conditions.ExpiresAt)
}

// explainer finds and describes the grants that bear on one subject and path.
type explainer struct {
	*Reader
	caller   *wire.Caller
	query    model.Query
	interval model.Interval
	snapshot *index.Snapshot
}

// newExplainer opens a snapshot, which the caller must close.
func newExplainer(r *Reader, caller *wire.Caller, query model.Query, interval model.Interval) *explainer {
	return &explainer{r, caller, query, interval, r.view.Graph.OpenSnapshot(r.summary.GetHorizon(), interval)}
}

func authorizeExplanation(r *Reader, caller *wire.Caller, query model.Query) *apierror.Error {
	if access.IsOwnQuery(caller.GetSubject(), &query) {
		return nil
	}
	refusal := r.summary.Access.Authorize(caller, access.ExplainAnyCheck, model.Pattern{Text: query.Resource})
	permission := r.summary.Access.ResolvePermission(caller, access.ExplainAnyCheck)
	if refusal == nil && !permission.CoversResources(&query) {
		return access.ErrOutsideScopes
	}
	return refusal
}

// ExplainCheck decides a check and lists the grants of the subject and its groups that cover
// its path. An auditor sees their whole chains, and others only what they may read.
func (r *Reader) ExplainCheck(caller *wire.Caller, request *pb.CheckRequest, interval model.Interval) (*pb.ExplainResponse, error) {
	query, refusal := model.NewQuery(request)
	if refusal = cmp.Or(refusal, authorizeExplanation(r, caller, query)); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	e := newExplainer(r, caller, query, interval)
	defer e.snapshot.Close()
	decision := e.snapshot.FindAccess(query).Decision
	r.awaitsFinalExpiry = r.awaitsFinalExpiry || e.snapshot.MayBeRenewed(query, &decision, getMaxFinalExpiry(r))
	candidates, isTruncated := e.findCandidates(decision.GrantID)
	response := &pb.ExplainResponse{Truncated: isTruncated}
	rules, rulesStartAt := e.explainDenyRules()
	for _, c := range candidates {
		response.Candidates = append(response.Candidates, restrictCandidate(e.explainCandidate(c), rules, rulesStartAt))
		// An uncertain candidate would contradict a decision that ranks lower, although no renewal can turn that into an allow.
		r.awaitsFinalExpiry = r.awaitsFinalExpiry || e.hasUncertainExpiry(c) && decision.Reason != pb.Reason_DENIED_BY_RULE &&
			model.CompareReasons(decision.Reason, pb.Reason_VALIDITY_UNCERTAIN) > 0
	}
	// A subject without a grant on the path learns nothing of its rules.
	if len(candidates) > 0 || r.summary.Access.IsAuthorized(caller, access.ListDenyRules, model.Pattern{Text: query.Resource}) {
		response.DenyRules = rules
	}
	for len(response.Candidates) > 1 && response.SizeVT() > maxResultBytes {
		response.Candidates, response.Truncated = response.Candidates[:len(response.Candidates)-1], true
	}
	if decision.Reason == pb.Reason_ALLOWED {
		expiresAt := min(findLatestExpiry(decision, candidates), rulesStartAt)
		if continuesUntil := e.snapshot.FindContinuousExpiry(query, expiresAt); continuesUntil > expiresAt {
			response.ContinuesUntil = continuesUntil.ToProto()
		}
		if session := e.snapshot.FindContinuousAccess(query, max(interval.Earliest, r.summary.Floor)); session.Reason == pb.Reason_ALLOWED {
			response.SessionExpiresAt = session.ExpiresAt.ToProto()
		}
	}
	visibleDecision := e.replaceHiddenGrant(decision, candidates)
	if err := r.finishQuery(max(e.snapshot.GetChangedIndex(), r.summary.GetSuspensionChangedIndex()), nil); err != nil {
		return nil, err
	}
	response.Decision = NewCheckResponse(visibleDecision, r.GetChangedIndex(), interval)
	return response, nil
}

// replaceHiddenGrant returns, if findCandidates has hidden the grant of decision, the denial that the remaining candidates give.
func (e *explainer) replaceHiddenGrant(decision model.Decision, candidates []candidate) model.Decision {
	if !hasEnded(decision.Reason) || len(candidates) > 0 && candidates[0].ID == decision.GrantID {
		return decision
	}
	if _, exists := e.view.Grants.FindGrant(decision.GrantID); !exists {
		return decision
	}
	if index := slices.IndexFunc(candidates, func(c candidate) bool { return hasEnded(c.reason) }); index >= 0 {
		return model.Decision{Reason: candidates[index].reason, GrantID: candidates[index].ID, ExpiresAt: candidates[index].getExpiry()}
	}
	return model.Decision{Reason: pb.Reason_NO_GRANT}
}

// findLatestExpiry returns the latest end among decision, which must allow, and the allowing candidates.
func findLatestExpiry(decision model.Decision, candidates []candidate) model.Time {
	expiresAt := decision.ExpiresAt
	for _, c := range candidates {
		if c.reason == pb.Reason_ALLOWED {
			expiresAt = max(expiresAt, c.getExpiry())
		}
	}
	return expiresAt
}

// NewCheckResponse returns the API form of a decision made at index and interval.
func NewCheckResponse(decision model.Decision, index uint64, interval model.Interval) *pb.CheckResponse {
	response := &pb.CheckResponse{
		Allowed:  decision.Reason == pb.Reason_ALLOWED,
		Reason:   decision.Reason,
		GrantId:  decision.GrantID.String(),
		Index:    index,
		Interval: interval.ToProto(),
	}
	if !decision.GrantID.IsZero() {
		response.ExpiresAt = decision.ExpiresAt.ToProto()
	}
	return response
}

// findCandidates puts the deciding grant first, even if the search ends before reaching it.
// A caller that may explain only its own checks gets no grant that began after its path had ended.
func (e *explainer) findCandidates(deciding model.ID) (candidates []candidate, isTruncated bool) {
	isComplete := e.walkCoveringGrants(true, func(g entity.Grant, membership index.Access) {
		if g.ID != deciding {
			candidates = append(candidates, e.evaluateCandidate(g, membership))
		}
	})
	slices.SortFunc(candidates, compareCandidates)
	if g, exists := e.view.Grants.FindGrant(deciding); exists {
		candidates = slices.Insert(candidates, 0, e.evaluateCandidate(g, e.findPathTo(g.Subject)))
	}
	if !e.summary.Access.IsAuthorized(e.caller, access.ExplainAnyCheck, model.Pattern{Text: e.query.Resource}) {
		candidates = slices.DeleteFunc(candidates, e.isAfterMembership)
	}
	return candidates[:min(len(candidates), maxCandidateCount)], !isComplete || len(candidates) > maxCandidateCount
}

// isAfterMembership reports whether the grant of c began only after a membership on its path had ended for good.
func (e *explainer) isAfterMembership(c candidate) bool {
	return hasEnded(c.membership.Reason) && slices.ContainsFunc(c.membership.Path, func(link index.Link) bool {
		revokedIndex := e.view.Grants.GetRevokedIndex(link.ID)
		return revokedIndex != 0 && c.ID.GetIndex() > revokedIndex ||
			link.ExpiresAt <= getMaxFinalExpiry(e.Reader) && c.GetValidity().NotBefore > link.ExpiresAt
	})
}

// compareCandidates orders by relevance, and then newest first. Among those that allow, the one
// that ends last is the most relevant, because a truncated list must still show how long the access lasts.
// For the same reason, the one that starts first is the most relevant of those that are not yet valid.
func compareCandidates(a, b candidate) int {
	order := slices.Index(reasonsByRelevance, a.reason) - slices.Index(reasonsByRelevance, b.reason)
	if order == 0 && a.reason == pb.Reason_ALLOWED {
		order = cmp.Compare(b.getExpiry(), a.getExpiry())
	} else if order == 0 && a.reason == pb.Reason_NOT_YET_VALID {
		order = cmp.Compare(a.getStart(), b.getStart())
	}
	return cmp.Or(order, b.ID.Compare(a.ID))
}

// findPathTo takes the subject itself or a group key.
func (e *explainer) findPathTo(grantee string) index.Access {
	return findPathToGrantee(e.snapshot, e.query.Subject, grantee)
}

func findPathToGrantee(snapshot *index.Snapshot, subject, grantee string) index.Access {
	if group, isGroup := model.ParseGroupKey(grantee); isGroup && group != model.EveryoneGroup {
		return snapshot.FindMembership(subject, group)
	} else if isGroup && snapshot.IsSubjectSuspended(subject) {
		return index.Access{Decision: model.Decision{Reason: pb.Reason_REVOKED}}
	}
	return index.Access{Decision: model.Decision{Reason: pb.Reason_ALLOWED, NotBefore: model.MinTime, ExpiresAt: model.MaxTime}}
}

// walkCoveringGrants visits the grants on the path whose grantee the subject has, or had, a path to. It reports whether those were all.
func (e *explainer) walkCoveringGrants(includeExpired bool, visit func(g entity.Grant, membership index.Access)) (isComplete bool) {
	grantees := e.snapshot.ListPathGrantees(e.query.Subject, e.query.Resource)
	ids := e.collectCandidateIDs(e.view.Listings.ListSearchedBuckets(includeExpired), grantees)
	paths := map[string]*index.Access{}
	for _, grantee := range grantees {
		paths[grantee] = &index.Access{}
	}
	for g := range e.view.WalkGrants(slices.Values(ids)) {
		membership := paths[g.Subject]
		if membership == nil || !e.view.Grants.IsRetained(g) || !g.GetPattern().Covers(model.Pattern{Text: e.query.Resource}) {
			continue
		}
		if membership.Reason == pb.Reason_REASON_UNSPECIFIED {
			*membership = e.findPathTo(g.Subject)
		}
		if membership.Reason != pb.Reason_NO_GRANT {
			visit(g, *membership)
		}
	}
	return len(ids) <= tables.MaxExaminedGrants
}

// collectCandidateIDs returns the grantees' grants, or the grants on the patterns that
// cover the path if those are fewer. Both are cut off just above MaxExaminedGrants.
func (e *explainer) collectCandidateIDs(buckets []keyspace.Bucket, grantees []string) (ids []model.ID) {
	byGrantee := keyspace.NewListings(keyspace.ListingBySubject, grantees)
	patterns, hasAllPatterns := e.snapshot.ListCoveringPatterns(e.query.Resource, shortListingLength)
	for _, limit := range []int{shortListingLength, tables.MaxExaminedGrants} {
		ids = e.view.Listings.CollectListedIDs(buckets, model.ID{}, limit+1, byGrantee...)
		if len(ids) <= limit {
			break
		}
		if !hasAllPatterns {
			continue
		}
		covering := e.view.Listings.CollectListedIDs(buckets, model.ID{}, limit+1, keyspace.NewListings(keyspace.ListingByResource, patterns)...)
		if len(covering) <= limit {
			return covering
		}
	}
	return ids
}

func (e *explainer) evaluateCandidate(g entity.Grant, membership index.Access) candidate {
	c := candidate{Grant: g, membership: membership}
	switch period, revokedIndex := g.GetValidity(), e.observeGrant(g); {
	case !e.snapshot.HasAction(g.ID, e.query.Action):
		c.grantReason = pb.Reason_NO_GRANT
	case revokedIndex != 0 || e.summary.IsSuspendedByDataLoss(g.ID):
		c.grantReason = pb.Reason_REVOKED
	default:
		c.grantReason = model.EvaluateValidity(period.NotBefore, period.ExpiresAt, e.interval)
	}
	c.conditions = e.snapshot.EvaluateConditions(g.ID, index.ConditionQuery{Subject: e.query.Subject, Context: e.query.Context})
	if model.CompareReasons(c.conditions.Reason, c.grantReason) > 0 {
		c.grantReason = c.conditions.Reason
	}
	if c.grantReason != pb.Reason_ALLOWED {
		c.conditions.ExpiresAt = model.MaxTime
	}
	// As in a check, a grant that has ended answers alone.
	c.reason = c.grantReason
	if !hasEnded(c.reason) && model.CompareReasons(membership.Reason, c.reason) > 0 {
		c.reason = membership.Reason
	}
	return c
}

func hasEnded(reason pb.Reason) bool {
	return reason == pb.Reason_EXPIRED || reason == pb.Reason_REVOKED
}

// hasUncertainExpiry reports whether c has expired, and a delayed write can still renew it.
func (e *explainer) hasUncertainExpiry(c candidate) bool {
	return c.reason == pb.Reason_EXPIRED && c.getExpiry() > getMaxFinalExpiry(e.Reader)
}

func (e *explainer) explainCandidate(c candidate) *pb.ExplainedGrant {
	notBefore, expiresAt := c.getStart(), c.getExpiry()
	result := &pb.ExplainedGrant{
		Chain: e.visibility.getVisibleChain(
			e.caller,
			c.Grant,
		),
		Reason:    c.reason,
		Path:      convertPath(c.membership.Path),
		ExpiresAt: expiresAt.ToProto(),
	}
	if e.hasUncertainExpiry(c) {
		result.Reason = pb.Reason_VALIDITY_UNCERTAIN
		result.Explanation = fmt.Sprintf("it expired at %s, unless a delayed write renews it", expiresAt)
		return result
	}
	ended := e.findEndedLink(c)
	isSuspended := c.reason == pb.Reason_REVOKED && e.observeGrant(ended) == 0
	if hasEnded(c.reason) && !isSuspended {
		result.Ending = e.findVisibleEnding(ended, len(result.Chain))
	}
	switch {
	case c.reason == pb.Reason_NO_GRANT && slices.Contains(c.Actions, e.query.Action):
		result.Explanation = "the action sets of its origin no longer include " + model.Quote(e.query.Action)
	case c.reason == pb.Reason_NO_GRANT:
		result.Explanation = "its actions do not include " + model.Quote(e.query.Action)
	case c.reason != pb.Reason_ALLOWED && c.reason == c.conditions.Reason:
		result.Explanation = c.conditions.Explanation
	case isSuspended:
		result.Explanation = "it is suspended after a data loss, until an admin accepts the grants"
	case c.reason != pb.Reason_REVOKED && ended.ID == c.ID && notBefore >= expiresAt:
		result.Explanation = fmt.Sprintf("it and the memberships are never valid together: one ends at %s, and another starts at %s",
			expiresAt, notBefore)
	case c.reason != pb.Reason_REVOKED && ended.ID == c.ID:
		result.Explanation = fmt.Sprintf(validityExplanations[c.reason], notBefore, expiresAt)
	default:
		result.Explanation = formatEnding(result.Ending, c.ID)
	}
	return result
}

// findEndedLink returns the first membership that has ended a candidate, or else its grant.
func (e *explainer) findEndedLink(c candidate) entity.Grant {
	for _, link := range c.membership.Path {
		isCause := c.reason == pb.Reason_REVOKED && e.view.Grants.GetRevokedIndex(link.ID) != 0 ||
			c.reason == pb.Reason_EXPIRED && link.ExpiresAt <= e.interval.Earliest
		if !isCause || hasEnded(c.grantReason) {
			continue
		}
		if membership, exists := e.view.Grants.FindMembership(link.ID); exists {
			return membership
		}
	}
	return c.Grant
}
