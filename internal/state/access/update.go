package access

import (
	"maps"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// NewPolicy returns a policy without roles.
func NewPolicy() *Policy {
	return &Policy{retiredAuthorities: map[string]struct{}{}}
}

// Clone returns a copy that the methods in this file may modify until it is published.
func (p *Policy) Clone() *Policy {
	clone := *p
	clone.rolesBySubject.markShared()
	clone.rolesByGroup.markShared()
	clone.scopes.markShared()
	clone.TenantNames.markShared()
	clone.revokedSerials.markShared()
	clone.suspendedSubjects.markShared()
	clone.suspendedSpellings.markShared()
	clone.suspensionsByUserID.markShared()
	clone.knownSpellings.markShared()
	clone.reusesBySubject.markShared()
	clone.reusesByLowercase.markShared()
	clone.retiredAuthorities = maps.Clone(p.retiredAuthorities)
	clone.Tokens.ownsRevokedTokens = false
	clone.Tokens.cutoffsBySubject.markShared()
	return &clone
}

func getRoleMap(p *Policy, principal Principal) *shardedMap[string, roleSet] {
	if principal.IsGroup {
		return &p.rolesByGroup
	}
	return &p.rolesBySubject
}

// AddRole gives role to principal. scopes replaces those of its binding.
func (p *Policy) AddRole(principal Principal, role Role, scopes []*pb.RoleScope) {
	roles := getRoleMap(p, principal)
	added := roleSet(1 << role)
	if role.HasOptionalScopes() && len(scopes) > 0 {
		added = getScopedBit(role)
	}
	roles.setValue(principal.Name, roles.getValue(principal.Name)&^(1<<role|getScopedBit(role))|added)
	p.indexSpelling(principal)
	p.setScopes(binding{principal, role.String()}, scopes)
}

// RemoveRole takes role from principal, and reports whether principal had it.
func (p *Policy) RemoveRole(principal Principal, role Role) bool {
	roles := getRoleMap(p, principal)
	previous := roles.getValue(principal.Name)
	if remaining := previous &^ (1<<role | getScopedBit(role)); remaining == 0 {
		roles.deleteKey(principal.Name)
	} else {
		roles.setValue(principal.Name, remaining)
	}
	p.indexSpelling(principal)
	p.setScopes(binding{principal, role.String()}, nil)
	return previous.contains(role)
}

// RevokeCertificate refuses the certificate with serialNumber.
func (p *Policy) RevokeCertificate(serialNumber string) {
	p.revokedSerials.setValue(serialNumber, true)
	p.hasQualifiedSerials = p.hasQualifiedSerials || strings.Contains(serialNumber, issuerSeparator)
}

// RetireAuthority refuses the certificates of the authority whose key has the bytes of keyFingerprint as its SHA-256.
func (p *Policy) RetireAuthority(keyFingerprint string) {
	p.retiredAuthorities[keyFingerprint] = struct{}{}
}

// SuspendSubject refuses the credentials of subject.
func (p *Policy) SuspendSubject(subject string) {
	p.suspendedSubjects.setValue(subject, true)
	p.indexSpelling(Principal{Name: subject})
}

// ReinstateSubject undoes SuspendSubject.
func (p *Policy) ReinstateSubject(subject string) {
	p.suspendedSubjects.deleteKey(subject)
	p.indexSpelling(Principal{Name: subject})
	p.SetSuspensionIgnoresCase(subject, false)
}

// RecordReuse refuses the earlier certificates of subject. A reuse without an index undoes that, and leaves what a load would.
func (p *Policy) RecordReuse(subject string, reuse Reuse) {
	lowercase, ignoresCase := strings.CutSuffix(subject, anyCaseSuffix)
	if ignoresCase && p.reusesByLowercase.getValue(lowercase).Index != 0 {
		p.reusesByLowercase.deleteKey(lowercase)
		p.anyCaseReuseCount--
	}
	if reuse.Index == 0 {
		p.reusesBySubject.deleteKey(subject)
		return
	}
	p.reusesBySubject.setValue(subject, reuse)
	if ignoresCase {
		p.reusesByLowercase.setValue(lowercase, reuse)
		p.anyCaseReuseCount++
	}
}

// SetRecoveryCertificate starts a quarantine or, if serialNumber is empty, ends it. An empty subject matches any.
func (p *Policy) SetRecoveryCertificate(serialNumber, subject string) {
	p.recoverySerial, p.recoverySubject = serialNumber, subject
}
