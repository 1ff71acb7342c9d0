package clock

import "polaris.example/grantd/internal/apierror"

// Refusals are preallocated because the check path returns them.
var (
	errLocalMissing = apierror.New(apierror.ClockEvidenceMissing,
		"the local witness has not provided an observation")
	errQuorumMissing = apierror.New(apierror.ClockEvidenceMissing,
		"fewer than %d voters have live clock evidence", quorumSize)
	errRecordMissing = apierror.New(apierror.ClockEvidenceMissing,
		"the log entry carries no clock evidence")

	errStale = apierror.New(apierror.ClockEvidenceStale,
		"the clock evidence is at least %v old", EvidenceLifetime)
	errCounterStopped = apierror.New(apierror.ClockEvidenceStale,
		"the local witness is frozen: its counter did not increase between observations")

	errMalformed = apierror.New(apierror.ClockEvidenceInvalid,
		"the clock evidence has a negative age or a lower bound above its upper bound")
	errWrongOrigin = apierror.New(apierror.ClockEvidenceInvalid,
		"the observation names another cluster_id or node")
	errBadSignature = apierror.New(apierror.ClockEvidenceInvalid,
		"the observation's signature matches none of the node's witness_keys")
	errWrongNonce = apierror.New(apierror.ClockEvidenceInvalid,
		"the observation answers another nonce than the one sent")

	errWrongBoot = apierror.New(apierror.ClockWrongBoot,
		"the observation's boot_id differs from that of the attached witness")

	errSequenceRolledBack = apierror.New(apierror.ClockRolledBack,
		"the observation's sequence did not increase")
	errBelowFloor = apierror.New(apierror.ClockRolledBack,
		"the clock evidence ends before the committed time floor")
	errSteppedBack = apierror.New(apierror.ClockRolledBack,
		"the local witness stepped back from the last decision interval, and no %d other voters confirm it", maxFalsetickerCount)

	errSteppedForward = apierror.New(apierror.ClockDisagreement,
		"the local witness stepped ahead of the last decision interval, and no %d other voters confirm it", maxFalsetickerCount)
	errDisagreement = apierror.New(apierror.ClockDisagreement,
		"the local witness's interval is disjoint from the quorum interval")

	errUncertain = apierror.New(apierror.ClockUncertain,
		"the decision interval is wider than max_clock_uncertainty")
)

// IsStepMessage reports whether message is that of a refusal because the local
// witness stepped. It ends when the witness steps back or the replica restarts.
func IsStepMessage(message string) bool {
	return message == errSteppedBack.Message || message == errSteppedForward.Message
}

// IsBelowFloorMessage reports whether message is that of a refusal because the evidence ends before the floor.
func IsBelowFloorMessage(message string) bool { return message == errBelowFloor.Message }

// IsQuorumMissingMessage reports whether message is that of a refusal for the lack of other voters' evidence.
func IsQuorumMissingMessage(message string) bool { return message == errQuorumMissing.Message }
