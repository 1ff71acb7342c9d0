//go:build integration || race

package test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestWatchResumesOnAnotherReplicaWithoutGapOrDuplicate(t *testing.T) {
	cluster, ctx := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}), harness.NewContext(t)
	admin := connectClient(t, cluster, cluster.Admin)
	settings := cluster.GetClientConfig("c", cluster.Admin)
	settings.CallTimeout = harness.Timeout
	watcher := requireValue(client.New(settings))(t)
	defer watcher.Close()
	harness.RequireNoError(t, watcher.WaitUntilReady(ctx))
	receive, stop := iter.Pull2(watcher.Watch(ctx, ""))
	defer stop()
	_, err, _ := receive()
	harness.RequireNoError(t, err)

	var expected, actual []string
	issueGrant := func(ttl time.Duration) string {
		request := &pb.GrantRequest{Subject: "user:a", Resource: "a", Actions: []string{"read"}, Ttl: durationpb.New(ttl)}
		id := requireValue(admin.Grant(ctx, request))(t).GetGrant().GetGrantId()
		expected = append(expected, "GRANT_CREATED "+id)
		return id
	}
	receiveExpected := func() {
		for len(actual) < len(expected) {
			response, err, _ := receive()
			harness.RequireNoError(t, err)
			for _, event := range response.GetEvents() {
				actual = append(actual, event.GetChange().GetKind().String()+" "+event.GetChange().GetGrantId())
			}
		}
	}
	first := issueGrant(time.Hour)
	receiveExpected()
	harness.RequireNoError(t, cluster.Kill(ctx, "c1"))
	requireValue(admin.Revoke(ctx, &pb.RevokeRequest{GrantId: first}))(t)
	expected = append(expected, "GRANT_REVOKED "+first)
	expiringGrantID := issueGrant(300 * time.Millisecond)
	expected = append(expected, "GRANT_EXPIRED "+expiringGrantID)
	if receiveExpected(); !slices.Equal(actual, expected) {
		t.Errorf("events = %q, expected %q", actual, expected)
	}
}
