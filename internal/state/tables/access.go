package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

func (l loader) loadAccess(format migration.Format) *access.Policy {
	policy := access.NewPolicy()
	policy.TenantNames.SeparatesNestedPrefixes = format.HasRule(migration.NamePrefixesDoNotOverlap)
	for _, prefix := range []byte{keyspace.PrefixRole, keyspace.PrefixGroupRole} {
		l.scanPrefix([]byte{prefix}, func(key, value []byte) bool {
			principal, name := parseRoleKey(key)
			role, failure := access.ParseRole(name)
			if failure != nil {
				l.setDecodingError(key, failure)
				return false
			}
			var stored wire.StoredRoleBinding
			isDecoded := l.decodeValue(key, value, &stored)
			policy.AddRole(access.Principal{Name: principal, IsGroup: prefix == keyspace.PrefixGroupRole}, role, stored.Scopes)
			return isDecoded
		})
	}
	l.loadNames(keyspace.PrefixRevokedCertificate, policy.RevokeCertificate)
	l.scanPrefix([]byte{keyspace.PrefixSuspension}, func(key, value []byte) bool {
		var stored wire.StoredSuspension
		isDecoded := l.decodeValue(key, value, &stored)
		policy.SuspendSubject(string(key[1:]))
		policy.SetSuspensionIgnoresCase(string(key[1:]), stored.IgnoresCase)
		policy.SetUserIDsRefused(string(key[1:]), stored.UserIdDigests, true)
		return isDecoded
	})
	l.loadNames(keyspace.PrefixRetiredAuthority, policy.RetireAuthority)
	l.loadFormerScopes(policy)
	l.loadReuses(policy)
	l.loadAuthorityScopes(policy)
	l.loadRevokedTokens(policy)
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

// PolicyWriter changes Summary.Access and its stored form.
type PolicyWriter struct{ transaction *Transaction }

// getMutableAccess copies the policy at most once for each transaction.
func (w PolicyWriter) getMutableAccess() *access.Policy {
	t := w.transaction
	if !t.ownsAccess {
		t.Summary.Access, t.ownsAccess = t.Summary.Access.Clone(), true
	}
	if s := t.Summary; s.AccessChangedIndex != s.Index {
		s.PreviousAccessChangedIndex, s.AccessChangedIndex = s.AccessChangedIndex, s.Index
	}
	return t.Summary.Access
}

// AddRole creates the binding of principal to role, or replaces its scopes.
func (w PolicyWriter) AddRole(principal access.Principal, role access.Role, scopes ...*pb.RoleScope) {
	w.putFormerScopes(principal, role, scopes)
	w.getMutableAccess().AddRole(principal, role, scopes)
	w.transaction.putValue(newRoleKey(principal, role), &wire.StoredRoleBinding{Scopes: scopes})
}

// RemoveRole reports whether principal had the role.
func (w PolicyWriter) RemoveRole(principal access.Principal, role access.Role) bool {
	w.putFormerScopes(principal, role, nil)
	w.transaction.deleteKey(newRoleKey(principal, role))
	return w.getMutableAccess().RemoveRole(principal, role)
}

// RetireAuthority refuses all certificates of the authority whose key has this fingerprint.
func (w PolicyWriter) RetireAuthority(fingerprint []byte) {
	w.getMutableAccess().RetireAuthority(string(fingerprint))
	w.transaction.putKey(append([]byte{keyspace.PrefixRetiredAuthority}, fingerprint...))
}

// RevokeCertificate takes the form of wire.Caller.CertificateSerial.
func (w PolicyWriter) RevokeCertificate(serialNumber string) {
	w.getMutableAccess().RevokeCertificate(serialNumber)
	w.transaction.putKey(newRevokedCertificateKey(serialNumber))
}

// PutSuspension suspends subject. An admin's suspension replaces a provisioner's, and never the reverse. From Format4, only
// provisioner can end its own, unless that is empty. The suspensions of two provisioners together count as an admin's.
func (w PolicyWriter) PutSuspension(subject string, isByProvisioner bool, provisioner string) {
	t := w.transaction
	wasSuspended := t.Summary.Access.IsSuspended(subject)
	w.changeSuspension(subject, func(policy *access.Policy) { policy.SuspendSubject(subject) })
	if t.HasRule(migration.SuspensionsNameProvisioner) {
		// A suspension that is repeated after a data loss can be all that remains of a user.
		suspension := &wire.StoredSuspension{ByProvisioner: true, BeganInFormat4: !t.Summary.Access.IsQuarantined()}
		if wasSuspended {
			suspension = t.GetSuspension(subject)
			suspension.BeganInFormat4 = suspension.BeganInFormat4 && !t.Summary.Access.IsQuarantined()
		}
		suspension.ByProvisioner, suspension.Provisioner = isByProvisioner && canEndSuspension(provisioner, suspension), provisioner
		suspension.AwaitsActivation = false
		t.putValue(newSuspensionKey(subject), suspension)
		t.Directory.RecordSuspendedUser(t.findExternalID(subject), subject)
	} else if !isByProvisioner || !wasSuspended {
		t.putValue(newSuspensionKey(subject), &wire.StoredSuspension{ByProvisioner: isByProvisioner})
	}
}

// SetAwaitsActivation sets that field of the suspension of subject, which must exist.
func (w PolicyWriter) SetAwaitsActivation(subject string, awaitsActivation bool) {
	if suspension := w.transaction.GetSuspension(subject); suspension.AwaitsActivation != awaitsActivation {
		suspension.AwaitsActivation = awaitsActivation
		w.transaction.putValue(newSuspensionKey(subject), suspension)
	}
}

// DeleteSuspension reinstates subject.
func (w PolicyWriter) DeleteSuspension(subject string) {
	t := w.transaction
	t.GetPersonWriter().SetRefusedUserIDs(subject, nil)
	w.changeSuspension(subject, func(policy *access.Policy) { policy.ReinstateSubject(subject) })
	t.deleteValue(newSuspensionKey(subject))
	t.Directory.deleteSuspendedUser(subject)
	t.Requests.countReinstatement(subject)
}

// GetSuspension returns an empty value for a subject that is not suspended.
func (v *View) GetSuspension(subject string) *wire.StoredSuspension {
	suspension := &wire.StoredSuspension{}
	v.getValue(newSuspensionKey(subject), suspension)
	return suspension
}

func canEndSuspension(provisioner string, suspension *wire.StoredSuspension) bool {
	return suspension.ByProvisioner && (suspension.Provisioner == "" || suspension.Provisioner == provisioner)
}

// IsSuspendedByProvisioner reports whether subject has a suspension that provisioner can end.
func (v *View) IsSuspendedByProvisioner(subject, provisioner string) bool {
	return canEndSuspension(provisioner, v.GetSuspension(subject))
}

// IsSuspendedByAdmin reports whether subject has a suspension that provisioner cannot end.
func (v *View) IsSuspendedByAdmin(subject, provisioner string) bool {
	return v.Summary.Access.IsSuspended(subject) && !v.IsSuspendedByProvisioner(subject, provisioner)
}
