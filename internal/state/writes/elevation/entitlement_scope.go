package elevation

import (
	"iter"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/grants"
)

// authorizeEndOfRequests is authorizeEndOfAccess for the parts of ended.
// It examines at most maxExaminedRequestCount requests, so that no number of them blocks a revocation.
func authorizeEndOfRequests(e *execution.Context, target entity.Entitlement, ended iter.Seq[entity.Request]) *apierror.Error {
	return authorizeEndOfAccess(e, target, func(yield func(model.Pattern) bool) {
		examinedCount := 0
		for q := range ended {
			if examinedCount++; examinedCount > maxExaminedRequestCount {
				return
			}
			e.CountExpansionSteps(1)
			for _, part := range q.ListParts() {
				if !yield(entity.GetPartPattern(part)) {
					return
				}
			}
		}
	})
}

// authorizeEndOfDelegations is authorizeEndOfAccess for the resources of ended.
func authorizeEndOfDelegations(e *execution.Context, target entity.Entitlement, ended []entity.Grant) *apierror.Error {
	return authorizeEndOfAccess(e, target, func(yield func(model.Pattern) bool) {
		for _, delegation := range ended {
			if !yield(delegation.GetPattern()) {
				return
			}
		}
	})
}

// authorizeEndOfAccess refuses a scoped issuer that would end access outside its scopes, which only a request
// from before target was narrowed can have given.
func authorizeEndOfAccess(e *execution.Context, target entity.Entitlement, ended iter.Seq[model.Pattern]) *apierror.Error {
	if target.NarrowedRevision == 0 || !e.HasRule(migration.IssuersEndOnlyAccessInTheirScopes) {
		return nil
	}
	isInScope := func(pattern model.Pattern) bool {
		_, refusal := grants.AuthorizeIssuer(e.Summary.Access, e.Caller, pattern, 0, "max_ttl")
		return refusal == nil
	}
	if isInScope(model.NewPattern(model.AllResources)) {
		return nil
	}
	for pattern := range ended {
		if !isInScope(pattern) {
			return apierror.NewForField(apierror.PermissionDenied, validation.EntitlementField,
				"an earlier revision of %q has granted running access outside the scopes of %s, which this write would end; ask an admin",
				target.Name, model.Quote(e.Caller.GetSubject()))
		}
	}
	return nil
}

// walkEndedRequests yields the requests of changes whose requesters are no longer eligible.
func walkEndedRequests(changes []requestChange) iter.Seq[entity.Request] {
	return func(yield func(entity.Request) bool) {
		for _, change := range changes {
			if change.eligibility.Path.ExpiresAt == 0 && !yield(change.Request) {
				return
			}
		}
	}
}
