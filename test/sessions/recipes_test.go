//go:build integration

package sessions

import (
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// openConnections returns, for each kind of connection, a function that waits for its end.
func (h *host) openConnections() map[string]func() {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(h.t, err)
	defer target.Close()
	socketPath := filepath.Join(h.directory, "forward-"+findFreePort(h.t))
	// The daemon's command line has the socket's path, by which ListClusterProcesses finds it.
	shell := h.startSSH(
		"alice",
		"-tt",
		"setsid nohup sh -c 'sleep 120; :' "+socketPath+"-daemon >/dev/null 2>&1 & echo uid $(id -u); sleep 120",
	)
	tunnel := h.startSSH("alice", "-N", "-L", socketPath+":"+target.Addr().String())
	query := h.startPSQL("alice", `\warn connected`, "SELECT pg_sleep(120)")
	shell.waitForLine("uid 61001")
	query.waitForLine("connected")
	var local net.Conn
	harness.WaitUntil(h.t, func() (err error) {
		local, err = net.Dial("unix", socketPath)
		return err
	})
	deadline := time.Now().Add(harness.Timeout)
	harness.RequireNoError(h.t, target.(*net.TCPListener).SetDeadline(deadline))
	remote, err := target.Accept()
	harness.RequireNoError(h.t, err)
	harness.RequireNoError(h.t, remote.SetDeadline(deadline))
	h.t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return map[string]func(){
		"ssh": func() {
			shell.requireExit(255, "closed by remote host")
			if ids := harness.ListClusterProcesses(h.t, socketPath+"-daemon"); len(ids) > 0 {
				h.t.Errorf("processes %v have outlived the SSH connection", ids)
			}
		},
		"port forward": func() {
			_, err := io.Copy(io.Discard, remote)
			harness.RequireNoError(h.t, err)
			tunnel.requireExit(255, "closed by remote host")
		},
		"psql": func() { query.requireExit(2, "terminating connection") },
	}
}

// waitForEnds logs when each connection ends, relative to eventTime.
func waitForEnds(t *testing.T, connections map[string]func(), event string, eventTime time.Time) {
	var group sync.WaitGroup
	for name, waitForEnd := range connections {
		group.Go(func() {
			waitForEnd()
			t.Logf("%s: %s ended at %+d ms", event, name, time.Since(eventTime).Milliseconds())
		})
	}
	group.Wait()
}

func TestEngineerLosesSSHAndPostgreSQL(t *testing.T) {
	harness.RunInParallel(t)
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: devcluster.DefaultRoundTrips}))
	f.query.Subject = engineerSubject
	// Site c has one replica, so its failure moves the sessions to another site.
	h := f.startHost("c")
	e := f.createEntitlement(&pb.Entitlement{
		Resource: "ssh/web1", Actions: []string{"login"},
		AdditionalResources: []*pb.ResourceAccess{{Resource: "db/orders", Actions: []string{"connect"}}},
	})
	requireRefusal := func() {
		shell, query := h.startSSH("alice", "true"), h.startPSQL("alice", "SELECT 1")
		shell.requireExit(255, "access denied")
		query.requireExit(2, "PAM authentication failed")
	}
	requireRefusal()

	for _, event := range []string{"revoke", "revoke while the nearest replica freezes"} {
		grant := e.requestAndApprove(&pb.RequestAccessRequest{Entitlement: e.id, Ttl: durationpb.New(time.Hour)}).GetGrant()
		otherAccount, otherRole := h.startSSH("bob", "true"), h.startPSQL("bob", "SELECT 1")
		connections := h.openConnections()
		otherAccount.requireExit(255, "access denied")
		otherRole.requireExit(2, "authentication failed")
		time.Sleep(settleDuration)
		if event != "revoke" {
			harness.RequireNoError(t, f.cluster.Pause(t.Context(), "c1"))
		}
		sentAt := time.Now()
		f.revokeGrant(grant)
		t.Logf("%s: acknowledged at %+d ms", event, time.Since(sentAt).Milliseconds())
		waitForEnds(t, connections, event, sentAt)
	}

	harness.RequireNoError(t, f.cluster.Kill(t.Context(), "c1"))
	requireRefusal()
	grant := e.requestAndApprove(&pb.RequestAccessRequest{Entitlement: e.id, Ttl: durationpb.New(10 * time.Second)}).GetGrant()
	waitForEnds(t, h.openConnections(), "expiry while the nearest replica is down", grant.GetExpiresAt().AsTime())
}
