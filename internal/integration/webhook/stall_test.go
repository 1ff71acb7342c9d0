package webhook

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

type fixtureReplica struct {
	Replica
	fixture *statetest.Fixture
}

func (r fixtureReplica) Read(_ context.Context, _ *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	return query(r.fixture.NewReader(), r.fixture.GetInterval())
}

func TestFirstAttemptPrecedesTheRetriesOfOlderRequests(t *testing.T) {
	f := statetest.NewFixture(t)
	sender, err := NewSender(fixtureReplica{fixture: f}, Options{Secret: strings.Repeat("A", 32)})
	testutil.RequireNoError(t, err)
	newest := f.RequestAccess(1)
	for range 2 * maxAttemptsInFlight {
		sender.unfinished[newest.RequestId] = delivery{nextAttempt: time.Now().Add(-time.Second)}
		newest = f.ExpectWrite(newest.Requester, f.NewRequest(newest.EntitlementName), statetest.Succeeded).Request
	}
	var due []*pb.AccessRequest
	due, _, err = sender.readDueRequests(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the first due request", due[0].RequestId, newest.RequestId)
}

func TestRetryDoesNotReuseASilentConnection(t *testing.T) {
	addresses, cancelAttempts := make(chan string, 2), make(chan context.CancelFunc, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		addresses <- request.RemoteAddr
		(<-cancelAttempts)()
		<-request.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer func(previous http.RoundTripper) { http.DefaultTransport = previous }(http.DefaultTransport)
	http.DefaultTransport = server.Client().Transport
	target, err := newEndpoint(server.URL, strings.Repeat("A", 32))
	testutil.RequireNoError(t, err)
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		cancelAttempts <- cancel
		_, err := target.postMessage(ctx, "id", time.Now(), message{})
		testutil.RequireEqual(t, "error", err, context.Canceled)
	}
	if first, second := <-addresses, <-addresses; first == second {
		t.Fatalf("both attempts used the connection from %s", first)
	}
}
