package continuity

import (
	"math/rand/v2"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// If a has forgotten a write of the membership a to d, two of b, c and d have it.
func TestStepIsExplainedOnlyByAMemberOfEveryQuorum(t *testing.T) {
	var nodes []*pb.Node
	for _, name := range "abcdef" {
		nodes = append(nodes, &pb.Node{Name: string(name), Voter: true})
	}
	for _, test := range []struct {
		running     string
		removed     []string
		isExplained bool
	}{{"abef", nil, true}, {"abef", []string{"e", "f"}, false}, {"abce", []string{"e", "f"}, true}, {"abcd", []string{"e", "f"}, true}} {
		random := rand.New(rand.NewPCG(1, 0))
		var machines []*testMachine
		for _, name := range test.running {
			m := newTestMachine(string(name), random)
			m.SetNodes(nodes)
			m.SetNonvotingNodes(test.removed)
			machines = append(machines, m)
		}
		exchangeHeartbeats(machines...)
		machines[0].SetWitnessAhead(true, 0)
		exchangeHeartbeats(machines...)
		testutil.RequireEqual(t, "explained by "+test.running, !machines[0].HasUnexplainedStep(), test.isExplained)
	}
}
