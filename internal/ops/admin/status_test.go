package admin

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/base/wait"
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

func TestStatusOfADistantNodeIsAwaitedForAPartOfTheTimeout(t *testing.T) {
	// Three round trips of 400 ms precede the first call.
	const handshakeDuration = 1200 * time.Millisecond
	for timeout, expectedError := range map[time.Duration]string{client.DefaultCallTimeout: "", 2 * time.Second: "--timeout raises"} {
		cluster, replica := startFakeCluster(t, keepStatus)
		distant := client.Endpoint{Address: replica.status.Nodes[4].Node.GrpcAddress}
		cluster.Targets = append(cluster.Targets, Target{Endpoint: distant})
		cluster.Config.CallTimeout = timeout
		cluster.Config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == distant.Address {
				_ = wait.Sleep(ctx, handshakeDuration) // The dial reports the end of ctx.
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		_, err := cluster.CollectEveryStatus(t.Context())
		requireErrorText(t, err, expectedError)
	}
}
