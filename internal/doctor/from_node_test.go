package doctor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
)

// collectStatuses returns the status of n0 with those of its peers. Each character of states is a voter: healthy (h), without
// a quorum (q), with a wrong clock (w), without evidence (s), with too wide an interval (i), stopped (u),
// heard without replies (o), or of an earlier version (v). Each of cutLinks has the numbers of two voters.
func collectStatuses(now time.Time, states string, cutLinks []string) *pb.GetStatusResponse {
	reasonsByState := map[rune]string{
		'q': apierror.NoQuorum, 'w': apierror.ClockDisagreement, 's': apierror.ClockEvidenceMissing, 'i': apierror.ClockUncertain,
	}
	isCut := func(a, b int) bool { return slices.Contains(cutLinks, fmt.Sprintf("%d%d", min(a, b), max(a, b))) }
	var statuses []*pb.GetStatusResponse
	for index, state := range states {
		status := &pb.GetStatusResponse{
			Node: fmt.Sprint("n", index), Phase: recovery.PhaseServing, Ready: state == 'h', AuditArchive: &pb.AuditArchiveStatus{},
			Error: &pb.Error{Reason: reasonsByState[state]},
		}
		for peerIndex, peerState := range states {
			peer := &pb.NodeStatus{
				Node:      &pb.Node{Name: fmt.Sprint("n", peerIndex), Voter: true},
				Reachable: peerState != 'u' && !isCut(index, peerIndex), RepliesMissing: peerState == 'o',
			}
			if strings.ContainsRune("hqv", peerState) {
				peer.Interval = &pb.Interval{Earliest: timestamppb.New(now), Latest: timestamppb.New(now)}
			}
			status.Nodes = append(status.Nodes, peer)
		}
		if !strings.ContainsRune("uov", state) && !isCut(0, index) {
			statuses = append(statuses, status)
		}
	}
	statuses[0].PeerStatuses = statuses[1:]
	return statuses[0]
}

func TestDiagnosisFromANodeCountsToleratedFailures(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for scenario, expected := range map[string]string{
		"hhhhh":                   "2",
		"hhhhu":                   "1 node_down[n4]",
		"hhhhv":                   "2 status_unknown[n4]",
		"hhiih":                   "0 clock_uncertain[n2 n3]",
		"qqiiu":                   "none clock_uncertain[n2 n3] node_down[n4]",
		"qqsss":                   "none witness_silent[n2 n3 n4]",
		"qqwww":                   "none clock_wrong[n2 n3 n4]",
		"hhhsh":                   "1 witness_silent[n3]",
		"hwwhh":                   "0 clock_wrong[n1 n2]",
		"qquuu":                   "none in_minority[n0]",
		"qqooo":                   "none in_minority[n0]",
		"qqoou":                   "none in_minority[n0]",
		"hhhho":                   "1 partition[n4]",
		"qqsuu":                   "none witness_silent[n2] node_down[n3 n4]",
		"hhhhh 04":                "2 partition[n4]",
		"hhhhh 24 34":             "1 partition[n4]",
		"hhhhq 14 24 34":          "1 partition[n4]",
		"hqqqq 12 13 14 23 24 34": "0 partition[n1] partition[n2] partition[n3] partition[n4]",
	} {
		fields := strings.Fields(scenario)
		diagnosis, actual := DiagnoseFromNode(collectStatuses(now, fields[0], fields[1:]), now), "none"
		if count := diagnosis.ToleratedFailureCount; count != nil {
			actual = fmt.Sprint(*count)
		}
		testutil.RequireEqual(t, scenario, strings.TrimSpace(actual+" "+formatFindings(diagnosis.Diagnosis)), expected)
	}
}
