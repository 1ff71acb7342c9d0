package clock

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
)

// Refusals are preallocated because the check path returns them.
var (
	errLocalMissing = apierror.New(apierror.ClockEvidenceMissing,
		"the local witness has not provided an observation")
	errBaselineMissing = evidence.NewRefusal(apierror.ClockEvidenceMissing, evidence.CauseQuorumMissing,
		"the replica has just started, and waits for the other voters' baselines")
	errBaselineLost = evidence.NewRefusal(apierror.ClockEvidenceMissing, evidence.CauseStep,
		"the replica lost its baseline during a step of the witnesses, and waits for that of another voter or for an accepted time")
	errQuorumMissing = evidence.NewRefusal(apierror.ClockEvidenceMissing, evidence.CauseQuorumMissing,
		"fewer than %d voters have live clock evidence", quorumSize)
	errCounterStopped = apierror.New(apierror.ClockEvidenceStale,
		"the local witness is frozen: its counter did not increase between observations")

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
	errSteppedBack = evidence.NewRefusal(apierror.ClockRolledBack, evidence.CauseStep,
		"the local witness stepped back by more than %v from the time that the replicas have measured", maxBackwardStep)

	errSteppedForward = evidence.NewRefusal(apierror.ClockDisagreement, evidence.CauseStep,
		"the local witness stepped more than %v ahead of the time that the replicas have measured", maxForwardStep)
	errDisagreement = apierror.New(apierror.ClockDisagreement,
		"the local witness's interval is disjoint from the quorum interval")

	errUncertain = apierror.New(apierror.ClockUncertain,
		"the decision interval is wider than max_clock_uncertainty")
)
