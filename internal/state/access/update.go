package access

import (
	"maps"

	pb "polaris.example/grantd/api/grantdv1"
)

// NewPolicy returns a policy without roles.
func NewPolicy() *Policy {
	return &Policy{
		rolesBySubject: map[string]roleSet{}, rolesByGroup: map[string]roleSet{}, scopes: map[binding][]*pb.RoleScope{},
		revokedSerials: map[string]struct{}{}, retiredAuthorities: map[string]struct{}{},
	}
}

// Clone returns a copy that the methods in this file may modify until it is published.
func (p *Policy) Clone() *Policy {
	clone := *p
	clone.rolesBySubject, clone.rolesByGroup = maps.Clone(p.rolesBySubject), maps.Clone(p.rolesByGroup)
	clone.revokedSerials = maps.Clone(p.revokedSerials)
	clone.retiredAuthorities, clone.scopes = maps.Clone(p.retiredAuthorities), maps.Clone(p.scopes)
	return &clone
}

func (p *Policy) getRoleMap(holder Principal) map[string]roleSet {
	if holder.IsGroup {
		return p.rolesByGroup
	}
	return p.rolesBySubject
}

// AddRole gives role to holder. scopes replaces those of a scoped role.
func (p *Policy) AddRole(holder Principal, role Role, scopes []*pb.RoleScope) {
	p.getRoleMap(holder)[holder.Name] |= 1 << role
	if role.IsScoped() {
		p.scopes[binding{holder, role.String()}] = scopes
	}
}

// RemoveRole takes role from holder, and reports whether holder had it.
func (p *Policy) RemoveRole(holder Principal, role Role) bool {
	roles := p.getRoleMap(holder)
	hadRole := roles[holder.Name].contains(role)
	if roles[holder.Name] &^= 1 << role; roles[holder.Name] == 0 {
		delete(roles, holder.Name)
	}
	delete(p.scopes, binding{holder, role.String()})
	return hadRole
}

// RevokeCertificate refuses the certificate with serialNumber.
func (p *Policy) RevokeCertificate(serialNumber string) { p.revokedSerials[serialNumber] = struct{}{} }

// RetireAuthority refuses the certificates of the authority whose key has the bytes of keyFingerprint as its SHA-256.
func (p *Policy) RetireAuthority(keyFingerprint string) {
	p.retiredAuthorities[keyFingerprint] = struct{}{}
}

// SuspendSubject refuses the credentials of subject.
func (p *Policy) SuspendSubject(subject string) {
	p.suspendedSubjects.cloneShard(subject)
	p.suspendedSubjects.addName(subject)
}

// LoadSuspension is SuspendSubject for a policy that is no clone and has none.
func (p *Policy) LoadSuspension(subject string) { p.suspendedSubjects.addName(subject) }

// ReinstateSubject undoes SuspendSubject.
func (p *Policy) ReinstateSubject(subject string) {
	p.suspendedSubjects.cloneShard(subject)
	p.suspendedSubjects.removeName(subject)
}

// SetRecoveryCertificate starts a quarantine or, if serialNumber is empty, ends it. An empty subject matches any.
func (p *Policy) SetRecoveryCertificate(serialNumber, subject string) {
	p.recoverySerial, p.recoverySubject = serialNumber, subject
}
