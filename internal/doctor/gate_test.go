package doctor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
)

// newFormat3Input is newHealthyInput for a release that reports its format.
func newFormat3Input() Input {
	input := newHealthyInput()
	for position, observation := range input.Observations {
		status := observation.Status
		status.ClusterFormat, status.Nodes[position].SupportedFormat = 3, 3
	}
	return input
}

func stopNode(input Input, position int) {
	input.Observations[position] = Observation{Node: input.Observations[position].Node, Err: apierror.New(apierror.Unreachable, "message")}
	for _, observation := range input.Observations {
		if observation.Status != nil {
			observation.Status.Nodes[position].Reachable = false
		}
	}
}

func formatFindings(diagnosis Diagnosis) string {
	var findings []string
	for _, finding := range diagnosis.Findings {
		findings = append(findings, fmt.Sprint(finding.Code, finding.Nodes))
	}
	return strings.Join(findings, " ")
}

func TestVoterThatMayLackAuditRecordsIsAFinding(t *testing.T) {
	for _, c := range []struct {
		archive  *pb.AuditArchiveStatus
		expected string
	}{
		{nil, "audit_archive_incomplete[a1]"},
		{&pb.AuditArchiveStatus{FetchingRecordCount: 1}, "audit_archive_incomplete[a1]"},
		{&pb.AuditArchiveStatus{Error: "permission denied"}, "audit_archive_failing[a1]"},
		{&pb.AuditArchiveStatus{OverBudgetRecordCount: 1, BudgetBytes: 50}, "audit_budget_low[a1]"},
		{&pb.AuditArchiveStatus{OverBudgetRecordCount: 1, BudgetBytes: 100}, "audit_budget_low[a1]"},
		{&pb.AuditArchiveStatus{LostRecordCount: 1}, "audit_archive_incomplete[a1]"},
	} {
		input := newFormat3Input()
		input.Observations[0].Status.AuditArchive = c.archive
		testutil.RequireEqual(t, fmt.Sprint("findings for ", c.archive), formatFindings(Diagnose(input)), c.expected)
	}
	input := newFormat3Input()
	a1 := input.Observations[0].Status
	a1.AuditArchive, a1.Nodes[0].Node.Voter = nil, false
	testutil.RequireEqual(t, "findings for a check replica", formatFindings(Diagnose(input)), "")
}

func TestStoppedNodeHidesNoOtherWhileTheClusterServes(t *testing.T) {
	input := newFormat3Input()
	stopNode(input, 4)
	input.Observations[0].Status.Ready = false
	testutil.RequireEqual(t, "findings", formatFindings(Diagnose(input)), "node_down[c1] not_ready[a1]")
}

func TestNodeBelowTheClusterFormatIsNotReportedAsRecovering(t *testing.T) {
	input := newFormat3Input()
	a1 := input.Observations[0].Status
	a1.Ready, a1.Phase, a1.OperatorAction = false, recovery.PhaseRejoining, recovery.NoAction
	a1.ClusterFormat, a1.Nodes[0].SupportedFormat = 1, 2
	testutil.RequireEqual(t, "findings", formatFindings(Diagnose(input)), "unsupported_format[a1]")
}

func TestOnlyTheWrongClockIsNamedWhileTwoVotersAreDown(t *testing.T) {
	input := newFormat3Input()
	stopNode(input, 3)
	stopNode(input, 4)
	for _, observation := range input.Observations[:3] {
		status := observation.Status
		status.Ready, status.Error = false, apierror.New(apierror.ClockDisagreement, "message").ToProto()
		for position, offset := range []time.Duration{0, 0, 2 * time.Second} {
			signedAt := timestamppb.New(input.Now.Add(offset))
			status.Nodes[position].Interval = &pb.Interval{Earliest: signedAt, Latest: signedAt}
		}
	}
	testutil.RequireEqual(t, "findings", formatFindings(Diagnose(input)), "quorum_lost[b2 c1] clock_wrong[b1]")
	own := input.Observations[0].Status
	own.PeerStatuses = []*pb.GetStatusResponse{input.Observations[1].Status, input.Observations[2].Status}
	local := DiagnoseFromNode(own, input.Now)
	testutil.RequireEqual(t, "findings of a1", formatFindings(local.Diagnosis), "clock_wrong[b1] node_down[b2 c1]")
	testutil.RequireEqual(t, "tolerated failures", local.ToleratedFailureCount, nil)
}

func TestRecordsThatEveryVoterLacksAreNoFinding(t *testing.T) {
	input := newFormat3Input()
	for position, observation := range input.Observations {
		archive := observation.Status.AuditArchive
		archive.LostRecordCount, archive.OverBudgetRecordCount = 5, uint64(100+position)
	}
	testutil.RequireEqual(t, "findings", formatFindings(Diagnose(input)), "")
}

func TestStoppedCheckReplicaIsNoCauseOfAnOutage(t *testing.T) {
	input := newFormat3Input()
	stopNode(input, 4)
	for _, observation := range input.Observations[:4] {
		observation.Status.Ready, observation.Status.Nodes[4].Node.Voter = false, false
	}
	testutil.RequireEqual(t, "findings", formatFindings(Diagnose(input)), "not_ready[a1 a2 b1 b2] node_down[c1]")
}

func TestStalledLogIsAFindingWhileEveryNodeIsReady(t *testing.T) {
	for duration, expected := range map[time.Duration]string{
		time.Second: "", time.Minute: "log_stalled[a1 a2 b1 b2 c1] disk_stalled[a1 a2 b1]",
	} {
		input := newFormat3Input()
		for position, observation := range input.Observations {
			status, now := observation.Status, timestamppb.New(input.Now)
			status.Interval, status.TimeFloor = &pb.Interval{Earliest: now, Latest: now}, timestamppb.New(input.Now.Add(-duration))
			if position < 3 {
				status.RunningSyncDuration = durationpb.New(duration)
			}
		}
		testutil.RequireEqual(t, "findings", formatFindings(Diagnose(input)), expected)
	}
}
