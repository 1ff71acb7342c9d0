//go:build integration

package sessions

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestSessionsEndAfterTheGracePeriodWithoutAQuorum(t *testing.T) {
	harness.RunInParallel(t)
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}))
	grant := f.grantAccess(time.Hour)
	session := f.startSession(f.newClient(f.credentials), f.query)
	p := startProgram(t, f.getExecArguments([]string{"--grace-period", "3s"}, "sh", "-c", daemonScript)...)
	p.waitForLine("supervisor")
	majority := []string{"b1", "b2", "c1"}
	for _, name := range majority {
		harness.RequireNoError(t, f.cluster.Pause(t.Context(), name))
	}
	pausedAt := time.Now()
	p.requireExit(75, "grace period of 3s")
	t.Logf("exec ended %s after the loss of the quorum", time.Since(pausedAt))
	for _, name := range majority {
		harness.RequireNoError(t, f.cluster.Resume(t.Context(), name))
	}
	testutil.RequireEqual(t, "end of the session with a longer grace period", context.Cause(session), nil)
	f.revokeGrant(grant)
	f.requireDenial(session, client.Revoked)
}

var checkCountPattern = regexp.MustCompile(`(?m)^grantd_checks_total\S* (\S+)$`)

// usage is what the replicas and this process have done so far.
type usage struct{ checkCount, replicaSeconds, clientSeconds float64 }

func (f *fixture) getProcessorSeconds(processID int) float64 {
	process, err := procfs.NewProc(processID)
	harness.RequireNoError(f.t, err)
	stat, err := process.Stat()
	harness.RequireNoError(f.t, err)
	return stat.CPUTime()
}

func (f *fixture) getUsage() usage {
	total := usage{clientSeconds: f.getProcessorSeconds(os.Getpid())}
	tlsConfig, err := client.NewTLSConfig(f.cluster.CAFile, f.cluster.Admin.CertFile, f.cluster.Admin.KeyFile)
	harness.RequireNoError(f.t, err)
	httpClient := &http.Client{Timeout: harness.Timeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for _, node := range f.cluster.Nodes {
		response, err := httpClient.Get(node.HTTPURL + "/metrics")
		harness.RequireNoError(f.t, err)
		body, err := io.ReadAll(response.Body)
		harness.RequireNoError(f.t, errors.Join(err, response.Body.Close()))
		for _, match := range checkCountPattern.FindAllStringSubmatch(string(body), -1) {
			count, err := strconv.ParseFloat(match[1], 64)
			harness.RequireNoError(f.t, err)
			total.checkCount += count
		}
		processID, err := f.cluster.GetReplicaPID(node.Name)
		harness.RequireNoError(f.t, err)
		total.replicaSeconds += f.getProcessorSeconds(processID)
	}
	return total
}

// writeUnrelatedChanges runs pairs of a delegable grant and its end. One in ten ends with its subject.
func (f *fixture) writeUnrelatedChanges(writeRate int, duration time.Duration) {
	var group errgroup.Group
	ctx, startedAt, pairCount := f.t.Context(), time.Now(), writeRate*int(duration.Seconds())/2
	for index := range pairCount {
		time.Sleep(time.Until(startedAt.Add(duration * time.Duration(index) / time.Duration(pairCount))))
		group.Go(func() error {
			request := f.newGrantRequest(time.Hour)
			request.Subject, request.Resource, request.DelegationDepth = fmt.Sprint("other:", index), fmt.Sprint("other/", index), 1
			result, err := f.admin.Grant(ctx, request)
			if err == nil && index%10 == 0 {
				_, err = f.admin.RevokeSubject(ctx, &pb.RevokeSubjectRequest{Subject: request.Subject})
			} else if err == nil {
				_, err = f.admin.Revoke(ctx, &pb.RevokeRequest{GrantId: result.GetGrant().GetGrantId()})
			}
			return err
		})
	}
	time.Sleep(time.Until(startedAt.Add(duration)))
	harness.RequireNoError(f.t, group.Wait())
}

// startSessions spreads sessions below the fixture's resource over new clients.
func (f *fixture) startSessions(sessionCount, clientCount int) []context.Context {
	sessions := make([]context.Context, sessionCount)
	var group sync.WaitGroup
	for first := range clientCount {
		sdk := f.newClient(f.credentials)
		time.Sleep(5 * time.Millisecond) // Paces the handshakes.
		group.Go(func() {
			for index := first; index < sessionCount; index += clientCount {
				query := f.query
				query.Resource += fmt.Sprint("/", index)
				sessions[index] = f.startSession(sdk, query)
			}
		})
	}
	group.Wait()
	return sessions
}

// BenchmarkOpenSessions reports what open sessions cost, and the time from sending a revoke to the end of the last. Use -benchtime 1x.
func BenchmarkOpenSessions(b *testing.B) {
	const duration = 5 * time.Second
	cluster := harness.StartCluster(b, devcluster.Options{RoundTrips: devcluster.DefaultRoundTrips})
	for _, size := range []struct{ sessionCount, clientCount int }{{0, 0}, {10_000, 1}, {1000, 1000}} {
		for _, writeRate := range []int{0, 400} {
			b.Run(fmt.Sprintf("sessions=%d/clients=%d/writes=%d", size.sessionCount, size.clientCount, writeRate), func(b *testing.B) {
				f := newFixture(b, cluster)
				request := f.newGrantRequest(time.Hour)
				request.Subject, request.Resource, request.DelegationDepth = "lead:"+f.name, request.Resource+"/**", 1
				grant := f.createGrant(request)
				f.requireResult(f.newClient(f.issueCredentials(request.Subject)).Delegate(b.Context(), &pb.DelegateRequest{
					ParentGrantId: grant.GetGrantId(), Subject: f.query.Subject, Resource: request.Resource, Actions: request.Actions,
					ExpiresAt: grant.GetExpiresAt(),
				}))
				sessions := f.startSessions(size.sessionCount, size.clientCount)
				f.writeUnrelatedChanges(writeRate, duration)
				before := f.getUsage()
				f.writeUnrelatedChanges(writeRate, duration)
				after := f.getUsage()
				for _, session := range sessions {
					harness.RequireNoError(b, context.Cause(session))
				}
				sentAt := time.Now()
				f.revokeGrant(grant)
				for _, session := range sessions {
					f.requireDenial(session, client.Revoked)
				}
				b.ReportMetric(float64(time.Since(sentAt).Milliseconds()), "revoke-ms")
				b.ReportMetric((after.checkCount-before.checkCount)/duration.Seconds(), "checks/s")
				b.ReportMetric((after.replicaSeconds-before.replicaSeconds)/duration.Seconds(), "replica-cores")
				b.ReportMetric((after.clientSeconds-before.clientSeconds)/duration.Seconds(), "client-cores")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkShortSession measures what a session adds to a request that ends at once.
func BenchmarkShortSession(b *testing.B) {
	f := newFixture(b, harness.GetSharedCluster(b))
	f.grantAccess(time.Hour)
	sdk := f.newClient(f.credentials)
	decision, err := sdk.Check(b.Context(), f.query)
	harness.RequireNoError(b, err)
	for b.Loop() {
		_, cancel := sdk.ContinueSession(b.Context(), f.query, decision, time.Now())
		cancel()
	}
}
