package tables

import (
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// ClusterWriter changes the cluster's members, nodes, format and recovery state.
type ClusterWriter struct{ transaction *Transaction }

// SetMembers replaces the members of the Raft group as of the current entry.
func (w ClusterWriter) SetMembers(members []*wire.Member) {
	t := w.transaction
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
func (w ClusterWriter) bindRecoverySubject() {
	t := w.transaction
	policy := t.Summary.Access
	if policy.IsQuarantined() && policy.GetRecoverySubject() == "" && t.HasRule(migration.RecoveryMatchesSubject) {
		t.Policy.getMutableAccess().SetRecoveryCertificate(loader{t.View}.loadRecoveryCertificate(t.Summary.GetClusterFormat()))
	}
}

// PutRecoveryCaller makes the certificate of caller the only credential.
func (w ClusterWriter) PutRecoveryCaller(caller *wire.Caller) {
	w.transaction.Policy.getMutableAccess().SetRecoveryCertificate(caller.GetCertificateSerial(), "")
	w.transaction.putValue(recoveryKey, caller)
	w.bindRecoverySubject()
}

// EndQuarantine undoes PutRecoveryCaller.
func (w ClusterWriter) EndQuarantine() {
	t := w.transaction
	if t.Summary.Access.IsQuarantined() {
		t.Policy.getMutableAccess().SetRecoveryCertificate("", "")
		t.deleteKey(recoveryKey)
	}
}
