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
	// RoleAuditor reads everything.
	RoleAuditor
	// RoleChecker checks any subject.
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

// IsScoped reports whether a binding of the role has scopes.
func (r Role) IsScoped() bool { return r == RoleIssuer || r == RoleAgent }

// ParseRole is the inverse of String.
func ParseRole(name string) (Role, *apierror.Error) {
	position := slices.Index(roleNames, name)
	if position < 0 {
		return 0, apierror.NewInvalid("role", "%s is not one of %s", model.Quote(name), strings.Join(roleNames, ", "))
	}
	return Role(position), nil
}

// roleSet has one bit for each Role.
type roleSet uint8

func (s roleSet) contains(role Role) bool { return s&(1<<role) != 0 }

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
func (p *Policy) ListRoleNames(caller *wire.Caller) []string {
	roles := p.rolesBySubject.getValue(caller.GetSubject())
	for _, group := range caller.GetGroups() {
		roles |= p.rolesByGroup.getValue(group)
	}
	if p.IsRecoveryCaller(caller) {
		roles |= 1 << RoleAdmin
	}
	return roles.listNames()
}
