// Package access decides who may call: roles, suspended subjects, revoked credentials, retired authorities and the quarantine.
package access

import (
	"cmp"
	"encoding/hex"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// ErrQuarantined refuses every caller but the recovery certificate.
var ErrQuarantined = apierror.New(apierror.Recovering,
	"the cluster may have lost revocations, and accepts only the recovery certificate until its holder accepts the grants")

// Policy says who may call. It is immutable once it is part of a published Summary.
type Policy struct {
	Tokens      TokenRevocations
	TenantNames TenantNames
	// The role maps have no empty sets. At least one subject that is not suspended is an admin.
	rolesBySubject, rolesByGroup      shardedMap[string, roleSet]
	revokedSerials, suspendedSubjects shardedMap[string, bool]
	reusesBySubject                   shardedMap[string, Reuse]
	// These two have the lowercase form of a subject as their key. The slices are replaced, never modified.
	suspendedSpellings     shardedMap[string, string]
	knownSpellings         shardedMap[string, []string]
	suspendedSpellingCount int
	// suspensionsByUserID has, for the digest of a token's immutable ID, the sorted subjects whose suspension refuses it.
	suspensionsByUserID shardedMap[string, []string]
	// reusesByLowercase has the reuses that apply to every spelling.
	reusesByLowercase shardedMap[string, Reuse]
	anyCaseReuseCount int
	// scopes has an entry for each binding with scopes. Its slices are replaced, never modified.
	scopes shardedMap[binding, []*pb.RoleScope]
	// hasQualifiedSerials is true if revokedSerials has a result of QualifySerialNumber.
	hasQualifiedSerials bool
	// authorityScopesByVoter has no empty value. It is replaced, never modified.
	authorityScopesByVoter map[string][]*pb.AuthorityScope
	// retiredAuthorities holds key fingerprints.
	retiredAuthorities map[string]struct{}
	// removedAuthorities holds key fingerprints. It is replaced, never modified.
	removedAuthorities [][]byte
	// recoverySerial, unless empty, is the only certificate that is accepted.
	recoverySerial string
	// recoverySubject, unless empty, is the subject that this certificate must have.
	recoverySubject string
}

// IsSuspended reports whether subject is suspended.
func (p *Policy) IsSuspended(subject string) bool {
	return p.suspendedSubjects.getValue(subject)
}

// IsCertificateRevoked takes a serial number in the form of wire.Caller, and the authorities above the certificate.
func (p *Policy) IsCertificateRevoked(serialNumber string, issuerKeyFingerprints ...[]byte) bool {
	if p.revokedSerials.getValue(serialNumber) {
		return true
	}
	return p.hasQualifiedSerials && slices.ContainsFunc(issuerKeyFingerprints, func(fingerprint []byte) bool {
		return p.revokedSerials.getValue(QualifySerialNumber(serialNumber, fingerprint))
	})
}

const issuerSeparator = "@"

// QualifySerialNumber returns the name under which a serial number is revoked for only one authority.
func QualifySerialNumber(serialNumber string, issuerKeyFingerprint []byte) string {
	return serialNumber + issuerSeparator + hex.EncodeToString(issuerKeyFingerprint)
}

// Authenticate accepts a caller whose credential is valid throughout interval.
func (p *Policy) Authenticate(caller *wire.Caller, interval model.Interval) *apierror.Error {
	if failure := p.AuthenticateByFloor(caller, interval.Latest); failure != nil {
		return failure
	}
	if notBefore := model.Time(caller.GetNotBeforeUnixNanos()); interval.Earliest < notBefore {
		return apierror.New(apierror.Unauthenticated, "the credential of %s is not valid before %s, and the cluster's time is %s",
			model.Quote(caller.GetSubject()), notBefore, interval.Earliest)
	}
	return nil
}

// AuthenticateByFloor accepts a caller unless it is suspended, or its credential is revoked,
// belongs to a former user of its subject, or ended at or before floor.
func (p *Policy) AuthenticateByFloor(caller *wire.Caller, floor model.Time) *apierror.Error {
	if p.IsQuarantined() && !p.IsRecoveryCaller(caller) {
		return ErrQuarantined
	}
	if failure := p.AuthenticateForRecovery(caller, floor); failure != nil || !p.exceedsAuthorityScopes(caller) {
		return failure
	}
	return ErrScopeExceeded
}

// AuthenticateForRecovery is AuthenticateByFloor for a certificate that is to start a quarantine, and so replaces any present one.
func (p *Policy) AuthenticateForRecovery(caller *wire.Caller, floor model.Time) *apierror.Error {
	if caller.GetSubject() == "" {
		return apierror.New(apierror.Unauthenticated, "the credential names no subject")
	}
	if suspended := p.findCallerSuspension(caller); suspended != "" {
		failure := apierror.New(apierror.Unauthenticated, "%s is suspended until an admin reinstates it", model.Quote(suspended))
		failure.Metadata = map[string]string{apierror.MetadataSuspendedSubject: caller.GetSubject()}
		return failure
	}
	if failure := cmp.Or(checkCertificate(p, caller), checkToken(p, caller)); failure != nil {
		return failure
	}
	if model.Time(caller.GetNotAfterUnixNanos()) <= floor {
		return NewExpiryError(caller)
	}
	return p.checkPresentUser(caller)
}

// NewExpiryError refuses a caller whose credential has ended.
func NewExpiryError(caller *wire.Caller) *apierror.Error {
	return apierror.New(apierror.Unauthenticated, "the credential of %s expired at %s",
		model.Quote(caller.GetSubject()), model.Time(caller.GetNotAfterUnixNanos()))
}

// IsCredentialValid reports whether caller's credential lasts beyond instant, unrevoked. Unlike a suspension
// or a quarantine, the opposite is permanent. It manages connections, and is no substitute for Authenticate.
func (p *Policy) IsCredentialValid(caller *wire.Caller, instant model.Time) bool {
	return model.Time(caller.GetNotAfterUnixNanos()) > instant && p.checkPresentUser(caller) == nil &&
		!p.IsCertificateRevoked(caller.GetCertificateSerial(), caller.GetIssuerKeyFingerprints()...) &&
		!p.IsAnyAuthorityRetired(
			caller.GetIssuerKeyFingerprints(),
		) && !p.Tokens.isRevoked(caller) && !p.Tokens.precedesTokenCutoff(caller)
}

// CheckNotLastAdmin requires an admin beside subjects and temporaryAdmin, which may be empty.
// It counts no groups, because the cluster cannot know that one has members.
func (p *Policy) CheckNotLastAdmin(subjects []string, temporaryAdmin string) *apierror.Error {
	index := slices.IndexFunc(subjects, func(subject string) bool { return p.rolesBySubject.getValue(subject).contains(RoleAdmin) })
	if index < 0 {
		return nil
	}
	subject := subjects[index]
	for other := range p.rolesBySubject.walkKeys {
		isRemaining := other != temporaryAdmin && !slices.Contains(subjects, other)
		if isRemaining && p.rolesBySubject.getValue(other).contains(RoleAdmin) && !p.IsSuspendedInAnyCase(other) {
			return nil
		}
	}
	return apierror.NewForField(apierror.FailedPrecondition, "subject", "%s is the last admin; add another one first", model.Quote(subject))
}

// IsAuthorityRetired reports whether the cluster refuses the authority whose public key has keyFingerprint.
func (p *Policy) IsAuthorityRetired(keyFingerprint []byte) bool {
	_, isRetired := p.retiredAuthorities[string(keyFingerprint)]
	return isRetired
}

// IsAnyAuthorityRetired reports whether one of keyFingerprints is that of a retired authority.
func (p *Policy) IsAnyAuthorityRetired(keyFingerprints [][]byte) bool {
	return slices.ContainsFunc(keyFingerprints, p.IsAuthorityRetired)
}

// IsQuarantined reports whether only the recovery certificate is accepted.
func (p *Policy) IsQuarantined() bool { return p.recoverySerial != "" }

// IsRecoveryCaller reports whether caller presented the recovery certificate.
func (p *Policy) IsRecoveryCaller(caller *wire.Caller) bool {
	return p.IsQuarantined() && caller.GetCertificateSerial() == p.recoverySerial &&
		(p.recoverySubject == "" || caller.GetSubject() == p.recoverySubject)
}

// GetRecoverySubject returns the subject that the recovery certificate must have, if any.
func (p *Policy) GetRecoverySubject() string { return p.recoverySubject }

// ListSuspendedSubjects returns the suspended subjects in lexical order.
func (p *Policy) ListSuspendedSubjects() []string {
	return slices.Sorted(p.suspendedSubjects.walkKeys)
}

// ListRevokedSerialNumbers returns the revoked serial numbers in lexical order.
func (p *Policy) ListRevokedSerialNumbers() []string {
	return slices.Sorted(p.revokedSerials.walkKeys)
}
