package cli_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/cli"
)

// The test server refuses a past lookup once its time is over an hour after a removal that cascades.
func TestKnownIssueTestServerRefusesAPastLookupAfterAnHour(t *testing.T) {
	f := newApplyFixture(t)
	admin := f.connectAs("")
	result, err := admin.Grant(t.Context(),
		&pb.GrantRequest{Subject: "alice", Actions: []string{"read"}, Resource: "docs/a", Ttl: durationpb.New(24 * time.Hour)})
	testutil.RequireNoError(t, err)
	f.runCommands("revoke-subject alice")
	at := timestamppb.New(result.TimeFloor.AsTime().Add(10 * time.Minute))
	for range 7 {
		testutil.RequireNoError(t, f.server.AdvanceTime(10*time.Minute))
	}
	var output strings.Builder
	exitCode := cli.Run(
		[]string{"list-subjects", "read", "docs/a", "--at", at.AsTime().Format(time.RFC3339), "--plaintext", "--endpoint", f.address},
		strings.NewReader(""), &output, &output)
	testutil.ExpectFailure(t, "not all grants that a revocation", func() error {
		if exitCode != 0 || strings.Contains(output.String(), "alice") {
			return fmt.Errorf("exit code = %d and output = %q, expected 0 and no subject", exitCode, output.String())
		}
		return nil
	})
}

// A watch resumes from a cursor although its caller has lost a scope since, and so omits the revocations in that scope.
func TestKnownIssueResumedWatchIgnoresALostScope(t *testing.T) {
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
	testutil.ExpectFailure(t, "the watch has resumed", func() error {
		_, err := readFirstPage(page.Cursor)
		if err == nil {
			return errors.New("the watch has resumed, expected PERMISSION_DENIED")
		}
		if status.Code(err) == codes.PermissionDenied {
			return nil
		}
		return err
	})
}
