package test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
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

// expectRefusal checks that failure is a 4xx with the reason, and that its message holds each fragment.
func expectRefusal(t *testing.T, failure *apierror.Error, reason string, fragments ...string) {
	t.Helper()
	if failure == nil || failure.Reason != reason || failure.GetHTTPStatus()/100 != 4 {
		t.Errorf("the call returned %v, expected %s with %q", failure, reason, fragments)
		return
	}
	for _, fragment := range fragments {
		if !strings.Contains(failure.Message, fragment) {
			t.Errorf("the message %q lacks %q", failure.Message, fragment)
		}
	}
}

func expectNoGrants(t *testing.T, cluster *devcluster.Cluster, filter *pb.ListGrantsRequest) {
	t.Helper()
	filter.IncludeInactive = true
	sdk := newSiteClient(t, cluster, "a")
	page := callUntilDecided(t, func(ctx context.Context) (*pb.ListGrantsResponse, error) { return sdk.ListGrants(ctx, filter) })
	if len(page.GetGrants()) > 0 {
		t.Errorf("refused requests created %v", page.GetGrants())
	}
}

func listActions(count int) []string {
	actions := make([]string, count)
	for index := range actions {
		actions[index] = fmt.Sprint("action", index)
	}
	return actions
}

func TestInvalidGrantIsRefusedByNameAndChangesNothing(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	start := time.Date(2100, 1, 2, 0, 0, 0, 0, time.UTC)
	cases := []struct {
		edit      func(*pb.GrantRequest)
		reason    string
		fragments []string
	}{
		{func(r *pb.GrantRequest) { r.Resource = "a//b" }, apierror.InvalidArgument, []string{"resource", "a//b"}},
		{func(r *pb.GrantRequest) { r.Resource = "a/../b" }, apierror.InvalidArgument, []string{"resource", "a/../b"}},
		{func(r *pb.GrantRequest) { r.Resource = "a/**/b" }, apierror.InvalidArgument, []string{"resource", "a/**/b"}},
		{func(r *pb.GrantRequest) { r.Resource = "a/\nb" }, apierror.InvalidArgument, []string{"resource", "U+000A"}},
		{func(r *pb.GrantRequest) { r.Ttl = durationpb.New(-time.Minute) }, apierror.InvalidArgument, []string{"ttl", "-1m"}},
		{func(r *pb.GrantRequest) { r.Ttl = nil }, apierror.InvalidArgument, []string{"ttl"}},
		{func(r *pb.GrantRequest) {
			r.Ttl, r.NotBefore, r.ExpiresAt = nil, timestamppb.New(start), timestamppb.New(start.Add(-time.Hour))
		}, apierror.InvalidArgument, []string{"expires_at", "2100-01-01T23:00:00"}},
		{func(r *pb.GrantRequest) { r.Subject = strings.Repeat("s", 513) }, apierror.LimitExceeded, []string{"subject", "513", "512"}},
		{func(r *pb.GrantRequest) { r.Resource = strings.Repeat("r", 2049) }, apierror.LimitExceeded, []string{"resource", "2049", "2048"}},
		{func(r *pb.GrantRequest) { r.Resource = strings.Repeat("r/", 64) + "r" }, apierror.LimitExceeded, []string{"resource", "65", "64"}},
		{func(r *pb.GrantRequest) { r.Actions = listActions(65) }, apierror.LimitExceeded, []string{"actions", "65", "64"}},
		{func(r *pb.GrantRequest) { r.DelegationDepth = 33 }, apierror.LimitExceeded, []string{"delegation_depth", "33", "32"}},
		{func(r *pb.GrantRequest) { r.OperationId = "retry-1" }, apierror.OperationIDInvalid, []string{"operation_id", "retry-1"}},
		{
			func(r *pb.GrantRequest) { r.OperationId = harness.NewOperationIDAt(time.Now().Add(time.Hour)) },
			apierror.OperationIDSkewed,
			[]string{"operation_id"},
		},
		{
			func(r *pb.GrantRequest) { r.OperationId = harness.NewOperationIDAt(time.Now().Add(-2 * time.Hour)) },
			apierror.RetryWindowClosed,
			[]string{"operation_id"},
		},
	}
	runOnEachInterface(t, func(t *testing.T, kind harness.Interface) {
		admin := harness.NewCaller(t, kind, cluster, "b2", cluster.Admin)
		check := harness.NewCheckRequest(t)
		for _, test := range cases {
			request := harness.NewGrantRequest(check)
			test.edit(request)
			expectRefusal(t, admin.Call(request, &pb.WriteResult{}), test.reason, test.fragments...)
		}
		for _, resource := range []string{"reports/**", "reports/", "./reports"} {
			request := &pb.CheckRequest{Subject: check.GetSubject(), Action: "read", Resource: resource}
			expectRefusal(t, admin.Call(request, &pb.CheckResponse{}), apierror.InvalidArgument, "resource", resource)
		}
		expectRefusal(t, admin.Call(&pb.RevokeRequest{GrantId: "grant-7"}, &pb.WriteResult{}), apierror.InvalidArgument, "grant_id", "grant-7")
		expectNoGrants(t, cluster, &pb.ListGrantsRequest{Subject: check.GetSubject()})
	})
}

func TestGrantAtEveryLimitIsAccepted(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	runOnEachInterface(t, func(t *testing.T, kind harness.Interface) {
		check := harness.NewCheckRequest(t)
		check.Subject += strings.Repeat("s", 512-len(check.GetSubject()))
		check.Resource = strings.Repeat(strings.Repeat("r", 31)+"/", 63) + strings.Repeat("r", 32)
		check.Action = "action63"
		request := harness.NewGrantRequest(check)
		request.Actions, request.DelegationDepth = listActions(64), 32

		admin := harness.NewCaller(t, kind, cluster, "a2", cluster.Admin)
		admin.RequireWrite(request)
		admin.RequireCheck(check, pb.Reason_ALLOWED)
	})
}

func TestWideningDelegationIsRefusedNotTrimmed(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	runOnEachInterface(t, func(t *testing.T, kind harness.Interface) {
		rootRequest := harness.NewGrantRequest(harness.NewCheckRequest(t))
		rootRequest.Resource, rootRequest.DelegationDepth = "reports/**", 1
		root := harness.NewCaller(t, kind, cluster, "a1", cluster.Admin).RequireWrite(rootRequest).GetGrant()
		delegator := harness.NewCaller(t, kind, cluster, "b1", issueCredentials(t, cluster, root.GetSubject()))

		for _, test := range []struct {
			widening  *pb.DelegateRequest
			fragments []string
		}{
			{&pb.DelegateRequest{Resource: "reportsx/**"}, []string{"resource", "reportsx/**"}},
			{&pb.DelegateRequest{Actions: []string{"delete"}}, []string{"actions", "delete"}},
			{&pb.DelegateRequest{Ttl: durationpb.New(2 * time.Hour)}, []string{"ttl"}},
			{&pb.DelegateRequest{NotBefore: timestamppb.New(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))}, []string{"not_before", "2020-01-01"}},
			{&pb.DelegateRequest{DelegationDepth: 1}, []string{"delegation_depth", "1"}},
		} {
			request := &pb.DelegateRequest{ParentGrantId: root.GetGrantId(), Subject: "user:bob", Resource: "reports/q1", Actions: []string{"read"}}
			proto.Merge(request, test.widening)
			expectRefusal(t, delegator.Call(request, &pb.WriteResult{}), apierror.DelegationWidens, test.fragments...)
		}
		expectNoGrants(t, cluster, &pb.ListGrantsRequest{ParentGrantId: root.GetGrantId()})
	})
}

func TestMalformedJSONIsRefusedByNameAndChangesNothing(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	admin := harness.NewJSONClient(t, cluster, "c1", cluster.Admin)
	subject := harness.NewCheckRequest(t).GetSubject()
	formatGrant := func(lastFields string) string {
		return fmt.Sprintf(
			`{"operation_id": %q, "subject": %q, "resource": "a", "actions": ["read"], %s`,
			client.NewOperationID(),
			subject,
			lastFields,
		)
	}
	formatBatch := func(field, item string) string {
		return fmt.Sprintf(`{%q: [%s%s]}`, field, strings.Repeat(item+",", 10_000), item)
	}
	for _, test := range []struct {
		path, body, reason string
		fragments          []string
	}{
		{"/v1/grant", formatGrant(`"ttl": "900s"`), apierror.InvalidArgument, nil},
		{"/v1/grant", formatGrant(`"ttl": "900s"} {}`), apierror.InvalidArgument, nil},
		{"/v1/grant", formatGrant(`"ttl": "900s", "expires": "never"}`), apierror.InvalidArgument, []string{"expires"}},
		{"/v1/grant", formatGrant(`"ttl": "900s", "subject": "user:bob"}`), apierror.InvalidArgument, []string{"subject"}},
		{"/v1/grant", formatGrant(`"ttl": "soon"}`), apierror.InvalidArgument, []string{"ttl", "soon"}},
		{"/v1/grant", formatGrant(`"expires_at": "tomorrow"}`), apierror.InvalidArgument, []string{"expires_at", "tomorrow"}},
		{"/v1/grant", formatGrant(`"ttl": "900s", "delegation_depth": -1}`), apierror.InvalidArgument, []string{"delegation_depth", "-1"}},
		{"/v1/check", `{"subject": 7, "action": "read", "resource": "a"}`, apierror.InvalidArgument, []string{"subject", "7"}},
		{
			"/v1/check", `{"subject": "s", "action": "read", "resource": "a", "consistency": "EVENTUAL"}`, apierror.InvalidArgument,
			[]string{"consistency", "EVENTUAL"},
		},
		{"/v1/check", strings.Repeat("[", 100_000), apierror.LimitExceeded, []string{"nesting"}},
		{
			"/v1/batch-check", formatBatch("checks", `{"subject": "s", "action": "read", "resource": "a"}`), apierror.LimitExceeded,
			[]string{"checks", "10000"},
		},
		{
			"/v1/batch-write", formatBatch("writes", `{"grant": `+formatGrant(`"ttl": "900s"}}`)), apierror.LimitExceeded,
			[]string{"writes", "10000"},
		},
	} {
		statusCode, body := sendUntilDecided(t, admin, http.MethodPost, test.path, test.body)
		if statusCode != http.StatusBadRequest {
			t.Errorf("POST %s %.200s returned %d, expected 400", test.path, test.body, statusCode)
		}
		expectRefusal(t, harness.DecodeError(body), test.reason, test.fragments...)
	}
	expectNoGrants(t, cluster, &pb.ListGrantsRequest{Subject: subject})

	// The same body without a defect shows that the refusals above were for the defects.
	if statusCode, body := sendUntilDecided(
		t,
		admin,
		http.MethodPost,
		"/v1/grant",
		"\ufeff"+formatGrant("\"ttl\": \"900s\"}\r\n"),
	); statusCode != http.StatusOK {
		t.Errorf("a valid grant with a byte order mark and CRLF returned %d %s", statusCode, body)
	}
}
