package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

func (l loader) loadAccess(format Format) *access.Policy {
	policy := access.NewPolicy()
	for _, prefix := range []byte{prefixRole, prefixGroupRole} {
		l.scanPrefix([]byte{prefix}, func(key, value []byte) bool {
			holder, name := parseRoleKey(key)
			role, failure := access.ParseRole(name)
			if failure != nil {
				l.setDecodingError(key, failure)
				return false
			}
			var stored wire.StoredRoleBinding
			isDecoded := l.decodeValue(key, value, &stored)
			policy.AddRole(access.Principal{Name: holder, IsGroup: prefix == prefixGroupRole}, role, stored.Scopes)
			return isDecoded
		})
	}
	l.loadNames(prefixRevokedCertificate, policy.RevokeCertificate)
	l.loadNames(prefixSuspension, policy.SuspendSubject)
	l.loadNames(prefixRetiredAuthority, policy.RetireAuthority)
	l.loadReuses(policy)
	policy.SetRecoveryCertificate(l.loadRecoveryCertificate(format))
	return policy
}

// loadNames calls addName with each key under prefix, without that byte.
func (l loader) loadNames(prefix byte, addName func(string)) {
	l.scanPrefix([]byte{prefix}, func(key, _ []byte) bool {
		addName(string(key[1:]))
		return true
	})
}

// getMutableAccess copies the policy at most once for each transaction.
func (t *transaction) getMutableAccess() *access.Policy {
	if !t.ownsAccess {
		t.summary.Access, t.ownsAccess = t.summary.Access.Clone(), true
	}
	if s := t.summary; s.AccessChangedIndex != s.Index {
		s.PreviousAccessChangedIndex, s.AccessChangedIndex = s.AccessChangedIndex, s.Index
	}
	return t.summary.Access
}

func (t *transaction) addRole(holder access.Principal, role access.Role, scopes ...*pb.RoleScope) {
	t.getMutableAccess().AddRole(holder, role, scopes)
	t.putValue(newRoleKey(holder, role), &wire.StoredRoleBinding{Scopes: scopes})
}
