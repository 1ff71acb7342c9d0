package manifest_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
	"polaris.example/grantd/internal/state/migration"
)

// connectThroughOldReplica returns a client of a proxy that, like version 0.5.0, reports format 5 and lists no reuses.
// It finds no audit record before firstRetainedIndex, because the test server has no retention.
func connectThroughOldReplica(t *testing.T, address string, firstRetainedIndex uint64, observers ...func(method string)) *client.Client {
	upstream, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	testutil.RequireNoError(t, err)
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		for _, observe := range observers {
			observe(method)
		}
		request, status, entries, page := &emptypb.Empty{}, &pb.GetStatusResponse{}, &pb.ListDirectoryEntriesResponse{}, &pb.QueryAuditResponse{}
		var response proto.Message = &emptypb.Empty{} // It keeps all fields as unknown ones.
		switch method {
		case pb.AdminService_GetStatus_FullMethodName:
			response = status
		case pb.GroupService_ListDirectoryEntries_FullMethodName:
			response = entries
		case pb.AuditService_QueryAudit_FullMethodName:
			response = page
		}
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		if err := upstream.Invoke(stream.Context(), method, request, response); err != nil {
			return err
		}
		status.ClusterFormat, status.Nodes, entries.Reuses = uint32(migration.Format5), nil, nil
		page.Matches = slices.DeleteFunc(page.Matches, func(match *pb.AuditMatch) bool { return match.Index < firstRetainedIndex })
		return stream.SendMsg(response)
	}))
	listener := listenOnLoopback(t)
	go func() { _ = proxy.Serve(listener) }()
	t.Cleanup(func() { proxy.Stop(); _ = upstream.Close() })
	return connectToAddress(t, listener.Addr().String())
}

// runWrites takes writes in the text format.
func runWrites(t *testing.T, connection *client.Client, texts ...string) {
	t.Helper()
	for _, text := range texts {
		write := &pb.Write{}
		testutil.RequireNoError(t, prototext.Unmarshal([]byte(text), write))
		response, err := connection.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "error of "+text, response.Results[0].GetError().GetMessage(), "")
	}
}

const (
	provisionerWrite = `add_role {role: "provisioner" subject: "test-server:admin"}`
	deletionWrite    = `deprovision {kind: USER entry_id: "first"}`
	leaverItems      = "roles: [{role: admin, subject: u1}]"
)

func formatUserWrite(entryID, externalID, subject string, revision int) string {
	return fmt.Sprintf(
		`put_directory_entry {entry {kind: USER entry_id: %q external_id: %q name: %q target: %[3]q active: true revision: %d}}`,
		entryID, externalID, subject, revision)
}

func TestPlanFindsAReuseAtAReplicaThatListsNone(t *testing.T) {
	const firstID, secondID = "00u1111111abcdef", "00u2222222abcdef"
	const deactivation = `deprovision {kind: USER entry_id: "first" keep_entry: true}`
	newHire, reactivation := formatUserWrite("second", secondID, "u1", 0), formatUserWrite("first", firstID, "u1", 2)
	for name, testCase := range map[string]struct {
		writes  []string
		isReuse bool
	}{
		"one user":              {nil, false},
		"corrected external ID": {[]string{formatUserWrite("first", secondID, "u1", 1)}, false},
		"returning user":        {[]string{deactivation, reactivation, `confirm_person {subject: "u1" identity: RETURNING}`}, false},
		"reverted rename":       {[]string{formatUserWrite("first", firstID, "u2", 1), reactivation}, false},
		"deletion":              {[]string{deletionWrite, newHire, formatUserWrite("second", secondID, "u1", 1)}, true},
		"rename":                {[]string{formatUserWrite("first", firstID, "u2", 1), newHire}, true},
		"own letter case":       {[]string{formatUserWrite("first", firstID, "U1", 1)}, false},
		"other letter case":     {[]string{deletionWrite, formatUserWrite("second", secondID, "U1", 0)}, true},
		"reused entry":          {[]string{deactivation, formatUserWrite("first", secondID, "u1", 2)}, true},
		"confirmed new hire":    {[]string{deactivation, reactivation, `confirm_person {subject: "u1" identity: NEW_HIRE}`}, true},
	} {
		t.Run(name, func(t *testing.T) {
			address := startServer(t)
			connection, keepState := connectToAddress(t, address), func(*manifest.State) {}
			runWrites(t, connection, provisionerWrite, formatUserWrite("first", firstID, "u1", 0))
			runWrites(t, connection, testCase.writes...)
			expected := planItems(t, connection, leaverItems, keepState)
			testutil.RequireEqual(t, "a new replica lists a reuse", len(expected.Withheld) == 1, testCase.isReuse)

			plan := planItems(t, connectThroughOldReplica(t, address, 0), leaverItems, keepState)
			testutil.RequireEqual(t, "omissions", fmt.Sprint(plan.Withheld), fmt.Sprint(expected.Withheld))
			testutil.RequireEqual(t, "changes", len(plan.Changes), len(expected.Changes))
		})
	}
}

func TestReuseThatWasAcceptedAtAnOldReplicaStaysAccepted(t *testing.T) {
	address := startServer(t)
	connection, oldConnection := connectToAddress(t, address), connectThroughOldReplica(t, address, 0)
	runWrites(t, connection, provisionerWrite, formatUserWrite("first", "first", "u1", 0), deletionWrite,
		formatUserWrite("second", "second", "u1", 0))
	items := []manifest.Item{{Kind: manifest.Role, Spec: &pb.RoleBinding{Role: "admin", Subject: "u1"}}}
	state, err := manifest.ReadState(t.Context(), oldConnection, "x", items)
	testutil.RequireNoError(t, err)
	plan, err := manifest.NewPlan(state, items, manifest.Options{Owner: "x", AcceptReusedNames: true})
	testutil.RequireNoError(t, err)
	_, err = plan.Apply(t.Context(), oldConnection)
	testutil.RequireNoError(t, err)

	keepState := func(*manifest.State) {}
	testutil.RequireEqual(t, "writes of the next run", applyItems(t, oldConnection, leaverItems, keepState).CountWrites(), 0)
	plan = planItems(t, connection, leaverItems+"\ngrants: [{subject: u1, resource: a, actions: read}]", keepState)
	testutil.RequireEqual(t, "creations after the upgrade", len(plan.Changes), 1)
}

func TestPlanForManyUsersReadsTheAuditLogOfAnOldReplicaOnce(t *testing.T) {
	address := startServer(t)
	connection, keepState := connectToAddress(t, address), func(*manifest.State) {}
	runWrites(t, connection, provisionerWrite, formatUserWrite("first", "first", "u1", 0), deletionWrite,
		formatUserWrite("second", "second", "U1", 0))
	items := "roles:\n- {role: admin, subject: u1}\n"
	for index := range 40 {
		subject := fmt.Sprint("other", index)
		runWrites(t, connection, formatUserWrite(subject, subject, subject, 0))
		items += fmt.Sprintf("- {role: checker, subject: %s}\n", subject)
	}
	var searchCount atomic.Int64
	plan := planItems(t, connectThroughOldReplica(t, address, 0, func(method string) {
		if method == pb.AuditService_QueryAudit_FullMethodName {
			searchCount.Add(1)
		}
	}), items, keepState)
	testutil.RequireEqual(t, "count of omissions", len(plan.Withheld), 1)
	testutil.RequireEqual(t, "omissions", fmt.Sprint(plan.Withheld), fmt.Sprint(planItems(t, connection, items, keepState).Withheld))
	testutil.RequireEqual(t, "audit searches", searchCount.Load(), 2)
}
