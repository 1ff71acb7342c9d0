package protocol

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/recovery"
)

// addClockFailure completes the report of a replica that lacks only a decision interval.
func (n *Node) addClockFailure(report recovery.Report) recovery.Report {
	view := n.GetView()
	switch failure := view.ClockFailure; {
	case failure == nil || view.Refusal != nil || report.WaitingFor != "":
	case evidence.GetCause(failure.Metadata) == evidence.CauseStep:
		commands := "`grantd recover accept-time`."
		if n.getStepRecoverySubject() != "" {
			commands = "`grantd recover confirm-disks`, and then " + commands
		}
		report.WaitingFor = "the witness's step to be undone or accepted"
		report.OperatorAction = "Correct the time source if it is wrong. " +
			"If it is right, and no machine was resumed from a snapshot, run " + commands
	case failure.Reason == apierror.ClockUncertain:
		report.WaitingFor = "a smaller error bound of the clocks"
		report.OperatorAction = "Restore the time servers, or raise max_clock_uncertainty. `grantd doctor` names the faulty clocks."
	default:
		report.WaitingFor = "valid clock evidence from this node's witness and from three voters"
		report.OperatorAction = "`grantd doctor` names the faulty clocks."
	}
	return report
}
