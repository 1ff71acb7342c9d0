package access

import (
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// Role is a permission of a caller on the cluster itself.
type Role uint8

const (
	// RoleAdmin issues root grants, revokes anything and operates the cluster. It implies the other roles.
	RoleAdmin Role = iota
	// RoleAuditor reads everything, or what is within its scopes.
	RoleAuditor
	// RoleChecker checks any subject, on all resources or within its scopes.
	RoleChecker
	// RoleIssuer issues, renews and revokes grants and entitlements within its scopes.
	RoleIssuer
	// RoleAgent holds a copy of the check index for its scopes.
	RoleAgent
	// RoleProvisioner acts for an identity provider: it provisions users, creates groups and suspends subjects.
	RoleProvisioner
)

// roleNames is indexed by Role.
var roleNames = []string{"admin", "auditor", "checker", "issuer", "agent", "provisioner"}

// String returns the role's name in the API.
func (r Role) String() string { return roleNames[r] }

// IsScoped reports whether every binding of the role has scopes.
func (r Role) IsScoped() bool { return r == RoleIssuer || r == RoleAgent }

// HasOptionalScopes reports whether a binding of the role has scopes or else applies to all resources.
func (r Role) HasOptionalScopes() bool { return r == RoleChecker || r == RoleAuditor }

// ParseRole is the inverse of String.
func ParseRole(name string) (Role, *apierror.Error) {
	position := slices.Index(roleNames, name)
	if position < 0 {
		return 0, apierror.NewInvalid("role", "%s is not one of %s", model.Quote(name), strings.Join(roleNames, ", "))
	}
	return Role(position), nil
}

// roleSet has one bit for each Role. A binding with optional scopes sets the result of getScopedBit instead, which no Verb has.
type roleSet uint16

func getScopedBit(role Role) roleSet { return 1 << (8 + role) }

func (s roleSet) contains(role Role) bool { return s&(1<<role|getScopedBit(role)) != 0 }

func (s roleSet) listNames() (names []string) {
	for role, name := range roleNames {
		if s.contains(Role(role)) {
			names = append(names, name)
		}
	}
	return names
}

// Principal is a subject or a group. A subject never has the roles of a group of the same name.
type Principal struct {
	Name    string
	IsGroup bool
}

// String returns the principal as an error message names it.
func (p Principal) String() string {
	if p.IsGroup {
		return fmt.Sprintf("group %q", p.Name)
	}
	return fmt.Sprintf("%q", p.Name)
}

// ListBindings returns the roles of subject or, if it is empty, those of all subjects and then of all groups, sorted.
func (p *Policy) ListBindings(subject string) (bindings []*pb.RoleBinding) {
	subjects, groups := []string{subject}, []string(nil)
	if subject == "" {
		subjects = slices.Sorted(p.rolesBySubject.walkKeys)
		groups = slices.Sorted(p.rolesByGroup.walkKeys)
	}
	for _, subject := range subjects {
		for _, name := range p.rolesBySubject.getValue(subject).listNames() {
			bindings = append(
				bindings,
				&pb.RoleBinding{Subject: subject, Role: name, Scopes: p.scopes.getValue(binding{Principal{Name: subject}, name})},
			)
		}
	}
	for _, group := range groups {
		for _, name := range p.rolesByGroup.getValue(group).listNames() {
			bindings = append(bindings, &pb.RoleBinding{Group: group, Role: name, Scopes: p.scopes.getValue(binding{Principal{group, true}, name})})
		}
	}
	return bindings
}

// ListRoleNames returns the roles that caller has itself or through the groups of its credential.
func (p *Policy) ListRoleNames(caller *wire.Caller) []string { return p.getRoles(caller).listNames() }

// ListScopedRoles returns those roles of caller that apply only within scopes, each with the scopes of caller and its groups.
func (p *Policy) ListScopedRoles(caller *wire.Caller) (bindings []*pb.RoleBinding) {
	roles := p.getRoles(caller)
	for role := range Role(len(roleNames)) {
		if roles.contains(role) && (role.IsScoped() || roles&(1<<role) == 0) {
			scoped := &pb.RoleBinding{Role: role.String()}
			for _, scope := range p.walkScopes(caller, role) {
				scoped.Scopes = append(scoped.Scopes, scope)
			}
			bindings = append(bindings, scoped)
		}
	}
	return bindings
}

// HasUnscopedBinding reports whether principal itself has role on all resources.
func (p *Policy) HasUnscopedBinding(principal Principal, role Role) bool {
	return !role.IsScoped() && getRoleMap(p, principal).getValue(principal.Name)&(1<<role) != 0
}

func (p *Policy) getRoles(caller *wire.Caller) roleSet {
	roles := p.rolesBySubject.getValue(caller.GetSubject())
	for _, group := range caller.GetGroups() {
		roles |= p.rolesByGroup.getValue(group)
	}
	if p.IsRecoveryCaller(caller) {
		roles |= 1 << RoleAdmin
	}
	return roles
}
