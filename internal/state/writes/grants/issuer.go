package grants

import (
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// AuthorizeIssuer accepts a caller that may issue access to pattern for ttl, which the request's ttlField sets.
// It returns the principal whose issuer role permits this, or nil for an admin.
func AuthorizeIssuer(policy *access.Policy, caller *wire.Caller, pattern model.Pattern, ttl time.Duration, ttlField string,
) (*pb.Principals, *apierror.Error) {
	if policy.IsAuthorized(caller, access.ExceedIssuerLimits, access.Cluster) {
		return nil, nil
	}
	switch scope, principal := policy.FindScope(caller, access.RoleIssuer, pattern); {
	case scope == nil:
		return nil, apierror.NewForField(apierror.PermissionDenied, "resource",
			"%s is not within a scope for which %s is an issuer", model.Quote(pattern.Text), model.Quote(caller.GetSubject()))
	case ttl > scope.MaxTtl.AsDuration():
		return nil, apierror.NewForField(apierror.PermissionDenied, ttlField, "the end is %s ahead, and the max_ttl of %s on %s is %s",
			ttl.Round(time.Millisecond), principal, model.Quote(scope.Resource), scope.MaxTtl.AsDuration())
	case principal.IsGroup:
		return &pb.Principals{Groups: []string{principal.Name}}, nil
	default:
		return &pb.Principals{Subjects: []string{principal.Name}}, nil
	}
}

// AuthorizeIssuerVerb is Context.Authorize for a verb of the issuer role. Earlier cluster formats name the admin role in the refusal.
func AuthorizeIssuerVerb(e *execution.Context, verb *access.Verb) *apierror.Error {
	refusal := e.Authorize(verb, access.Cluster)
	if refusal != nil && !e.HasRule(migration.RefusalNamesIssuerRole) {
		return verb.NewRefusal(e.Caller, access.RoleAdmin)
	}
	return refusal
}

// authorizeEnd accepts a caller that may issue access to pattern until ExpiresAt. An issuer's max_ttl counts
// from the present, not from not_before, so that all its grants end within max_ttl of the removal of its role.
func authorizeEnd(e *execution.Context, request entity.ValidityRequest, pattern model.Pattern, expiresAt model.Time) *apierror.Error {
	present := e.Interval.Latest
	if request.GetTtl() != nil && request.GetNotBefore() == nil {
		present = e.Summary.Floor
	}
	_, refusal := AuthorizeIssuer(e.Summary.Access, e.Caller, pattern, expiresAt.Sub(present), entity.GetEndField(request))
	return refusal
}
