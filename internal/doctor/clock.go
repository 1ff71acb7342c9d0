package doctor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
)

const (
	// maxClockDifference is how far the cluster's time may be from Input.Now. It includes the time to collect the statuses.
	maxClockDifference = 10 * time.Second
	// stepQuorum witnesses that step together leave no quorum to confirm either time.
	stepQuorum = model.MinAgreeingVoterCount
	// minReportedStep exceeds the difference between the intervals of a status and those of its decision.
	minReportedStep = 500 * time.Millisecond
)

const nextStepForTimeSource = "Run `chronyc tracking` on the node, and correct its time source. The replica resumes by itself."

// examineWitnesses covers the nodes that refuse because of their own clock evidence.
func (s *diagnosisState) examineWitnesses() {
	stepCount := 0
	for _, status := range s.statuses {
		if evidence.GetCause(status.GetError().GetMetadata()) == evidence.CauseStep || coversEarlierTime(status) {
			stepCount++
		}
	}
	for _, status := range s.statuses {
		failure := status.GetError()
		if !strings.HasPrefix(failure.GetReason(), "CLOCK_") || s.hasFinding(status.GetNode()) {
			continue
		}
		if code, cause, nextStep := s.explainClockFailure(status, stepCount >= stepQuorum); code != "" {
			s.AddFinding(s.faultSeverity, code, status.GetNode(), cause, nextStep)
		}
	}
}

// explainClockFailure returns no code if the cause is the evidence of other nodes.
func (s *diagnosisState) explainClockFailure(status *pb.GetStatusResponse, hasQuorumStepped bool) (code, cause, nextStep string) {
	reason, message := status.GetError().GetReason(), status.GetError().GetMessage()
	detail, runbook := fmt.Sprintf(" (%s: %s).", reason, message), formatRunbookReference("Clock loss")
	clockCause := evidence.GetCause(status.GetError().GetMetadata())
	hasOwnEvidence := findPeer(status, status.GetNode()).GetInterval() != nil
	switch floor := s.getHighestFloor(); {
	case clockCause == evidence.CauseBelowFloor && floor.After(s.Now):
		return "floor_in_future",
			fmt.Sprintf(
				"The committed time floor, %s, is %s ahead of this machine's clock: three or more witnesses signed a time that was too late.",
				floor.Format(time.RFC3339),
				floor.Sub(s.Now).Round(time.Second),
			),
			"Wait until then and run `grantd recover accept-time`, or lower the floor with a restore." +
				formatRunbookReference("Floor in the future")
	case hasQuorumStepped && (clockCause == evidence.CauseStep || coversEarlierTime(status)):
		commands := "`grantd recover accept-time`."
		if status.GetStepRecoverySubject() != "" {
			commands = "`grantd recover confirm-disks`, and then " + commands
		}
		effect, resumption := "the cluster refuses until they step back or an admin accepts their time.", "the cluster resumes by itself. "
		if s.ReadyCount > 0 {
			effect, resumption = "their nodes refuse, while the other nodes serve with the time from before the step.", "their nodes resume. "
		}
		return "witnesses_stepped", "These witnesses stepped together, so " + effect,
			"Compare their time with an independent source. If it is wrong, correct it, and " + resumption +
				"If it is right, and no machine was resumed from a snapshot, run " + commands + runbook
	case reason == apierror.ClockDisagreement && clockCause != evidence.CauseStep && (hasQuorumStepped || hasMajorityEvidence(status)):
		return "", "", ""
	case reason == apierror.ClockRolledBack, reason == apierror.ClockDisagreement:
		return "clock_wrong", "The witness's time contradicts the cluster's" + detail, nextStepForTimeSource + runbook
	case reason == apierror.ClockUncertain:
		return "clock_uncertain", "The witness's error bound is too wide, or the host's clock runs at a wrong rate" +
			detail, nextStepForTimeSource + runbook
	case reason == apierror.ClockEvidenceInvalid, reason == apierror.ClockWrongBoot:
		return "witness_invalid", "The witness's answers are not authentic or not fresh" + detail,
			"Check that both processes use the same config.json, and that the cluster lists the witness's key. Then run `systemctl " +
				"restart grantd-witness`." + runbook
	case clockCause == evidence.CauseQuorumMissing, hasOwnEvidence:
		return "", "", ""
	default:
		return "witness_silent", "The witness is stopped or frozen, or its time source is unsynchronized or reports no error bound" + detail,
			"Run `systemctl status grantd-witness` and `chronyc tracking` on the node. Leave the replica running: it holds the disk mark." + runbook
	}
}

// coversEarlierTime reports whether a node's decision interval is too wide although its witness is precise and agrees with most,
// but not all, others. Those witnesses have stepped, and the interval covers their earlier time too.
func coversEarlierTime(status *pb.GetStatusResponse) bool {
	return status.GetError().GetReason() == apierror.ClockUncertain &&
		!isTooUncertain(status, findPeer(status, status.GetNode())) && hasMajorityEvidence(status)
}

// hasMajorityEvidence reports whether the clock evidence that a node has is divided, and most of it overlaps its own.
// While voters are missing, one wrong witness leaves no quorum interval, and so makes every node report a disagreement.
func hasMajorityEvidence(status *pb.GetStatusResponse) bool {
	own := findPeer(status, status.GetNode()).GetInterval()
	var overlappingCount, disjointCount int
	for _, peer := range status.GetNodes() {
		switch {
		case own == nil || peer.GetInterval() == nil || !peer.GetNode().GetVoter():
		case AreDisjoint(peer.GetInterval(), own):
			disjointCount++
		default:
			overlappingCount++
		}
	}
	return disjointCount > 0 && overlappingCount > disjointCount
}

func (s *diagnosisState) getHighestFloor() (floor time.Time) {
	for _, status := range s.statuses {
		if own := status.GetTimeFloor().AsTime(); own.After(floor) {
			floor = own
		}
	}
	return floor
}

// examineClusterTime finds the clock faults under which a node still serves.
func (s *diagnosisState) examineClusterTime() {
	for _, status := range s.statuses {
		if interval := status.GetInterval(); interval != nil && interval.GetEarliest().AsTime().Sub(s.Now).Abs() > maxClockDifference {
			s.AddFinding(
				Critical,
				"cluster_time_wrong",
				status.GetNode(),
				fmt.Sprintf("The cluster's time is more than %s from this machine's clock. One of them is wrong.", maxClockDifference),
				"Compare both with an independent source. If the cluster is wrong, three or more witnesses are: "+
					"correct their time source."+formatRunbookReference(
					"Floor in the future",
				),
			)
		}
		if getCoveredStep(status) > minReportedStep {
			s.AddFinding(
				Warning,
				"step_unconfirmed",
				status.GetNode(),
				"The witnesses have stepped, and the cluster covers both times. Checks near a grant's start or end are uncertain.",
				"Compare their time with an independent source. If it is wrong, correct it. If it is right, run `grantd recover accept-time`."+
					formatRunbookReference("Clock loss"),
			)
		}
		if status.GetFreezeDetected() {
			s.AddFinding(
				Critical,
				"freeze_detected",
				status.GetNode(),
				`The machine was frozen although its host_clock is "continuous". Checks just after that may have missed a revoke.`,
				`Set host_clock to "may-freeze" in its config.json, and restart the replica. Among five voters, wait until four voters are ready: `+
					"with three, that change can stop the cluster until a fourth returns or you run `grantd recover confirm-disks`.",
			)
		}
		if status.GetIndependentCallersIgnored() {
			s.AddFinding(Warning, "independent_callers_ignored", status.GetNode(),
				"independent_callers has no effect, so every check takes a quorum round. A memory image of the machine could use its lease.",
				"Attach a VMClock device, set saved_mark_beyond_restore if the machine never resumes from an image, or remove the setting.")
		}
		if status.GetHostClockStopped() {
			s.AddFinding(
				Warning,
				"host_clock_stopped",
				status.GetNode(),
				"The host's monotonic clock stands still, so leases rely on the witness's counter alone.",
				"Check the kernel's clock source and the hypervisor, then reboot the node.",
			)
		}
	}
}

// getCoveredStep returns how far the decision interval in status extends beyond the intervals of all witnesses
// that agree with the node's own. One that has not stepped lies at the other end of the decision interval.
func getCoveredStep(status *pb.GetStatusResponse) time.Duration {
	var before, after []time.Duration
	own := findPeer(status, status.GetNode()).GetInterval()
	for _, node := range status.GetNodes() {
		if witnessed := node.GetInterval(); witnessed != nil && status.GetInterval() != nil && (own == nil || !AreDisjoint(witnessed, own)) {
			before = append(before, witnessed.GetEarliest().AsTime().Sub(status.GetInterval().GetEarliest().AsTime()))
			after = append(after, status.GetInterval().GetLatest().AsTime().Sub(witnessed.GetLatest().AsTime()))
		}
	}
	if len(before) == 0 {
		return 0
	}
	return max(slices.Min(before), slices.Min(after))
}
