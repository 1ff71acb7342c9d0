package doctor

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/recovery"
)

func TestDiagnoseLocally(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	newInterval := func(offset time.Duration) *pb.Interval {
		return &pb.Interval{Earliest: timestamppb.New(now.Add(offset)), Latest: timestamppb.New(now.Add(offset + time.Millisecond))}
	}
	// Each character is a voter: healthy (h), with a wrong clock (w), without evidence (s),
	// with too wide an interval (i), unreachable (u), or heard without replies (o).
	intervalsByState := map[rune]*pb.Interval{'h': newInterval(0), 'w': newInterval(time.Second)}
	intervalsByState['i'] = &pb.Interval{Earliest: newInterval(-time.Second).Earliest, Latest: newInterval(time.Second).Latest}
	for states, expected := range map[string]string{
		"hhhhh": "margin 2",
		"hhhhu": "margin 1 node_down[n4]",
		"hhiih": "margin 0 clock_uncertain[n2 n3]",
		"hhiiu": "margin -1 clock_uncertain[n2 n3] node_down[n4]",
		"hhsss": "margin -1 clock_quorum_lost[n2 n3 n4]",
		"hhhsh": "margin 1 witness_silent[n3]",
		"hwwhh": "margin 0 clock_wrong[n1 n2]",
		"hhuuu": "margin -1 in_minority[n0]",
		"hhooo": "margin -1 in_minority[n0]",
		"hhoou": "margin -1 in_minority[n0]",
		"hhhho": "margin 1 partition[n4]",
		"hhsuu": "margin -1 witness_silent[n2] node_down[n3 n4]",
	} {
		status := &pb.GetStatusResponse{Node: "n0", Phase: recovery.PhaseServing, Ready: states[3:] != "uu", Interval: newInterval(0)}
		status.AuditArchive = &pb.AuditArchiveStatus{}
		status.MaxClockUncertainty = durationpb.New(500 * time.Millisecond)
		for index, state := range states {
			status.Nodes = append(status.Nodes, &pb.NodeStatus{
				Node: &pb.Node{Name: fmt.Sprint("n", index), Voter: true}, Reachable: state != 'u', RepliesMissing: state == 'o',
				Interval: intervalsByState[state],
			})
		}
		diagnosis := DiagnoseLocally(status, now)
		actual := fmt.Sprint("margin ", diagnosis.GetMargin())
		for _, finding := range diagnosis.Findings {
			actual += fmt.Sprint(" ", finding.Code, finding.Nodes)
		}
		if actual != expected {
			t.Errorf("%s: got %q, expected %q", states, actual, expected)
		}
	}
}
