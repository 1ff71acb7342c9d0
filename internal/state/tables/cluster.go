package tables

import (
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// SetMembers replaces the members of the Raft group as of the current entry.
func (t *Transaction) SetMembers(members []*wire.Member) {
	t.Summary.Membership = &wire.Membership{Index: t.Summary.Index, Members: members}
	t.putValue(membershipKey, t.Summary.Membership)
}

// recoveryKey holds the wire.Caller of the recovery certificate while the cluster is quarantined.
var recoveryKey = []byte{keyspace.PrefixMetadata, 'r'}

func (l loader) loadRecoveryCertificate(format migration.Format) (serial, subject string) {
	var caller wire.Caller
	l.getValue(recoveryKey, &caller)
	if !format.HasRule(migration.RecoveryMatchesSubject) {
		return caller.CertificateSerial, ""
	}
	return caller.CertificateSerial, caller.Subject
}

// bindRecoverySubject stops another authority from issuing the recovery certificate's
// serial number to a subject of its own. Format 1 compares only the serial number.
func (t *Transaction) bindRecoverySubject() {
	policy := t.Summary.Access
	if policy.IsQuarantined() && policy.GetRecoverySubject() == "" && t.HasRule(migration.RecoveryMatchesSubject) {
		t.getMutableAccess().SetRecoveryCertificate(loader{t.View}.loadRecoveryCertificate(t.Summary.GetClusterFormat()))
	}
}

// PutRecoveryCaller makes the certificate of caller the only credential.
func (t *Transaction) PutRecoveryCaller(caller *wire.Caller) {
	t.getMutableAccess().SetRecoveryCertificate(caller.GetCertificateSerial(), "")
	t.putValue(recoveryKey, caller)
	t.bindRecoverySubject()
}

// EndQuarantine undoes PutRecoveryCaller.
func (t *Transaction) EndQuarantine() {
	if t.Summary.Access.IsQuarantined() {
		t.getMutableAccess().SetRecoveryCertificate("", "")
		t.deleteKey(recoveryKey)
	}
}
