package state

import (
	"fmt"
	"maps"
	"slices"

	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/clock"
	"polaris.example/grantd/internal/grant"
	"polaris.example/grantd/internal/kv"
	"polaris.example/grantd/internal/wire"
)

// Role is a cluster-wide permission of a caller.
type Role uint8

const (
	// RoleAdmin issues root grants, revokes anything and operates the cluster. It implies the other roles.
	RoleAdmin Role = iota
	// RoleAuditor reads everything.
	RoleAuditor
	// RoleChecker checks any subject.
	RoleChecker
)

// roleNames is indexed by Role.
var roleNames = []string{"admin", "auditor", "checker"}

// String returns the role's name in the API.
func (r Role) String() string { return roleNames[r] }

func parseRole(name string) (Role, bool) {
	position := slices.Index(roleNames, name)
	return Role(position), position >= 0
}

// roleSet has one bit for each Role.
type roleSet uint8

func (s roleSet) contains(role Role) bool { return s&(1<<role) != 0 }

// Access says who may call. It is immutable once it is part of a published Summary.
type Access struct {
	// rolesBySubject has no empty sets.
	rolesBySubject map[string]roleSet
	revokedSerials map[string]struct{}
}

// Authenticate accepts a caller whose credential is valid throughout interval.
func (a *Access) Authenticate(caller *wire.Caller, interval clock.Interval) *apierror.Error {
	if failure := a.AuthenticateByFloor(caller, interval.Latest); failure != nil {
		return failure
	}
	if notBefore := clock.Time(caller.GetNotBeforeUnixNanos()); interval.Earliest < notBefore {
		return apierror.New(apierror.Unauthenticated, "the credential of %s is not valid before %s, and the cluster's time is %s",
			grant.Quote(caller.GetSubject()), formatTime(notBefore), formatTime(interval.Earliest))
	}
	return nil
}

// AuthenticateByFloor accepts a caller unless its credential is revoked or ended at or before floor.
func (a *Access) AuthenticateByFloor(caller *wire.Caller, floor clock.Time) *apierror.Error {
	if caller.GetSubject() == "" {
		return apierror.New(apierror.Unauthenticated, "the credential names no subject")
	}
	if _, isRevoked := a.revokedSerials[caller.GetCertificateSerial()]; isRevoked {
		return apierror.New(apierror.Unauthenticated, "the certificate of %s with serial number %s is revoked",
			grant.Quote(caller.GetSubject()), caller.GetCertificateSerial())
	}
	if notAfter := clock.Time(caller.GetNotAfterUnixNanos()); notAfter <= floor {
		return apierror.New(apierror.Unauthenticated, "the credential of %s expired at %s", grant.Quote(caller.GetSubject()), formatTime(notAfter))
	}
	return nil
}

// HasRole reports whether caller has role, or RoleAdmin.
func (a *Access) HasRole(caller *wire.Caller, role Role) bool {
	roles := a.rolesBySubject[caller.GetSubject()]
	return roles.contains(role) || roles.contains(RoleAdmin)
}

// CanCheckAnySubject reports whether caller may check subjects other than itself.
func (a *Access) CanCheckAnySubject(caller *wire.Caller) bool { return a.HasRole(caller, RoleChecker) }

func (a *Access) requireRole(caller *wire.Caller, role Role, action string) *apierror.Error {
	if a.HasRole(caller, role) {
		return nil
	}
	return apierror.New(apierror.PermissionDenied, "%s needs the role %q to %s", grant.Quote(caller.GetSubject()), role, action)
}

func (a *Access) isLastAdmin(subject string) bool {
	if !a.rolesBySubject[subject].contains(RoleAdmin) {
		return false
	}
	for other, roles := range a.rolesBySubject {
		if other != subject && roles.contains(RoleAdmin) {
			return false
		}
	}
	return true
}

func (v *view) loadAccess() *Access {
	access := &Access{rolesBySubject: map[string]roleSet{}, revokedSerials: map[string]struct{}{}}
	v.scanPrefix([]byte{prefixRole}, func(key, _ []byte) bool {
		subject, name := parseRoleKey(key)
		role, isKnown := parseRole(name)
		if !isKnown {
			v.setError(fmt.Errorf("%w: key %q names an unknown role", kv.ErrCorrupt, key))
			return false
		}
		access.rolesBySubject[subject] |= 1 << role
		return true
	})
	v.scanPrefix([]byte{prefixRevokedCertificate}, func(key, _ []byte) bool {
		access.revokedSerials[string(key[1:])] = struct{}{}
		return true
	})
	return access
}

// getMutableAccess copies Access at most once for each transaction.
func (t *transaction) getMutableAccess() *Access {
	if !t.ownsAccess {
		shared := t.summary.Access
		t.summary.Access = &Access{rolesBySubject: maps.Clone(shared.rolesBySubject), revokedSerials: maps.Clone(shared.revokedSerials)}
		t.ownsAccess = true
	}
	t.summary.accessChangedIndex = t.summary.Index
	return t.summary.Access
}

func (t *transaction) addRole(subject string, role Role) {
	t.getMutableAccess().rolesBySubject[subject] |= 1 << role
	t.putKey(newRoleKey(subject, role))
}

func (t *transaction) removeRole(subject string, role Role) {
	rolesBySubject := t.getMutableAccess().rolesBySubject
	rolesBySubject[subject] &^= 1 << role
	if rolesBySubject[subject] == 0 {
		delete(rolesBySubject, subject)
	}
	t.deleteKey(newRoleKey(subject, role))
}
