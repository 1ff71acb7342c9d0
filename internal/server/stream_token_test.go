package server

import (
	"context"
	"io"
	"math"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// Such streams would spend the share of memory that their subject needs with its next token.
func TestIdleStreamsEndWithTheirToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// A token is the hour of its expiry.
	f.options.VerifyToken = func(_ context.Context, token string) (*wire.Caller, *apierror.Error) {
		return &wire.Caller{Subject: "user:a", NotAfterUnixNanos: int64(requireValue(strconv.Atoi(token))) * int64(time.Hour)}, nil
	}
	client := f.startServer(f.backend).newClientWithChain()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	expiring := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer 1")
	checks := testStream{requireValue(client.CheckStream(expiring)), t}
	lasting := testStream{requireValue(client.CheckStream(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer 3"))), t}
	direct, socket := openDirectStream(t, client, "Bearer 1")
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	for _, stream := range []testStream{checks, lasting, direct} {
		stream.sendChecks(1, "allowed/x")
		stream.requireResults("1 ALLOWED")
	}
	reflection := requireValue(reflectionpb.NewServerReflectionClient(client.connection).ServerReflectionInfo(expiring))
	testutil.RequireNoError(t, reflection.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{
			FileContainingSymbol: pb.PermissionService_ServiceDesc.ServiceName,
		},
	}))
	requireValue(reflection.Recv())
	f.waitForUsedBytes(1, math.MaxInt)

	f.backend.floor.Store(int64(2 * time.Hour))
	_, err := checks.Recv()
	requireReason(t, err, apierror.Unauthenticated)
	_, err = reflection.Recv()
	requireReason(t, err, apierror.Unauthenticated)
	_, err = io.Copy(io.Discard, socket)
	testutil.RequireNoError(t, err)
	lasting.sendChecks(2, "allowed/x")
	lasting.requireResults("2 ALLOWED")
	cancel()
	f.waitForUsedBytes(0, 0)
}
