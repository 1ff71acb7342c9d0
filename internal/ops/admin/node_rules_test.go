package admin

import (
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/protocol/recovery"
)

// requireErrorText requires no error if expectedText is empty, and otherwise one that contains it.
func requireErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if expectedText == "" {
		testutil.RequireNoError(t, err)
	} else if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v, expected one with %q", err, expectedText)
	}
}

func TestRequireMajorityWithout(t *testing.T) {
	newNode := func(name string) *pb.Node { return &pb.Node{Name: name, Voter: !strings.HasPrefix(name, "r")} }
	for _, test := range []struct {
		name, changedNode string
		unreachableNodes  []string
		expectedError     string
	}{
		{"every node is reachable", "a1", nil, ""},
		{"three other voters are reachable", "a1", []string{"c1"}, ""},
		{"the changed voter is unreachable too", "a1", []string{"a1", "c1"}, ""},
		{"unreachable check replicas do not count", "a1", []string{"c1", "r1", "r2"}, ""},
		{"two other voters are reachable", "a1", []string{"b1", "b2"}, `voters ["b1" "b2"] are unreachable`},
		{"no other voter is reachable", "c1", []string{"a1", "a2", "b1", "b2"}, `no majority without "c1"`},
		{"a check replica needs no majority", "r1", []string{"b1", "b2", "c1"}, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			status := &pb.GetStatusResponse{}
			for _, name := range []string{"a1", "a2", "b1", "b2", "c1", "r1", "r2"} {
				status.Nodes = append(status.Nodes, &pb.NodeStatus{Node: newNode(name), Reachable: !slices.Contains(test.unreachableNodes, name)})
			}
			requireErrorText(t, requireMajorityWithout(newNode(test.changedNode), status), test.expectedError)
		})
	}
}

// The promoted node r3 is still a learner, which answers no round.
func TestPendingPromotionRaisesNoRequiredMajority(t *testing.T) {
	status := &pb.GetStatusResponse{Membership: &pb.MembershipStatus{Voters: []string{"a1", "a2", "b1", "b2", "c1"}}}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1", "r3"} {
		node := &pb.Node{Name: name, Voter: true}
		status.Nodes = append(status.Nodes, &pb.NodeStatus{Node: node, Reachable: name[0] != 'a', RepliesMissing: name == "r3"})
	}
	for name, expectedError := range map[string]string{"a1": "", "r3": "", "b1": `voters ["a1" "a2"] are unreachable`} {
		requireErrorText(t, requireMajorityWithout(&pb.Node{Name: name, Voter: true}, status), expectedError)
	}
}

func TestSelectNewestStatus(t *testing.T) {
	for _, test := range []struct {
		name string
		// phases are those of three nodes with the applied indexes 10, 30 and 20.
		phases        [3]string
		expectedIndex uint64
	}{
		{"all serve", [3]string{recovery.PhaseServing, recovery.PhaseServing, recovery.PhaseServing}, 30},
		{"the newest does not serve", [3]string{recovery.PhaseServing, recovery.PhaseRejoining, recovery.PhaseServing}, 20},
		{"none serves", [3]string{recovery.PhaseRejoining, recovery.PhaseRejoining, recovery.PhaseRejoining}, 30},
	} {
		var statuses []*pb.GetStatusResponse
		for index, appliedIndex := range []uint64{10, 30, 20} {
			statuses = append(statuses, &pb.GetStatusResponse{Phase: test.phases[index], AppliedIndex: appliedIndex})
		}
		testutil.RequireEqual(t, test.name+": applied index", selectNewestStatus(statuses).GetAppliedIndex(), test.expectedIndex)
	}
}

func TestRequireFinishedRotation(t *testing.T) {
	for _, test := range []struct {
		name                          string
		peerKeyCount, witnessKeyCount int
		next                          deployment.Rotation
		expectedError                 string
	}{
		{"no rotation is in progress", 1, 1, deployment.Rotation{PeerKey: true, WitnessKey: true}, ""},
		{"two peer keys", 2, 1, deployment.Rotation{WitnessKey: true}, "unfinished rotation"},
		{"two witness keys", 1, 2, deployment.Rotation{PeerKey: true}, "unfinished rotation"},
		{"only the certificate is renewed", 2, 2, deployment.Rotation{Certificate: true}, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			node := &pb.Node{PeerKeys: make([][]byte, test.peerKeyCount), WitnessKeys: make([][]byte, test.witnessKeyCount)}
			requireErrorText(t, requireFinishedRotation(node, test.next), test.expectedError)
		})
	}
}
