package recovery

import (
	"fmt"
	"slices"

	"polaris.example/grantd/internal/membership"
	"polaris.example/grantd/internal/wire"
)

func isBlockedByLoss(statuses []*wire.RecoveryStatus) bool {
	hasConsent := func(status *wire.RecoveryStatus) bool { return status.RecoveryCaller != nil }
	return len(listLostDisks(statuses)) > maxLostDiskCount && !slices.ContainsFunc(statuses, hasConsent)
}

// GetRecoverySubject returns a subject that no certificate had before this replica
// last had a leader. The surviving state can lack any revocation, so it cannot tell
// who may accept a loss. A certificate for this subject proves present access to the CA.
func (m *Machine) GetRecoverySubject() string {
	return fmt.Sprintf("recovery:%016x-%d", m.incarnation, m.sequence-uint64(m.leaderlessTicks))
}

// CanAcceptLoss reports whether too many lost disks block a cold start, and no
// certificate other than that of caller has been used to accept the loss.
func (m *Machine) CanAcceptLoss(local Local, caller *wire.Caller) bool {
	isOther := func(other *wire.Caller) bool {
		return other != nil && other.CertificateSerial != caller.CertificateSerial
	}
	statuses := m.getAllStatuses(membership.ListVoterNames(local.Nodes))
	return statuses != nil && needsColdStart(statuses) && len(listLostDisks(statuses)) > maxLostDiskCount &&
		!isOther(m.recoveryCaller) &&
		!slices.ContainsFunc(statuses, func(status *wire.RecoveryStatus) bool { return isOther(status.RecoveryCaller) })
}

// AcceptLoss lets the cold start proceed, with caller as its recovery certificate.
// CanAcceptLoss must be true. The consent ends when the replica has a leader.
func (m *Machine) AcceptLoss(caller *wire.Caller) { m.recoveryCaller = caller }
