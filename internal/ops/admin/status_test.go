package admin

import (
	"errors"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestSilentTargetIsOmittedOnceNoServingNodeListsIt(t *testing.T) {
	errSilent := errors.New("no answer")
	for isServing, expected := range map[bool]string{true: "a1 a2 r2 127.0.0.1:1", false: "a1 a2 r1 r2 127.0.0.1:1"} {
		nodes := []*pb.NodeStatus{{Node: &pb.Node{Name: "a1"}}, {Node: &pb.Node{Name: "a2"}}}
		var names []string
		for _, report := range omitFormerNodes([]StatusReport{
			{Target: Target{Name: "a1"}, Status: &pb.GetStatusResponse{Ready: isServing, Nodes: nodes}},
			{Target: Target{Name: "a2"}, Err: errSilent},
			{Target: Target{Name: "r1"}, Err: errSilent},
			{Target: Target{Name: "r2"}, Status: &pb.GetStatusResponse{}},
			{Target: Target{Endpoint: client.Endpoint{Address: "127.0.0.1:1"}}, Err: errSilent},
		}) {
			names = append(names, report.GetName())
		}
		testutil.RequireEqual(t, "reported nodes", strings.Join(names, " "), expected)
	}
}
