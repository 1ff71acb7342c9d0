package access

import (
	"slices"
	"strings"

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
	// Each of roles permits the verb on every resource, unless it is a checker's or an auditor's role with scopes.
	roles roleSet
	// Each of scopedRoles permits the verb on a resource that one of the caller's scopes covers.
	scopedRoles []Role
	// Each of namingRoles permits the verb on a stored group or an action set that has the name prefix of one of the caller's scopes.
	namingRoles []Role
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

func (v *Verb) addScopedRoles(roles ...Role) *Verb {
	v.scopedRoles = append(v.scopedRoles, roles...)
	return v
}

func (v *Verb) addNamingRoles(roles ...Role) *Verb {
	v.namingRoles = append(v.namingRoles, roles...)
	return v
}

func (v *Verb) addNodes() *Verb {
	v.permitsNodes = true
	return v
}

func isAuthorizedEverywhere(p *Policy, caller *wire.Caller, verb *Verb) bool {
	if p.rolesBySubject.getValue(caller.GetSubject())&verb.roles != 0 || p.IsRecoveryCaller(caller) {
		return true
	}
	for _, group := range caller.GetGroups() {
		if p.rolesByGroup.getValue(group)&verb.roles != 0 {
			return true
		}
	}
	return verb.permitsNodes && caller.GetIsNode()
}

// IsAuthorized reports whether the roles of caller, which must be authenticated, permit verb on all of resource.
func (p *Policy) IsAuthorized(caller *wire.Caller, verb *Verb, resource model.Pattern) bool {
	if isAuthorizedEverywhere(p, caller, verb) {
		return true
	}
	for _, role := range verb.scopedRoles {
		if resource == Cluster && role.HasOptionalScopes() {
			continue // Not even the scope "**" covers what is no resource.
		}
		if scope, _ := p.FindScope(caller, role, resource); scope != nil {
			return true
		}
	}
	return false
}

// Authorize returns the refusal for a caller for which IsAuthorized is false.
func (p *Policy) Authorize(caller *wire.Caller, verb *Verb, resource model.Pattern) *apierror.Error {
	if p.IsAuthorized(caller, verb, resource) {
		return nil
	}
	refusal := verb.NewRefusal(caller, verb.reportedRole)
	if p.getRoles(caller)&getScopedBit(verb.reportedRole) == 0 {
		return refusal
	}
	if resource == Cluster {
		refusal.Message += ", and has it only within scopes"
	} else {
		refusal.Message += ", and none of its scopes covers " + model.Quote(resource.Text)
	}
	return refusal
}

// AuthorizeAnywhere accepts a caller that may use verb on some resource. Its results must be limited by ResolvePermission.
func (p *Policy) AuthorizeAnywhere(caller *wire.Caller, verb *Verb) *apierror.Error {
	if permission := p.ResolvePermission(caller, verb); permission.IsEmpty() {
		return verb.NewRefusal(caller, verb.reportedRole)
	}
	return nil
}

// IsAuthorizedForName is IsAuthorized for the stored group or the action set with name.
func (p *Policy) IsAuthorizedForName(caller *wire.Caller, verb *Verb, name string) bool {
	permission := p.ResolvePermission(caller, verb)
	return permission.CoversName(name)
}

// AuthorizeForName returns the refusal for a caller for which IsAuthorizedForName is false.
func (p *Policy) AuthorizeForName(caller *wire.Caller, verb *Verb, name string) *apierror.Error {
	switch permission := p.ResolvePermission(caller, verb); {
	case permission.CoversName(name):
		return nil
	case len(permission.NamePrefixes) == 0:
		return verb.NewRefusal(caller, verb.reportedRole)
	case slices.ContainsFunc(permission.foreignPrefixes, func(foreign string) bool { return strings.HasPrefix(name, foreign) }):
		return apierror.New(apierror.PermissionDenied, "the name %s has the prefix of another tenant, whose scopes %s lacks",
			model.Quote(name), model.Quote(caller.GetSubject()))
	default:
		return apierror.New(apierror.PermissionDenied, "%s may %s only if its name starts with %s, and the name is %s",
			model.Quote(caller.GetSubject()), verb.description, model.Quote(strings.Join(permission.NamePrefixes, " or ")), model.Quote(name))
	}
}

// NewRefusal returns the error that tells caller that it needs role to use v.
func (v *Verb) NewRefusal(caller *wire.Caller, role Role) *apierror.Error {
	return apierror.New(apierror.PermissionDenied, "%s needs the role %q to %s", model.Quote(caller.GetSubject()), role, v.description)
}
