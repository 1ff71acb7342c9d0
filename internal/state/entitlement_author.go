package state

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// An entitlement with an Issuer grants on the authority of its author, and only while that
// authority lasts. journal/entitlement-authority.md has the reasoning.

// getAuthor returns nil for an admin's entitlement. Format 2 recorded no credential.
func (s entitlement) getAuthor() *pb.EntitlementAuthor {
	if s.Issuer == nil || s.Author != nil {
		return s.Author
	}
	return &pb.EntitlementAuthor{Subject: cmp.Or(s.Updater, s.Creator)}
}

// newAuthor describes the caller, who has the issuer role through holders.
func (e *execution) newAuthor(holders *pb.Principals) *pb.EntitlementAuthor {
	if holders == nil || !e.hasFormat3() {
		return nil
	}
	author := &pb.EntitlementAuthor{Subject: e.caller.GetSubject()}
	if len(holders.Groups) > 0 {
		author.CredentialExpiresAt = model.Time(e.caller.GetNotAfterUnixNanos()).ToProto()
		author.CertificateSerial, author.AuthorityKeyFingerprints = e.caller.GetCertificateSerial(), e.caller.GetIssuerKeyFingerprints()
	}
	return author
}

func (s entitlement) isIssuableBy(policy *access.Policy, caller *wire.Caller) bool {
	_, refusal := s.authorizeIssuer(policy, caller, s.MaxTtl.AsDuration())
	return refusal == nil
}

// newAuthorCaller returns the author of s, with the credential groups that made it an issuer.
func (s entitlement) newAuthorCaller() *wire.Caller {
	return &wire.Caller{Subject: s.getAuthor().GetSubject(), Groups: s.Issuer.GetGroups()}
}

// dependsOnCredential reports whether only a credential group makes the author an issuer of s.
func (s entitlement) dependsOnCredential(policy *access.Policy) bool {
	return len(s.Issuer.GetGroups()) > 0 && !s.isIssuableBy(policy, &wire.Caller{Subject: s.getAuthor().Subject})
}

// isApprovedByIssuers reports whether the groups that hold the issuer role for s are among its approvers.
func (s entitlement) isApprovedByIssuers() bool {
	return coversPrincipals(s.Approvers, &pb.Principals{Groups: s.Issuer.GetGroups()})
}

// checkAuthorRole refuses an entitlement whose author is suspended or has lost its scope.
func (e *execution) checkAuthorRole(source entitlement) *apierror.Error {
	if source.Issuer == nil {
		return nil
	}
	author, issuer := source.getAuthor().Subject, source.newAuthorCaller()
	if !e.hasFormat3() {
		issuer.Subject = cmp.Or(source.Issuer.Subjects...)
	}
	if source.isIssuableBy(e.summary.Access, issuer) && !e.summary.Access.IsSuspended(author) {
		return nil
	}
	return apierror.New(apierror.FailedPrecondition,
		"entitlement %q was defined by %s, which may no longer issue it", source.Name, model.Quote(author))
}

// hasAuthorCredentialEnded is false if none was recorded.
func (e *execution) hasAuthorCredentialEnded(author *pb.EntitlementAuthor) bool {
	policy := e.summary.Access
	return author.CredentialExpiresAt != nil && (model.TimeFromProto(author.CredentialExpiresAt) <= e.interval.Latest ||
		policy.IsCertificateRevoked(author.CertificateSerial) || policy.IsAnyAuthorityRetired(author.AuthorityKeyFingerprints))
}

// checkAuthorCredential refuses to grant under source unless a valid credential shows the group that holds the issuer role.
// If the author calls, its present credential counts instead of the recorded one.
func (e *execution) checkAuthorCredential(source entitlement) *apierror.Error {
	if !e.hasFormat3() || !source.dependsOnCredential(e.summary.Access) || source.isIssuableBy(e.summary.Access, e.caller) {
		return nil
	}
	author := source.getAuthor()
	if author.Subject != e.caller.GetSubject() && !e.hasAuthorCredentialEnded(author) {
		return nil
	}
	return apierror.New(apierror.FailedPrecondition,
		"entitlement %q was defined by %s as a member of %q, which its credential no longer shows; "+
			"it must update the entitlement with a credential that does, or get the issuer role by name",
		source.Name, model.Quote(author.Subject), source.Issuer.Groups)
}

// checkEntitlementActive refuses an entitlement whose author may no longer issue it, or whose revocation
// a data loss may have lost. createsGrants is false for a write that leaves its request pending.
func (e *execution) checkEntitlementActive(source entitlement, createsGrants bool) *apierror.Error {
	refusal := e.checkAuthorRole(source)
	if createsGrants {
		refusal = cmp.Or(refusal, e.checkAuthorCredential(source))
	}
	if refusal == nil && e.summary.dataLoss.isSuspended(source.id) {
		return apierror.New(apierror.FailedPrecondition, "entitlement %q is suspended after a data loss, until an admin accepts the grants",
			source.Name)
	}
	return refusal
}

// checkOutlastsToken refuses a definition that would stop granting when the caller's token expires, usually within an hour.
func (e *execution) checkOutlastsToken(defined entitlement) *apierror.Error {
	if !e.hasFormat3() || e.caller.GetCertificateSerial() != "" ||
		!defined.dependsOnCredential(e.summary.Access) || defined.isApprovedByIssuers() {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, "entitlement.approvers",
		"%s is an issuer only through its token's groups %q, so the entitlement would stop granting when that token expires; "+
			"make those groups approvers, or get the issuer role by name", model.Quote(e.caller.GetSubject()), defined.Issuer.Groups)
}

// assignAuthor leaves the caller as the author of updated only if the update needs its authority,
// so that no update by another caller revives previous or frees it from its author by accident.
func (e *execution) assignAuthor(previous, updated entitlement) *apierror.Error {
	isAuthor := previous.getAuthor().GetSubject() == e.caller.GetSubject()
	isAdmin := updated.Issuer == nil
	tokenRefusal := e.checkOutlastsToken(updated)
	switch {
	case !e.hasFormat3(), isAuthor && tokenRefusal == nil:
		return nil
	case !isWidened(previous, updated), isAdmin && updated.isIssuableBy(e.summary.Access, previous.newAuthorCaller()):
		updated.Issuer, updated.Author = previous.Issuer, previous.getAuthor()
		// An issuer can repeat such an update without limit, so it must not fill the security window.
		e.isSecurityEvent = isAdmin
		return nil
	case !isAuthor && e.isInactive(previous):
		return apierror.New(apierror.FailedPrecondition,
			"entitlement %q was defined by %s, which may no longer issue it, and this update would revive it; revoke it and create another",
			previous.Name, model.Quote(previous.getAuthor().Subject))
	default:
		return tokenRefusal
	}
}

// isInactive reports whether source has stopped granting with the authority of its author.
func (e *execution) isInactive(source entitlement) bool {
	return e.checkAuthorRole(source) != nil ||
		source.dependsOnCredential(e.summary.Access) && !source.isApprovedByIssuers() && e.hasAuthorCredentialEnded(source.getAuthor())
}
