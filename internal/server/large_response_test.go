package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// constantResultBackend answers every write with result.
type constantResultBackend struct {
	*fakeBackend
	summary *tables.Summary
	result  *pb.WriteResult
}

func (b constantResultBackend) GetSummary() *tables.Summary { return b.summary }

func (b constantResultBackend) Write(_ context.Context, _ *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	return slices.Repeat([]*pb.WriteResult{b.result}, len(writes)), nil
}

func TestResponseToWritesFitsTheClientsLimit(t *testing.T) {
	machine := requireValue(state.Open(requireValue(memorykv.NewVolume().Open("state", kv.ProfileState)), state.Options{}))
	requireValue(machine.Apply([]state.Entry{{Index: 1, Data: statetest.NewFirstEntry()}}))
	text := strings.Repeat("x", 600)
	granted := &pb.WriteResult{Index: 7, Grant: &pb.Grant{GrantId: testGrantID.String(), Resource: text, Actions: []string{"read"}}}
	revocation := newSubjectRevocation("user:b")
	step := &pb.AtomicStep{Operation: &pb.AtomicStep_CreateGroup{CreateGroup: &pb.CreateGroupRequest{Group: "sre"}}}
	atomic := &pb.Write{Operation: &pb.Write_AtomicWrite{
		AtomicWrite: &pb.AtomicWriteRequest{OperationId: newOperationID(), Writes: []*pb.AtomicStep{step}},
	}}
	for name, test := range map[string]struct {
		write        *pb.Write
		result       *pb.WriteResult
		keepsGrantID bool
	}{
		"grants":        {revocation, granted, true},
		"errors":        {revocation, &pb.WriteResult{Error: apierror.New(apierror.NotFound, "%s", text).ToProto()}, false},
		"atomic writes": {atomic, &pb.WriteResult{Index: 7, Results: []*pb.WriteResult{{Grant: &pb.Grant{GrantId: text}}}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, batch := newFixture(t), &pb.BatchWriteRequest{Writes: slices.Repeat([]*pb.Write{test.write}, codec.MaxBatchItems)}
			c := f.startServer(constantResultBackend{f.backend, machine.GetSummary(), test.result}).newClient("user:a")
			results := requireValue(c.BatchWrite(t.Context(), batch)).Results
			testutil.RequireEqual(t, "the number of results", len(results), len(batch.Writes))
			testutil.RequireEqual(t, "the first result is abbreviated", results[0].GetAbbreviated(), false)
			for _, result := range results {
				isComplete := result.SizeVT() == test.result.SizeVT()
				if result.Index != test.result.Index || result.Error.GetReason() != test.result.Error.GetReason() ||
					test.keepsGrantID && result.Grant.GetGrantId() != granted.Grant.GrantId || result.GetAbbreviated() == isComplete {
					t.Fatalf("result = %v, expected the outcome of %.100v, and a mark unless it is complete", result, test.result)
				}
			}
			const maxBytes = 64 << 20
			declared := metadata.AppendToOutgoingContext(t.Context(), model.MaxResponseBytesHeader, fmt.Sprint(maxBytes))
			results = requireValue(c.BatchWrite(declared, batch, grpc.MaxCallRecvMsgSize(maxBytes))).Results
			testutil.RequireEqual(t, "a result is abbreviated", slices.ContainsFunc(results, (*pb.WriteResult).GetAbbreviated), false)
		})
	}
}
