package test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

func issueCredentials(t *testing.T, cluster *devcluster.Cluster, subject string) devcluster.Credentials {
	t.Helper()
	credentials, err := cluster.IssueCredentials(subject)
	harness.RequireNoError(t, err)
	return credentials
}

func expectFailure(t *testing.T, failure *apierror.Error, expectedReason string) {
	t.Helper()
	if failure == nil || failure.Reason != expectedReason {
		t.Errorf("the call returned %v, expected %s", failure, expectedReason)
	}
}

// requireCheckEverywhere runs check at each caller, starting with callers[first].
func requireCheckEverywhere(callers []*harness.Caller, first int, check *pb.CheckRequest, expected pb.Reason) {
	for offset := range callers {
		callers[(first+offset)%len(callers)].RequireCheck(check, expected)
	}
}

func TestChecksEverywhereFollowAnAcknowledgedWrite(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	runOnEachInterface(t, func(t *testing.T, kind harness.Interface) {
		callers := harness.NewCallers(t, kind, cluster)
		for index, writer := range callers {
			check := harness.NewCheckRequest(t)
			if index == 0 {
				check.Consistency = pb.Consistency_CONSISTENCY_QUORUM
			}
			// The first check after each write goes to a node in another site.
			remote := index + 2
			writer.RequireCheck(check, pb.Reason_NO_GRANT)
			created := writer.RequireGrant(check)
			requireCheckEverywhere(callers, remote, check, pb.Reason_ALLOWED)
			writer.RequireWrite(&pb.RevokeRequest{GrantId: created.GetGrantId()})
			requireCheckEverywhere(callers, remote, check, pb.Reason_REVOKED)
		}
	})
}

func TestRevokeCascadesThroughDelegations(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	runOnEachInterface(t, func(t *testing.T, kind harness.Interface) {
		admin := harness.NewCaller(t, kind, cluster, "a1", cluster.Admin)
		delegatorCheck, delegateCheck := harness.NewCheckRequest(t), harness.NewCheckRequest(t)
		root := admin.RequireWrite(&pb.GrantRequest{
			Subject:         delegatorCheck.GetSubject(),
			Resource:        "reports/**",
			Actions:         []string{"read", "write"},
			Ttl:             durationpb.New(time.Hour),
			DelegationDepth: 1,
		}).GetGrant()

		delegator := harness.NewCaller(t, kind, cluster, "c1", issueCredentials(t, cluster, delegatorCheck.GetSubject()))
		child := delegator.RequireWrite(&pb.DelegateRequest{
			ParentGrantId: root.GetGrantId(), Subject: delegateCheck.GetSubject(), Resource: "reports/q1/**", Actions: []string{"read"},
		}).GetGrant()
		if !proto.Equal(child.GetExpiresAt(), root.GetExpiresAt()) || child.GetParentGrantId() != root.GetGrantId() {
			t.Errorf("the child is {%v}, expected the end and the ID of its parent {%v}", child, root)
		}
		if decision := admin.RequireCheck(delegateCheck, pb.Reason_ALLOWED); decision.GetGrantId() != child.GetGrantId() {
			t.Errorf("the check names grant %s, expected %s", decision.GetGrantId(), child.GetGrantId())
		}
		admin.RequireCheck(&pb.CheckRequest{Subject: delegateCheck.GetSubject(), Action: "write", Resource: "reports/q1"}, pb.Reason_NO_GRANT)
		admin.RequireCheck(&pb.CheckRequest{Subject: delegateCheck.GetSubject(), Action: "read", Resource: "reports/q10"}, pb.Reason_NO_GRANT)

		admin.RequireWrite(&pb.RevokeRequest{GrantId: root.GetGrantId()})
		delegator.RequireCheck(delegatorCheck, pb.Reason_REVOKED)
		admin.RequireCheck(delegateCheck, pb.Reason_REVOKED)
	})
}

func TestRetryAtAnotherNodeReturnsTheOriginalOutcome(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	runOnEachInterface(t, func(t *testing.T, kind harness.Interface) {
		callers := harness.NewCallers(t, kind, cluster)
		check := harness.NewCheckRequest(t)
		request := harness.NewGrantRequest(check)
		original := callers[0].RequireWrite(request)
		callers[1].RequireWrite(&pb.RevokeRequest{GrantId: original.GetGrant().GetGrantId()})

		if retried := callers[4].RequireWrite(request); !proto.Equal(retried, original) {
			t.Errorf("the retry returned {%v}, expected {%v}", retried, original)
		}
		request.Resource = "**"
		expectFailure(t, callers[2].Call(request, &pb.WriteResult{}), apierror.OperationIDReused)
		callers[4].RequireCheck(check, pb.Reason_REVOKED)
	})
}

func TestGrantAllowsOnlyWithinItsValidity(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	callers := harness.NewCallers(t, harness.GRPC, cluster)

	futureCheck := harness.NewCheckRequest(t)
	futureGrant := harness.NewGrantRequest(futureCheck)
	futureGrant.NotBefore = timestamppb.New(time.Now().Add(time.Hour))
	callers[0].RequireWrite(futureGrant)
	requireCheckEverywhere(callers, 0, futureCheck, pb.Reason_NOT_YET_VALID)

	check := harness.NewCheckRequest(t)
	request := harness.NewGrantRequest(check)
	request.Ttl = durationpb.New(time.Second)
	expiresAt := callers[0].RequireWrite(request).GetGrant().GetExpiresAt().AsTime()
	harness.WaitUntil(t, func() error {
		var pending error
		for _, caller := range callers {
			sentAt, response := time.Now(), &pb.CheckResponse{}
			failure := caller.Call(check, response)
			if failure != nil || (response.GetAllowed() && !sentAt.Before(expiresAt)) {
				t.Fatalf("a check sent at %s returned {%v}, %v; the grant expired at %s", sentAt, response, failure, expiresAt)
			}
			if response.GetReason() != pb.Reason_EXPIRED {
				pending = fmt.Errorf("the reason is %s, expected EXPIRED", response.GetReason())
			} else if time.Now().Before(expiresAt) {
				t.Fatalf("a check returned EXPIRED before %s", expiresAt)
			}
		}
		return pending
	})
}

func TestCallerWithoutARoleReachesOnlyItsOwnGrants(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	runOnEachInterface(t, func(t *testing.T, kind harness.Interface) {
		admin := harness.NewCaller(t, kind, cluster, "a1", cluster.Admin)
		ownCheck, otherCheck := harness.NewCheckRequest(t), harness.NewCheckRequest(t)
		ownGrant, otherGrant := admin.RequireGrant(ownCheck), admin.RequireGrant(otherCheck)

		user := harness.NewCaller(t, kind, cluster, "b1", issueCredentials(t, cluster, ownCheck.GetSubject()))
		user.RequireCheck(ownCheck, pb.Reason_ALLOWED)
		expectFailure(t, user.Call(otherCheck, &pb.CheckResponse{}), apierror.PermissionDenied)
		expectFailure(t, user.Call(harness.NewGrantRequest(ownCheck), &pb.WriteResult{}), apierror.PermissionDenied)
		expectFailure(t, user.Call(&pb.RevokeRequest{GrantId: otherGrant.GetGrantId()}, &pb.WriteResult{}), apierror.PermissionDenied)
		admin.RequireCheck(otherCheck, pb.Reason_ALLOWED)

		user.RequireWrite(&pb.RevokeRequest{GrantId: ownGrant.GetGrantId()})
		user.RequireCheck(ownCheck, pb.Reason_REVOKED)
	})
}

func TestOnlyProbesAndDiscoveryAreAnonymous(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	for _, kind := range []harness.Interface{harness.JSON, harness.GRPC} {
		anonymous := harness.NewCaller(t, kind, cluster, "a1", devcluster.Credentials{})
		check := harness.NewCheckRequest(t)
		expectFailure(t, anonymous.Call(check, &pb.CheckResponse{}), apierror.Unauthenticated)
		expectFailure(t, anonymous.Call(harness.NewGrantRequest(check), &pb.WriteResult{}), apierror.Unauthenticated)
	}
	anonymous := harness.NewJSONClient(t, cluster, "a1", devcluster.Credentials{})
	for path, expected := range map[string]int{
		"/healthz": http.StatusOK, "/readyz": http.StatusOK, "/v1/status": http.StatusUnauthorized, "/metrics": http.StatusUnauthorized,
		"/.well-known/authzen-configuration": http.StatusOK,
	} {
		if statusCode, body := sendUntilDecided(t, anonymous, http.MethodGet, path, ""); statusCode != expected {
			t.Errorf("GET %s returned %d %s, expected %d", path, statusCode, body, expected)
		}
	}
}

func TestBatchesListsAndRevokeSubjectThroughTheSDK(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	ctx := harness.NewContext(t)
	sdk := newSiteClient(t, cluster, "c")

	const grantCount = 250
	subject := harness.NewCheckRequest(t).GetSubject()
	batch, queries := &pb.BatchWriteRequest{}, make([]client.Query, grantCount)
	for index := range queries {
		queries[index] = client.Query{Subject: subject, Action: "read", Resource: fmt.Sprint("reports/", index)}
		request := harness.NewGrantRequest(&pb.CheckRequest{Subject: subject, Action: "read", Resource: queries[index].Resource})
		batch.Writes = append(batch.Writes, &pb.Write{Operation: &pb.Write_Grant{Grant: request}})
	}
	written, err := sdk.BatchWrite(ctx, batch)
	harness.RequireNoError(t, err)

	requireBatchCheck := func(expected pb.Reason) {
		t.Helper()
		for index, decision := range callUntilDecided(t, func(ctx context.Context) ([]client.Decision, error) {
			return sdk.BatchCheck(ctx,
				queries)
		}) {
			if result := written.GetResults()[index]; decision.Reason != expected || decision.GrantID != result.GetGrant().GetGrantId() {
				t.Fatalf("check %d returned %+v, expected %s for the write {%v}", index, decision, expected, result)
			}
		}
	}
	requireBatchCheck(pb.Reason_ALLOWED)

	listedIDs := map[string]bool{}
	for listed, err := range sdk.ListAllGrants(ctx, &pb.ListGrantsRequest{Subject: subject, PageSize: 100}) {
		harness.RequireNoError(t, err)
		listedIDs[listed.GetGrantId()] = true
	}
	if len(listedIDs) != grantCount {
		t.Errorf("listed %d grants, expected %d", len(listedIDs), grantCount)
	}

	_, err = sdk.RevokeSubject(ctx, &pb.RevokeSubjectRequest{Subject: subject})
	harness.RequireNoError(t, err)
	requireBatchCheck(pb.Reason_REVOKED)
}

// newSiteClient returns an admin's SDK client that can fail over to every node.
func newSiteClient(t *testing.T, cluster *devcluster.Cluster, site string) *client.Client {
	t.Helper()
	sdk, err := cluster.NewClient(site, cluster.Admin)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

// callUntilDecided repeats call while it cannot be decided. Any other error ends the test.
func callUntilDecided[T any](t *testing.T, call func(context.Context) (T, error)) (result T) {
	t.Helper()
	harness.WaitUntil(t, func() (err error) {
		if result, err = call(t.Context()); err != nil && !apierror.From(err).IsRetryable() {
			t.Fatal(err)
		}
		return err
	})
	return result
}

// sendUntilDecided repeats a request while its status code is 503.
func sendUntilDecided(t *testing.T, jsonClient *harness.JSONClient, method, path, requestBody string) (statusCode int, body []byte) {
	t.Helper()
	harness.WaitUntil(t, func() (err error) {
		statusCode, body, err = jsonClient.Send(t.Context(), method, path, requestBody)
		harness.RequireNoError(t, err)
		if statusCode == http.StatusServiceUnavailable {
			return harness.DecodeError(body)
		}
		return nil
	})
	return statusCode, body
}
