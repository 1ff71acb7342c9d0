package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// minTermStep is the least by which a loss raises the term: days of uninterrupted elections.
const minTermStep = 1_000_000

// getTermAfterLoss returns a term above those of the history that a loss abandons, a copy of which
// must win no later cold start. No surviving disk bounds those terms, and they can follow an earlier
// loss. So the term is also at least the issue time of the new recovery certificate, in microseconds.
func getTermAfterLoss(maxTerm uint64, recoveryCaller *wire.Caller) uint64 {
	issueTime := time.Duration(max(0, recoveryCaller.NotBeforeUnixNanos))
	return max(maxTerm+minTermStep, uint64(issueTime.Microseconds()))
}

// findLoss reports whether offers may lack acknowledged writes, and if so who accepted that.
// A consent alone is no loss, because a current disk may have been attached since.
func findLoss(offers []*wire.Offer) (recoveryCaller *wire.Caller, hasLoss bool) {
	isDeclared := false
	for _, offer := range offers {
		recoveryCaller, isDeclared = cmp.Or(recoveryCaller, offer.RecoveryCaller), isDeclared || offer.LossDeclared
	}
	lost := listPositions(offers, func(offer *wire.Offer) bool { return isLost(offer.Condition, hasHistory(offers)) })
	if countSpareDisks(offers, lost) >= 0 && !isDeclared {
		return nil, false
	}
	return recoveryCaller, true
}

func hasKnownLoss(statuses []*wire.RecoveryStatus) bool {
	return countSpareDisks(statuses, listLostDisks(statuses)) < 0
}

func isBlockedByLoss(statuses []*wire.RecoveryStatus) bool {
	hasConsent := func(status *wire.RecoveryStatus) bool { return status.RecoveryCaller != nil }
	return hasKnownLoss(statuses) && !slices.ContainsFunc(statuses, hasConsent)
}

// SubjectPrefix starts every recovery subject.
const SubjectPrefix = "recovery:"

// GetRecoverySubject returns a subject that no certificate had before this replica
// last had a leader. The surviving state can lack any revocation, so it cannot tell
// who may accept a loss. A certificate for this subject proves present access to the CA.
func (m *Machine) GetRecoverySubject() string {
	return SubjectPrefix + fmt.Sprintf("%016x-%d", m.incarnation, m.sequence-uint64(m.leaderlessTicks))
}

// CanAcceptLoss reports whether lost, conflicting or unverified disks block a cold start, and no
// certificate other than that of caller has been used to accept the loss.
func (m *Machine) CanAcceptLoss(local Local, caller *wire.Caller) bool {
	isOther := func(other *wire.Caller) bool {
		return other != nil && other.CertificateSerial != caller.CertificateSerial
	}
	statuses := m.getAllStatuses(membership.ListVoterNames(local.Nodes))
	if statuses == nil || !needsColdStart(statuses) {
		return false
	}
	hasConfirmation := isConfirmed(statuses) || m.confirmedIncarnations == combineIncarnations(statuses)
	mayHaveLoss := hasKnownLoss(statuses) || findConflict(statuses) >= 0 ||
		hasUnverifiedDisks(statuses) && !hasConfirmation && !isFirstBoot(statuses)
	return mayHaveLoss && !isOther(m.recoveryCaller) &&
		!slices.ContainsFunc(statuses, func(status *wire.RecoveryStatus) bool { return isOther(status.RecoveryCaller) })
}

// AcceptLoss lets the cold start proceed, with caller as its recovery certificate.
// CanAcceptLoss must be true. The consent ends when the replica has a leader.
func (m *Machine) AcceptLoss(local Local, caller *wire.Caller) {
	statuses := m.getAllStatuses(membership.ListVoterNames(local.Nodes))
	m.recoveryCaller, m.lossTerm = caller, getWitnessTerm(statuses)
	m.lossDeclared = m.lossDeclared || !hasKnownLoss(statuses)
}

// getWitnessTerm returns the median of the witnesses' oldest recent floors in microseconds, or 0. It advances even if
// the dates of the CA do not. It enters the cold start as the term of an offer, so every release derives the same result.
func getWitnessTerm(statuses []*wire.RecoveryStatus) uint64 {
	minFloors := listMinRecentFloors(statuses)
	if len(minFloors) == 0 {
		return 0
	}
	return uint64(time.Duration(max(0, minFloors[len(minFloors)/2])).Microseconds())
}
