//go:build integration

package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// webhookReceiver verifies each message, and counts its answers by message ID and status.
type webhookReceiver struct {
	t        *testing.T
	verifier *standardwebhooks.Webhook
	mutex    sync.Mutex
	status   int
	counts   map[string]int
}

func newWebhookReceiver(t *testing.T) *webhookReceiver {
	return &webhookReceiver{
		t:        t,
		verifier: requireValue(standardwebhooks.NewWebhook(webhookSecret))(t),
		status:   http.StatusOK,
		counts:   map[string]int{},
	}
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // The sender was killed.
	}
	if err := r.verifier.Verify(body, request.Header); err != nil {
		r.t.Errorf("message %s: %v", body, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[fmt.Sprint(request.Header.Get(standardwebhooks.HeaderWebhookID), r.status)]++
	writer.WriteHeader(r.status)
}

func (r *webhookReceiver) setStatus(status int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status = status
}

func (r *webhookReceiver) getCount(id string, status int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[fmt.Sprint(id, status)]
}

var webhookSecret = "whsec_" + strings.Repeat("k", 44)

// startWebhookCluster starts a cluster that posts to handler, and has the entitlements "orders" and, for break-glass, "emergency".
// The nodes named in omittedNodes lack the setting.
func startWebhookCluster(
	t *testing.T, handler http.Handler, omittedNodes ...string,
) (cluster *devcluster.Cluster, waitUntilNotified func(requestID string)) {
	endpoint := httptest.NewServer(handler)
	t.Cleanup(endpoint.Close)
	settings := &config.Webhook{URLFile: writeSecretFile(t, endpoint.URL), SecretFile: writeSecretFile(t, webhookSecret)}
	cluster = startConfiguredCluster(t, func(c *config.Config) {
		if !slices.Contains(omittedNodes, c.Node) {
			c.Webhook = settings
		}
	})
	admin := newCommandLine(t, cluster, "")
	admin.requireOutput("entitlement", "create", "orders", "read", "db/orders", "--requester", "user:alice", "--approver", "user:bob")
	admin.requireOutput("entitlement", "create", "emergency", "read", "db/orders", "--requester", "user:alice", "--break-glass")
	sdk := connectClient(t, cluster, cluster.Admin)
	return cluster, func(id string) {
		harness.WaitUntil(t, func() error {
			if response, err := sdk.GetRequest(t.Context(), &pb.GetRequestRequest{RequestId: id}); err != nil || response.Request.NotifiedAt != nil {
				return err
			}
			return fmt.Errorf("request %s has no notified_at", id)
		})
	}
}

func TestSlowWebhookGetsEachMessageOnceAndBreakGlassFirst(t *testing.T) {
	var received sync.Map
	breakGlassDelivered, releaseRoutine := context.WithCancel(t.Context())
	defer releaseRoutine()
	cluster, waitUntilNotified := startWebhookCluster(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		id := request.Header.Get(standardwebhooks.HeaderWebhookID)
		if _, isDuplicate := received.LoadOrStore(id, true); isDuplicate {
			t.Errorf("message %s arrived again", id)
		}
		time.Sleep(3500 * time.Millisecond)
		if !strings.Contains(string(body), "request.break_glass") {
			<-breakGlassDelivered.Done()
		}
	}))
	requester := newCommandLine(t, cluster, "user:alice")
	routineIDs := make([]string, 8)
	for index := range routineIDs {
		routineIDs[index] = requester.requireRequest("request", "orders", "routine").RequestId
	}
	harness.WaitUntil(t, func() error {
		if _, isReceived := received.Load(routineIDs[0]); !isReceived {
			return fmt.Errorf("message %s has not arrived", routineIDs[0])
		}
		return nil
	})
	waitUntilNotified(requester.requireRequest("request", "emergency", "outage").RequestId)
	releaseRoutine()
	for _, id := range routineIDs {
		waitUntilNotified(id)
	}
}

func TestWebhookIsDeliveredOnceAcrossAnOutageAndALeaderChange(t *testing.T) {
	receiver := newWebhookReceiver(t)
	cluster, waitUntilNotified := startWebhookCluster(t, receiver)
	requester := newCommandLine(t, cluster, "user:alice")
	delivered := requester.requireRequest("request", "orders", "<!channel>").RequestId
	waitUntilNotified(delivered)

	receiver.setStatus(http.StatusServiceUnavailable)
	delayed := requester.requireRequest("request", "emergency", "outage").RequestId
	canceled := requester.requireRequest("cancel", requester.requireRequest("request", "orders", "mistake").RequestId).RequestId
	harness.WaitUntil(t, func() error {
		if count := receiver.getCount(delayed, http.StatusServiceUnavailable); count < 2 {
			return fmt.Errorf("%d attempts, expected a retry", count)
		}
		return nil
	})
	harness.RequireNoError(t, cluster.Kill(harness.NewContext(t), requireValue(cluster.GetLeader(harness.NewContext(t)))(t)))
	receiver.setStatus(http.StatusOK)
	later := requester.requireRequest("request", "orders", "after the election").RequestId
	waitUntilNotified(delayed)
	waitUntilNotified(later)
	for id, expected := range map[string]int{delivered: 1, delayed: 1, canceled: 0, later: 1} {
		testutil.RequireEqual(t, "deliveries of "+id, receiver.getCount(id, http.StatusOK), expected)
	}
}

func TestWebhookReportsOutcomesOnceAcrossALeaderChange(t *testing.T) {
	harness.RunInParallel(t)
	receiver := newWebhookReceiver(t)
	cluster, waitUntilNotified := startWebhookCluster(t, receiver)
	requester, approver := newCommandLine(t, cluster, "user:alice"), newCommandLine(t, cluster, "user:bob")
	approved := requester.requireRequest("request", "orders", "incident").RequestId
	waitUntilNotified(approved)

	receiver.setStatus(http.StatusServiceUnavailable)
	approver.requireOutput("approve", approved)
	denied := requester.requireRequest("request", "orders", "curiosity").RequestId
	approver.requireOutput("deny", denied)
	harness.RequireNoError(t, cluster.Kill(harness.NewContext(t), requireValue(cluster.GetLeader(harness.NewContext(t)))(t)))
	receiver.setStatus(http.StatusOK)
	for _, id := range []string{approved, denied} {
		harness.WaitUntil(t, func() error {
			if requester.requireRequest("requests", "get", id).OutcomeNotifiedAt == nil {
				return fmt.Errorf("request %s has no outcome_notified_at", id)
			}
			return nil
		})
		testutil.RequireEqual(t, "deliveries of the outcome of "+id, receiver.getCount(id+"_outcome", http.StatusOK), 1)
	}
}

func TestWebhookOfASingleVoterIsDeliveredUnderAnyLeader(t *testing.T) {
	receiver := newWebhookReceiver(t)
	cluster, waitUntilNotified := startWebhookCluster(t, receiver, "a1", "a2", "b1", "b2")
	id := newCommandLine(t, cluster, "user:alice").requireRequest("request", "emergency", "outage").RequestId
	waitUntilNotified(id)
	t.Log("the leader is", requireValue(cluster.GetStatus(t.Context(), "c1"))(t).Leader)
	if receiver.getCount(id, http.StatusOK) == 0 {
		t.Errorf("message %s has not arrived", id)
	}
}
