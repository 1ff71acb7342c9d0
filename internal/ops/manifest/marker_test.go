package manifest_test

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/ops/importer"
	"polaris.example/grantd/internal/ops/manifest"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	return listener
}

func startServer(t *testing.T) (grpcAddress string) {
	server, err := testserver.New(slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	grpcListener, httpListener := listenOnLoopback(t), listenOnLoopback(t)
	ctx, cancel := context.WithCancel(t.Context())
	isStopped := make(chan struct{})
	go func() { _ = server.Serve(ctx, grpcListener, httpListener); close(isStopped) }()
	t.Cleanup(func() { cancel(); <-isStopped })
	return grpcListener.Addr().String()
}

func connectToAddress(t *testing.T, address string) *client.Client {
	connection, err := client.New(client.Config{Endpoints: []client.Endpoint{{Address: address}}, Plaintext: true})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func connectToNewServer(t *testing.T) *client.Client {
	return connectToAddress(t, startServer(t))
}

// planItems plans a file with --prune, on the state that editState leaves.
func planItems(t *testing.T, connection *client.Client, items string, editState func(*manifest.State)) *manifest.Plan {
	t.Helper()
	file, err := manifest.ParseFile(strings.NewReader("owner: x\ndefault_ttl: 1d\n"+items), new(importer.Format).ParseTime)
	testutil.RequireNoError(t, err)
	state, err := manifest.ReadState(t.Context(), connection, file.Owner, file.Items)
	testutil.RequireNoError(t, err)
	editState(state)
	plan, err := manifest.NewPlan(state, file.Items, manifest.Options{Owner: file.Owner, Prune: true})
	testutil.RequireNoError(t, err)
	return plan
}

func applyItems(t *testing.T, connection *client.Client, items string, editState func(*manifest.State)) *manifest.Plan {
	t.Helper()
	plan := planItems(t, connection, items, editState)
	_, err := plan.Apply(t.Context(), connection)
	testutil.RequireNoError(t, err)
	return plan
}

func TestRevertedFileReturnsItsAccessAtAReplicaThatListsNoCauses(t *testing.T) {
	const first = "groups: [{name: g}]\nmemberships: [{group: g, subject: u0}]\ngrants: [{subject: u1, resource: a, actions: read}]"
	const second = "groups: [{name: g}]\ngrants: [{subject: u1, resource: a, actions: [read, write]}]"
	askOldReplica, askNewReplica := func(s *manifest.State) { s.SetFormat5(false) }, func(s *manifest.State) { s.SetFormat5(true) }
	connection := connectToNewServer(t)
	applyItems(t, connection, first, askOldReplica)
	applyItems(t, connection, second, askOldReplica)
	testutil.RequireEqual(t, "omissions", len(applyItems(t, connection, first, askOldReplica).Withheld), 0)
	testutil.RequireEqual(t, "writes of a second run", applyItems(t, connection, first, askOldReplica).CountWrites(), 0)

	applyItems(t, connection, second, askNewReplica)
	applyItems(t, connection, second+"\nconditions: [{name: c, expression: 'true'}]", askNewReplica)
	testutil.RequireEqual(t, "omissions in a mixed cluster", len(applyItems(t, connection, first, askOldReplica).Withheld), 0)

	_, err := connection.RevokeSubject(t.Context(), &pb.RevokeSubjectRequest{Subject: "u1"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "omissions after a revocation", len(applyItems(t, connection, first, askOldReplica).Withheld), 1)
}

const authorityItems = "roles: [{role: admin, subject: u1}]\n" +
	"entitlements: [{name: e, resource: a, actions: read, required_approvals: 0, requesters: {subjects: u0}}]"

func TestObjectsThatARunWithoutAClockHasPrunedCanBeDeclaredAgain(t *testing.T) {
	connection, keepState := connectToNewServer(t), func(*manifest.State) {}
	applyItems(t, connection, authorityItems, keepState)
	applyItems(t, connection, "", (*manifest.State).RemoveClock)
	testutil.RequireEqual(t, "creations", len(applyItems(t, connection, authorityItems, keepState).Changes), 2)
}

func TestFailedRunMarksOnlyItsOwnRevocationsAtAReplicaThatListsNoCauses(t *testing.T) {
	const groups = "groups: [{name: g}, {name: h}]\n"
	const first = groups + "memberships: [{group: g, subject: u0}, {group: g, subject: u1}, {group: g, member_group: h}]"
	connection, askOldReplica := connectToNewServer(t), func(s *manifest.State) { s.SetFormat5(false) }
	applyItems(t, connection, first, askOldReplica)
	// The plan removes u0 and h in an early step, and u1 in the step that the cluster refuses.
	plan := planItems(t, connection, groups+"memberships: [{group: g, subject: u0, ttl: 1h}, {group: g, member_group: g}]", askOldReplica)
	_, err := connection.RevokeSubject(t.Context(), &pb.RevokeSubjectRequest{Subject: "u1"})
	testutil.RequireNoError(t, err)
	_, err = connection.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Group: "g", MemberGroup: "h"})
	testutil.RequireNoError(t, err)
	_, err = plan.Apply(t.Context(), connection)
	testutil.RequireEqual(t, "the run has failed", err != nil, true)

	plan = applyItems(t, connection, first, askOldReplica)
	testutil.RequireEqual(t, "omissions", len(plan.Withheld), 2)
	testutil.RequireEqual(t, "u0 is omitted", strings.Contains(strings.Join(plan.Withheld, ""), "u0"), false)
	testutil.RequireEqual(t, "creations", len(plan.Changes), 1)
}
