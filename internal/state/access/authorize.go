package access

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// Cluster is the resource argument for a verb that concerns no particular resource.
var Cluster model.Pattern

// Verb is something that a caller needs a role for. verbs.go lists all verbs.
type Verb struct {
	// description completes the refusal "CALLER needs the role ROLE to", in which ROLE is reportedRole.
	description  string
	reportedRole Role
	// Each of roles permits the verb on every resource.
	roles roleSet
	// Each of scopedRoles permits the verb on a resource that one of the caller's scopes covers.
	scopedRoles []Role
	// permitsNodes is true if a node of the cluster may use the verb without a role.
	permitsNodes bool
}

// newVerb returns a verb that RoleAdmin and each of roles permit. A refusal names the first of roles.
func newVerb(description string, roles ...Role) *Verb {
	verb := &Verb{description: description, roles: 1 << RoleAdmin}
	for _, role := range slices.Backward(roles) {
		verb.roles |= 1 << role
		verb.reportedRole = role
	}
	return verb
}

func (v *Verb) addScopedRole(role Role) *Verb {
	v.scopedRoles = append(v.scopedRoles, role)
	return v
}

func (v *Verb) addNodes() *Verb {
	v.permitsNodes = true
	return v
}

// IsAuthorized reports whether the roles of caller, which must be authenticated, permit verb on all of resource.
func (p *Policy) IsAuthorized(caller *wire.Caller, verb *Verb, resource model.Pattern) bool {
	if p.rolesBySubject.getValue(caller.GetSubject())&verb.roles != 0 || p.IsRecoveryCaller(caller) {
		return true
	}
	for _, group := range caller.GetGroups() {
		if p.rolesByGroup.getValue(group)&verb.roles != 0 {
			return true
		}
	}
	for _, role := range verb.scopedRoles {
		if scope, _ := p.FindScope(caller, role, resource); scope != nil {
			return true
		}
	}
	return verb.permitsNodes && caller.GetIsNode()
}

// Authorize returns the refusal for a caller for which IsAuthorized is false.
func (p *Policy) Authorize(caller *wire.Caller, verb *Verb, resource model.Pattern) *apierror.Error {
	if p.IsAuthorized(caller, verb, resource) {
		return nil
	}
	return verb.NewRefusal(caller, verb.reportedRole)
}

// NewRefusal returns the error that tells caller that it needs role to use v.
func (v *Verb) NewRefusal(caller *wire.Caller, role Role) *apierror.Error {
	return apierror.New(apierror.PermissionDenied, "%s needs the role %q to %s", model.Quote(caller.GetSubject()), role, v.description)
}
