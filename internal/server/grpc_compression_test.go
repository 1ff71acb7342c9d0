package server

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/rpc"
)

func TestGzipCallsAreServedWithinTheRequestLimit(t *testing.T) {
	client, useGzip := startFixture(t).newClient("service:a"), grpc.UseCompressor("gzip")
	response, err := client.Check(t.Context(), newCheckRequest("allowed/x"), useGzip)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "allowed", response.Allowed, true)

	// Random names keep the compressed batch above admission.MaxSmallBytes.
	batch := &pb.BatchCheckRequest{}
	for range 1000 {
		batch.Checks = append(batch.Checks, newCheckRequest("allowed/"+rand.Text()+rand.Text()+rand.Text()+rand.Text()+rand.Text()))
	}
	results, err := client.BatchCheck(t.Context(), batch, useGzip)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "result count", len(results.Results), len(batch.Checks))

	stream, err := client.CheckStream(t.Context(), useGzip)
	testutil.RequireNoError(t, err)
	for range 2 {
		testutil.RequireNoError(t, stream.Send(&pb.CheckStreamRequest{Checks: batch.Checks[:1]}))
		answer, err := stream.Recv()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "streamed result count", len(answer.Results), 1)
	}

	_, err = client.Check(t.Context(), newCheckRequest(strings.Repeat("x", rpc.MaxRequestBytes)), useGzip)
	testutil.RequireEqual(t, "refusal", strings.Contains(fmt.Sprint(err), rpc.NewRequestSizeError(rpc.MaxRequestBytes).Message), true)
}
