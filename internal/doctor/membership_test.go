package doctor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestToleratedFailuresFollowTheMembership(t *testing.T) {
	now, voters := time.Unix(1_800_000_000, 0), strings.Fields("n0 n1 n2 n3 n4 n5")
	for scenario, expected := range map[string]string{
		"hhhhhh":         "2",
		"hhhhhu":         "1 node_down[n5]",
		"hhhhuu":         "0 node_down[n4 n5]",
		"hhhhhs":         "2 witness_silent[n5]",
		"hhhhss":         "1 witness_silent[n4 n5]",
		"hhhsss":         "0 witness_silent[n3 n4 n5]",
		"hhwwhh":         "1 clock_wrong[n2 n3]",
		"hhwwwh":         "0 clock_wrong[n2 n3 n4]",
		"hhhssu":         "0 node_down[n5] witness_silent[n3 n4]",
		"hhhsuu reduced": "0 node_down[n4 n5] witness_silent[n3] membership_reduced[n4 n5]",
		"qqquuu":         "none in_minority[n0]",
		"hhhhuu reduced": "1 node_down[n4 n5] membership_reduced[n4 n5]",
		"hhhuuu reduced": "0 node_down[n3 n4 n5] membership_reduced[n4 n5]",
		"qquuqq reduced": "none in_minority[n0] membership_reduced[n4 n5]",
	} {
		states, isReduced := strings.CutSuffix(scenario, " reduced")
		status := collectStatuses(now, states, nil)
		if status.Membership = (&pb.MembershipStatus{Voters: voters, QuorumSize: 4}); isReduced {
			status.Membership = &pb.MembershipStatus{Voters: voters[:4], QuorumSize: 3, StandbyVoters: voters[4:]}
		}
		diagnosis, actual := DiagnoseFromNode(status, now), "none"
		if count := diagnosis.ToleratedFailureCount; count != nil {
			actual = fmt.Sprint(*count)
		}
		testutil.RequireEqual(t, scenario, strings.TrimSpace(actual+" "+formatFindings(diagnosis.Diagnosis)), expected)
	}
}

func TestOnlyUnusableZonesAreAFinding(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for state, expected := range map[pb.ConfirmerStatus_State]string{
		pb.ConfirmerStatus_SAME_ZONE: "zone_unusable[n0]", pb.ConfirmerStatus_NO_ZONE: "zone_unusable[n0]", pb.ConfirmerStatus_UNREACHABLE: "",
	} {
		status := collectStatuses(now, "hhhhh", nil)
		status.Proof = &pb.ProofStatus{
			Kind: pb.ProofStatus_QUORUM_ROUND, Reason: "of a test", Zone: "z", ConfirmerCount: 1, Confirmers: []*pb.ConfirmerStatus{{State: state}},
		}
		diagnosis := DiagnoseFromNode(status, now).Diagnosis
		testutil.RequireEqual(t, state.String(), formatFindings(diagnosis), expected)
		testutil.RequireEqual(t, "proofs", fmt.Sprint(diagnosis.Proofs), "[Checks at n0 use a quorum round between sites, because of a test.]")
	}
}
