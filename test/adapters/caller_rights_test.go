//go:build integration

package adapters

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

// newProbes returns the adapters and the native calls of every node. Each returns an HTTP status.
func (f *fixture) newProbes(grantID string) map[string]func() int {
	getStatus := func(_ any, err error) int {
		if err != nil {
			return apierror.From(err).GetHTTPStatus()
		}
		return http.StatusOK
	}
	probes, ctx := map[string]func() int{}, f.t.Context()
	for _, node := range f.cluster.Nodes {
		atNode := *f
		atNode.node = node
		senders, _ := atNode.newSenders()
		// The middleware reports the refusal of its own credential as an outage.
		delete(senders, "middleware")
		for name, send := range senders {
			probes[name+" at "+node.Name] = func() int { return send().statusCode }
		}
		probes["forward-auth at "+node.Name] = func() int {
			// Its status is 503 for a refusal of the caller too.
			result := senders["forward-auth"]()
			if strings.Contains(result.body, apierror.Unauthenticated) || strings.Contains(result.body, apierror.PermissionDenied) {
				return http.StatusForbidden
			}
			return result.statusCode
		}
		sdk := f.newSDKClient(node, f.credentials)
		query := client.Query{Subject: "user:" + f.user, Action: "read", Resource: "a"}
		probes["SDK check at "+node.Name] = func() int { return getStatus(sdk.Check(ctx, query)) }
		probes["SDK read at "+node.Name] = func() int { return getStatus(sdk.GetGrant(ctx, &pb.GetGrantRequest{GrantId: grantID})) }
	}
	return probes
}

// requireAtomicChange runs probes across write. Once write has returned or any probe has seen its effect, no later probe may miss it.
func requireAtomicChange(t *testing.T, probes map[string]func() int, isAdmittedAfter bool, write func() (*pb.WriteResult, error)) {
	t.Helper()
	var isVisible, isAcknowledged atomic.Bool
	var running sync.WaitGroup
	for name, sendProbe := range probes {
		running.Go(func() {
			for isLast := false; !isLast; time.Sleep(2 * time.Millisecond) {
				isLast = isAcknowledged.Load()
				wasVisible := isLast || isVisible.Load()
				switch status := sendProbe(); {
				case status >= http.StatusServiceUnavailable:
				case (status == http.StatusOK) == isAdmittedAfter:
					isVisible.Store(true)
				case wasVisible:
					t.Errorf("%s returned status %d after the change was visible, expected admitted: %t", name, status, isAdmittedAfter)
				}
			}
		})
	}
	_, err := write()
	isAcknowledged.Store(true)
	running.Wait()
	harness.RequireNoError(t, err)
}

func TestChangesOfTheCallersRightsAreLinearizable(t *testing.T) {
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{CheckReplicas: 1}))
	ctx, subject := t.Context(), "service:"+f.user
	newRole := func() *pb.RoleRequest { return &pb.RoleRequest{Subject: subject, Role: "admin"} }
	_, err := f.admin.RemoveRole(ctx, &pb.RoleRequest{Subject: subject, Role: "checker"})
	harness.RequireNoError(t, err)
	// The writes at even positions admit the caller.
	writes := []func() (*pb.WriteResult, error){
		func() (*pb.WriteResult, error) { return f.admin.AddRole(ctx, newRole()) },
		func() (*pb.WriteResult, error) {
			return f.admin.SuspendSubject(ctx, &pb.SuspensionRequest{Subject: subject})
		},
		func() (*pb.WriteResult, error) {
			return f.admin.ReinstateSubject(ctx, &pb.SuspensionRequest{Subject: subject})
		},
		func() (*pb.WriteResult, error) { return f.admin.RemoveRole(ctx, newRole()) },
	}
	probes := f.newProbes(f.grantAccess("**", "*"))
	const lastReinstatement = 18
	for step := range lastReinstatement + 1 {
		if step == lastReinstatement {
			// c1 keeps the suspension, and must not present it as current.
			harness.RequireNoError(t, f.cluster.Partition(ctx, []string{"c1"}, []string{"a1", "a2", "b1", "b2"}, false))
		}
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) { requireAtomicChange(t, probes, step%2 == 0, writes[step%len(writes)]) })
	}
}
