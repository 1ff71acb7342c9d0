package cli_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestWatchDoesNotResumeAfterTheLossOfAScope(t *testing.T) {
	f := newApplyFixture(t)
	f.runCommands("role add service checker --scope docs/** --scope wiki/**")
	connection, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	testutil.RequireNoError(t, err)
	defer connection.Close()
	readFirstPage := func(cursor string) (*pb.WatchResponse, error) {
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer subject=service"))
		defer cancel()
		stream, err := pb.NewAuditServiceClient(connection).Watch(ctx, &pb.WatchRequest{Cursor: cursor})
		testutil.RequireNoError(t, err)
		return stream.Recv()
	}
	page, err := readFirstPage("")
	testutil.RequireNoError(t, err)
	f.runCommands("role remove service checker --scope wiki/**")
	_, err = readFirstPage("")
	testutil.RequireNoError(t, err)
	_, err = readFirstPage(page.Cursor)
	testutil.RequireEqual(t, "code of the resumed watch", status.Code(err), codes.PermissionDenied)
}
