//go:build integration

package sdk

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func (f *fixture) grantStream(t *testing.T, ttl time.Duration) *pb.Grant {
	t.Helper()
	request := newGrantRequest(t, "reports/stream")
	request.Ttl = durationpb.New(ttl)
	result, err := f.admin.Grant(t.Context(), request)
	harness.RequireNoError(t, err)
	return result.GetGrant()
}

// openStream returns a response body that the service never ends by itself. It has a line about every 20 ms.
func (f *fixture) openStream(t *testing.T, directory string) *bufio.Reader {
	t.Helper()
	request, err := http.NewRequestWithContext(harness.NewContext(t), http.MethodGet, f.baseURL+"/"+directory+"/stream", nil)
	harness.RequireNoError(t, err)
	request.Header.Set("X-Subject", t.Name())
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	testutil.RequireEqual(t, "HTTP status", response.StatusCode, http.StatusOK)
	return bufio.NewReader(response.Body)
}

func requireBrokenStream(t *testing.T, stream io.Reader, description string) {
	t.Helper()
	if _, err := io.Copy(io.Discard, stream); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("%s, the response ended with %v; expected a broken connection", description, err)
	}
}

func (f *fixture) testResponseEndsWithItsAccess(t *testing.T) {
	revokeGrant := func(grant *pb.Grant) {
		_, err := f.admin.Revoke(t.Context(), &pb.RevokeRequest{GrantId: grant.GetGrantId()})
		harness.RequireNoError(t, err)
	}
	first := f.grantStream(t, time.Hour)
	stream, second := f.openStream(t, "reports"), f.grantStream(t, time.Hour)
	revokeGrant(first)
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
		if _, err := stream.ReadString('\n'); err != nil {
			t.Fatalf("the response has ended although another grant allows it: %v", err)
		}
	}
	revokeGrant(second)
	requireBrokenStream(t, stream, "after the revoke")

	first = f.grantStream(t, time.Hour)
	stream = f.openStream(t, "reports")
	f.grantStream(t, 2*time.Second)
	revokeGrant(first)
	requireBrokenStream(t, stream, "after the expiry")

	if f.name == "java" { // Its servlet completes the asynchronous response after any failure.
		first = f.grantStream(t, time.Hour)
		stream = f.openStream(t, "async")
		revokeGrant(first)
		requireBrokenStream(t, stream, "after the revoke of an asynchronous request")
	}
}
