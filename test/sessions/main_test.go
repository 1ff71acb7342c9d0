// Package sessions tests the SDK's sessions and "grantd exec" against a real cluster.
// With the build tag "integration" it also injects faults, and runs OpenSSH and PostgreSQL.
package sessions

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// settleDuration lets a session finish its initial checks, so that only its watch can end it.
const settleDuration = 800 * time.Millisecond

// fixture is an enforcement point in site a with only the checker role, and a query that no other test uses.
type fixture struct {
	t           testing.TB
	cluster     *devcluster.Cluster
	admin       *client.Client
	credentials devcluster.Credentials
	name        string
	query       client.Query
	// expiryMargin applies to new clients.
	expiryMargin time.Duration
	// execFlags are passed to every exec.
	execFlags []string
}

func newFixture(t testing.TB, cluster *devcluster.Cluster) *fixture {
	f := &fixture{t: t, cluster: cluster, name: "n" + client.NewOperationID()}
	f.admin = f.newClient(cluster.Admin)
	f.query = client.Query{Subject: "user:" + f.name, Action: "read", Resource: f.name + "/db/orders"}
	f.credentials = f.issueCredentials("service:" + f.name)
	f.requireResult(f.admin.AddRole(t.Context(), &pb.RoleRequest{Subject: "service:" + f.name, Role: "checker"}))
	return f
}

func (f *fixture) issueCredentials(subject string) devcluster.Credentials {
	credentials, err := f.cluster.IssueCredentials(subject)
	harness.RequireNoError(f.t, err)
	return credentials
}

func (f *fixture) newClient(credentials devcluster.Credentials) *client.Client {
	config := f.cluster.GetClientConfig("a", credentials)
	config.CheckTimeout, config.CallTimeout, config.SessionGracePeriod = harness.Timeout, harness.Timeout, harness.Timeout
	config.SessionExpiryMargin = f.expiryMargin
	sdk, err := client.New(config)
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

func (f *fixture) requireResult(result *pb.WriteResult, err error) *pb.WriteResult {
	f.t.Helper()
	harness.RequireNoError(f.t, err)
	return result
}

func (f *fixture) newGrantRequest(ttl time.Duration) *pb.GrantRequest {
	return &pb.GrantRequest{Subject: f.query.Subject, Resource: f.query.Resource, Actions: []string{f.query.Action}, Ttl: durationpb.New(ttl)}
}

func (f *fixture) createGrant(request *pb.GrantRequest) *pb.Grant {
	f.t.Helper()
	return f.requireResult(f.admin.Grant(f.t.Context(), request)).GetGrant()
}

func (f *fixture) grantAccess(ttl time.Duration) *pb.Grant {
	return f.createGrant(f.newGrantRequest(ttl))
}

func (f *fixture) revokeGrant(grant *pb.Grant) {
	f.t.Helper()
	f.requireResult(f.admin.Revoke(f.t.Context(), &pb.RevokeRequest{GrantId: grant.GetGrantId()}))
}

// tryStartSession repeats the first check while the cluster cannot decide, which a busy test machine can cause at any time.
func (f *fixture) tryStartSession(sdk *client.Client, query client.Query) (session context.Context, err error) {
	f.t.Helper()
	harness.WaitUntil(f.t, func() error {
		var cancel context.CancelFunc
		session, cancel, err = sdk.StartSession(harness.NewContext(f.t), query)
		if err == nil {
			f.t.Cleanup(cancel)
		} else if client.AsError(err).IsRetryable() {
			return err
		}
		return nil
	})
	return session, err
}

func (f *fixture) startSession(sdk *client.Client, query client.Query) context.Context {
	f.t.Helper()
	session, err := f.tryStartSession(sdk, query)
	harness.RequireNoError(f.t, err)
	return session
}

func (f *fixture) requireOpen(session context.Context, duration time.Duration) {
	f.t.Helper()
	select {
	case <-session.Done():
		f.t.Fatalf("the session has ended: %v", context.Cause(session))
	case <-time.After(duration):
	}
}

func (f *fixture) requireDenial(session context.Context, expected client.Reason) {
	f.t.Helper()
	<-session.Done()
	if cause := context.Cause(session); !errors.Is(cause, client.ErrDenied) || client.AsError(cause).Reason != expected.String() {
		f.t.Fatalf("the session ended with %v; expected %s", cause, expected)
	}
}
