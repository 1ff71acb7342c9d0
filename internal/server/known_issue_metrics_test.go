package server

import (
	"errors"
	"net/http"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// staleBackend has not caught up, and its peers know that every caller is revoked.
type staleBackend struct{ *fakeBackend }

func (staleBackend) GetStatus() *pb.GetStatusResponse {
	return &pb.GetStatusResponse{Error: apierror.New(apierror.Lagging, "the replica is behind").ToProto()}
}

func (staleBackend) AuthenticateByPeers(*wire.Caller) *apierror.Error {
	return apierror.New(apierror.Unauthenticated, "the certificate is revoked")
}

func TestKnownIssueLaggingNodeServesMetricsToARevokedCaller(t *testing.T) {
	f := newFixture(t)
	client := f.startServer(staleBackend{f.backend}).newClient("service:a")
	statusCode, _ := client.sendHTTP(http.MethodGet, "/v1/status", nil)
	testutil.RequireEqual(t, "status code of /v1/status", statusCode, http.StatusUnauthorized)
	statusCode, _ = client.sendHTTP(http.MethodGet, "/metrics", nil)
	testutil.ExpectFailure(t, "got the metrics", func() error {
		if statusCode == http.StatusOK {
			return errors.New("the revoked caller got the metrics")
		}
		return nil
	})
}
