package elevation

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/writes/grants"
	"polaris.example/grantd/internal/wire"
)

// newAuthor describes the caller, who has the issuer role through principals.
func newAuthor(e *execution.Context, principals *pb.Principals) *pb.EntitlementAuthor {
	if principals == nil || !e.HasRule(migration.EntitlementsHaveAuthors) {
		return nil
	}
	author := &pb.EntitlementAuthor{Subject: e.Caller.GetSubject()}
	if len(principals.Groups) > 0 {
		author.CredentialExpiresAt = model.Time(e.Caller.GetNotAfterUnixNanos()).ToProto()
		author.CertificateSerial = e.Caller.GetCertificateSerial()
		author.AuthorityKeyFingerprints = e.Caller.GetIssuerKeyFingerprints()
		if e.HasRule(migration.RecordedCredentialsAreRechecked) {
			author.AncestorCount, author.TokenId = e.Caller.GetAncestorCount(), e.Caller.GetTokenId()
			if issuedAt := model.Time(e.Caller.GetIssuedUnixNanos()); author.TokenId != "" && issuedAt != 0 {
				author.TokenIssuedAt = issuedAt.ToProto()
			}
		}
	}
	return author
}

func isIssuableBy(s entity.Entitlement, policy *access.Policy, caller *wire.Caller) bool {
	_, refusal := authorizeIssuer(s, policy, caller, s.MaxTtl.AsDuration())
	return refusal == nil
}

// newAuthorCaller returns the author of s, with the credential groups that made it an issuer.
func newAuthorCaller(s entity.Entitlement) *wire.Caller {
	return &wire.Caller{Subject: s.ResolveAuthor().GetSubject(), Groups: s.Issuer.GetGroups()}
}

// dependsOnCredential reports whether only a credential group makes the author an issuer of s.
func dependsOnCredential(s entity.Entitlement, policy *access.Policy) bool {
	return len(s.Issuer.GetGroups()) > 0 && !isIssuableBy(s, policy, &wire.Caller{Subject: s.ResolveAuthor().Subject})
}

// isApprovedByIssuers reports whether the groups that hold the issuer role for s are among its approvers.
func isApprovedByIssuers(s entity.Entitlement) bool {
	return entity.CoversPrincipals(s.Approvers, &pb.Principals{Groups: s.Issuer.GetGroups()})
}

// isAuthorSuspended is also true while the author's name is active again, and an admin has not confirmed who holds it.
func isAuthorSuspended(e *execution.Context, source entity.Entitlement) bool {
	return e.Summary.Access.IsSuspendedInAnyCase(source.ResolveAuthor().Subject) || e.GetPersonTable().IsAuthorDormant(source)
}

// checkAuthorRole refuses an entitlement whose author is suspended or has lost its scope.
func checkAuthorRole(e *execution.Context, source entity.Entitlement) *apierror.Error {
	if source.Issuer == nil {
		return nil
	}
	author, issuer := source.ResolveAuthor().Subject, newAuthorCaller(source)
	if !e.HasRule(migration.EntitlementsHaveAuthors) {
		issuer.Subject = cmp.Or(source.Issuer.Subjects...)
	}
	if isIssuableBy(source, e.Summary.Access, issuer) && !isAuthorSuspended(e, source) {
		return nil
	}
	return apierror.New(apierror.FailedPrecondition,
		"entitlement %q was defined by %s, which may no longer issue it", source.Name, model.Quote(author))
}

// hasAuthorCredentialEnded is true from Format4 on if none was recorded, because nothing then shows that the author still has its group.
func hasAuthorCredentialEnded(e *execution.Context, source entity.Entitlement) bool {
	author := source.ResolveAuthor()
	if author.CredentialExpiresAt == nil {
		return e.HasRule(migration.UnrecordedCredentialsHaveEnded)
	}
	policy := e.Summary.Access
	recorded := &wire.Caller{
		Subject: author.Subject, Groups: source.Issuer.GetGroups(), CertificateSerial: author.CertificateSerial,
		IssuerKeyFingerprints: author.AuthorityKeyFingerprints, AncestorCount: author.AncestorCount, TokenId: author.TokenId,
		NotAfterUnixNanos: int64(model.TimeFromProto(author.CredentialExpiresAt)),
	}
	if author.TokenIssuedAt != nil {
		recorded.IssuedUnixNanos = int64(model.TimeFromProto(author.TokenIssuedAt))
	}
	switch {
	case model.Time(recorded.NotAfterUnixNanos) <= e.Interval.Latest:
		return true
	case e.HasRule(migration.RecordedCredentialsAreRechecked):
		return access.IsCredentialWithdrawn(policy, recorded)
	default:
		return policy.IsCertificateRevoked(author.CertificateSerial, author.AuthorityKeyFingerprints...) ||
			policy.IsAnyAuthorityRetired(author.AuthorityKeyFingerprints)
	}
}

// checkAuthorCredential refuses to grant under source unless a valid credential shows the group that holds the issuer role.
// If the author calls, its present credential counts instead of the recorded one.
func checkAuthorCredential(e *execution.Context, source entity.Entitlement) *apierror.Error {
	if !e.HasRule(migration.AuthorsNeedValidCredential) || !dependsOnCredential(source, e.Summary.Access) ||
		isIssuableBy(source, e.Summary.Access, e.Caller) {
		return nil
	}
	author := source.ResolveAuthor()
	if author.Subject != e.Caller.GetSubject() && !hasAuthorCredentialEnded(e, source) {
		return nil
	}
	return apierror.New(apierror.FailedPrecondition,
		"entitlement %q was defined by %s as a member of %q, which its credential no longer shows; "+
			"it must update the entitlement with a credential that does, or get the issuer role by name",
		source.Name, model.Quote(author.Subject), source.Issuer.Groups)
}

// checkEntitlementActive refuses an entitlement whose author may no longer issue it, or whose revocation
// a data loss may have lost. createsGrants is false for a write that leaves its request pending.
func checkEntitlementActive(e *execution.Context, source entity.Entitlement, createsGrants bool) *apierror.Error {
	refusal := checkAuthorRole(e, source)
	if createsGrants {
		refusal = cmp.Or(refusal, checkAuthorCredential(e, source))
	}
	if refusal == nil && e.Summary.IsSuspendedByDataLoss(source.ID) {
		return apierror.New(apierror.FailedPrecondition, "entitlement %q is suspended after a data loss, until an admin accepts the grants",
			source.Name)
	}
	return refusal
}

// checkOutlastsToken refuses a definition that would stop granting when the caller's token expires, usually within an hour.
func checkOutlastsToken(e *execution.Context, defined entity.Entitlement) *apierror.Error {
	if !e.HasRule(migration.AuthorsNeedValidCredential) || e.Caller.GetCertificateSerial() != "" ||
		!dependsOnCredential(defined, e.Summary.Access) || isApprovedByIssuers(defined) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, "entitlement.approvers",
		"%s is an issuer only through its token's groups %q, so the entitlement would stop granting when that token expires; "+
			"make those groups approvers, or get the issuer role by name", model.Quote(e.Caller.GetSubject()), defined.Issuer.Groups)
}

// assignAuthor leaves the caller as the author of updated only if the update needs its authority,
// so that no update by another caller revives previous or frees it from its author by accident.
func assignAuthor(e *execution.Context, previous, updated entity.Entitlement) *apierror.Error {
	isAuthor := previous.ResolveAuthor().GetSubject() == e.Caller.GetSubject()
	isAdmin := updated.Issuer == nil
	tokenRefusal := checkOutlastsToken(e, updated)
	switch {
	case !e.HasRule(migration.EntitlementsHaveAuthors), isAuthor && tokenRefusal == nil:
		return nil
	case !isWidened(previous, updated), isAdmin && isIssuableBy(updated, e.Summary.Access, newAuthorCaller(previous)):
		updated.Issuer, updated.Author = previous.Issuer, previous.ResolveAuthor()
		// An issuer can repeat such an update without limit, so it must not fill the security window.
		e.IsSecurityEvent = isAdmin
		return nil
	case !isAuthor && isInactive(e, previous):
		return apierror.New(apierror.FailedPrecondition,
			"entitlement %q was defined by %s, which may no longer issue it, and this update would revive it; revoke it and create another",
			previous.Name, model.Quote(previous.ResolveAuthor().Subject))
	default:
		return tokenRefusal
	}
}

// isInactive reports whether source has stopped granting with the authority of its author.
func isInactive(e *execution.Context, source entity.Entitlement) bool {
	return checkAuthorRole(e, source) != nil ||
		dependsOnCredential(source, e.Summary.Access) && !isApprovedByIssuers(source) && hasAuthorCredentialEnded(e, source)
}

// authorizeIssuer returns the principals whose issuer role lets caller issue every part for ttl, or nil for an admin.
func authorizeIssuer(
	s entity.Entitlement,
	policy *access.Policy,
	caller *wire.Caller,
	ttl time.Duration,
) (*pb.Principals, *apierror.Error) {
	principals := &pb.Principals{}
	for _, part := range s.ListParts() {
		principal, refusal := grants.AuthorizeIssuer(policy, caller, entity.GetPartPattern(part), ttl, "max_ttl")
		if principal == nil || refusal != nil {
			return nil, refusal
		}
		proto.Merge(principals, principal)
	}
	return entity.CanonicalizePrincipals(principals), nil
}
