package server

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/httpapi"
	"polaris.example/grantd/internal/server/rpc"
)

func newGrantRequest(resource, reason string) *pb.GrantRequest {
	return &pb.GrantRequest{
		OperationId: testOperationID,
		Subject:     "user:a",
		Resource:    resource,
		Actions:     []string{"read"},
		Ttl:         durationpb.New(time.Minute),
		Reason:      reason,
	}
}

func newGrantWrite(resource, reason string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Grant{Grant: newGrantRequest(resource, reason)}}
}

func TestJSONCheckBodies(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	const basis = `"index":"10","interval":{"earliest":"1970-01-01T00:00:01Z","latest":"1970-01-01T00:00:02Z"}}`
	allowed := `{"allowed":true,"reason":"ALLOWED","grant_id":"` + testGrantID.String() + `","expires_at":"1970-01-01T00:00:03Z",` + basis
	denied := `{"allowed":false,"reason":"NO_GRANT","grant_id":"",` + basis
	deniedCheck := strings.Replace(plainCheck, "allowed", "other", 1)
	for _, test := range []struct{ path, body, expected string }{
		{"/v1/check", plainCheck, allowed},
		{"/v1/check", "\ufeff" + plainCheck + "\r\n", allowed},
		{"/v1/check", strings.Replace(plainCheck, "/", `\/`, 1), allowed},
		{"/v1/check", deniedCheck, denied},
		{"/v1/batch-check", `{"checks":[` + deniedCheck + "," + plainCheck + `]}`, `{"results":[` + denied + "," + allowed + `]}`},
		{"/v1/batch-check", `{}`, `{"results":[]}`},
	} {
		if statusCode, body := client.postJSON(test.path, test.body); statusCode != http.StatusOK || body != test.expected {
			t.Errorf("%s %q: %d %s, expected %s", test.path, test.body, statusCode, body, test.expected)
		}
	}
}

func TestJSONErrors(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	badCheck := strings.Replace(plainCheck, "/", "//", 1)
	for _, test := range []struct {
		method, path, body string
		statusCode         int
		reason, excerpt    string
	}{
		{"POST", "/v1/check", `{"subject"`, 400, apierror.InvalidArgument, "body: malformed JSON"},
		{"POST", "/v1/check", ``, 400, apierror.InvalidArgument, "subject: "},
		{"POST", "/v1/check", strings.Replace(plainCheck, "allowed", "failing", 1), 503, apierror.NoQuorum, "no majority"},
		{"POST", "/v1/check?consistency=1", plainCheck, 400, apierror.InvalidArgument, `query: "consistency=1"`},
		{"POST", "/v1/check", strings.Repeat(" ", rpc.MaxRequestBytes+1), 400, apierror.LimitExceeded, "1048576 bytes"},
		{
			"POST", "/v1/batch-check", `{"checks":[` + plainCheck + "," + badCheck + `]}`, 400, apierror.InvalidArgument,
			`checks[1].resource: "allowed//x"`,
		},
		{"POST", "/v1/explain", badCheck, 400, apierror.InvalidArgument, "resource: "},
		{"POST", "/v1/revoke-subject", `{"subjects":[]}`, 400, apierror.InvalidArgument, `unknown field "subjects"`},
		{"POST", "/v1/revoke", `{"operation_id":"1"}`, 400, apierror.OperationIDInvalid, "operation_id"},
		{"GET", "/v1/check", ``, 405, apierror.InvalidArgument, "expected POST"},
		{"POST", "/v1/checks", ``, 404, apierror.NotFound, `"/v1/checks"`},
	} {
		statusCode, body := client.sendHTTP(test.method, test.path, strings.NewReader(test.body))
		if err := parseErrorBody(
			t,
			body,
		); statusCode != test.statusCode || err.GetReason() != test.reason ||
			!strings.Contains(err.GetMessage(), test.excerpt) {
			t.Errorf("%s %s: %d %s, expected %d %s with %q", test.method, test.path, statusCode, body, test.statusCode, test.reason, test.excerpt)
		}
	}

	// MultiReader hides the length, so the body is chunked.
	_, body := client.sendHTTP(http.MethodPost, "/v1/check", io.MultiReader(strings.NewReader(strings.Repeat(" ", rpc.MaxRequestBytes+1))))
	if reason := parseErrorBody(t, body).GetReason(); reason != apierror.LimitExceeded {
		t.Errorf("chunked body over the limit: %s", body)
	}
	if statusCode, body := client.postJSON("/v1/check", plainCheck, "Sec-Fetch-Site", "cross-site"); statusCode != http.StatusForbidden {
		t.Errorf("cross-origin request: %d %s", statusCode, body)
	}
}

func TestEveryMethodIsImplementedOnBothTransports(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	for _, description := range rpc.Services {
		for _, method := range description.Methods {
			path := httpapi.GetMethodPath(method.MethodName)
			statusCode, body := client.postJSON(path, "{}")
			if statusCode != http.StatusOK && statusCode != http.StatusBadRequest &&
				(statusCode != http.StatusForbidden || method.MethodName != "StageNode") {
				t.Errorf("%s: %d %s", path, statusCode, body)
			}
			err := client.connection.Invoke(
				t.Context(),
				"/"+description.ServiceName+"/"+method.MethodName,
				&pb.GetStatusRequest{},
				&pb.GetStatusRequest{},
			)
			if (err == nil) != (statusCode == http.StatusOK) || err != nil && apierror.From(err).Reason != parseErrorBody(t, body).GetReason() {
				t.Errorf("%s: gRPC error %v, but JSON answered %s", method.MethodName, err, body)
			}
		}
	}
}

func TestGRPCChecks(t *testing.T) {
	f := startFixture(t)
	client := f.newClient("service:a")
	close(f.backend.resumeWaiters)
	response := requireValue(client.Check(t.Context(), newCheckRequest("waiting/x")))
	if !response.GetAllowed() || response.GetGrantId() != testGrantID.String() || response.GetIndex() != 11 {
		t.Errorf("Check = %v", response)
	}

	request := &pb.BatchCheckRequest{Checks: []*pb.CheckRequest{newCheckRequest("waiting/x"), newCheckRequest("other")}}
	results := requireValue(client.BatchCheck(t.Context(), request)).GetResults()
	if len(results) != 2 || !results[0].GetAllowed() || results[1].GetReason() != pb.Reason_NO_GRANT || results[1].GetIndex() != 10 {
		t.Errorf("BatchCheck = %v", results)
	}
	request.Checks = append(request.Checks, newCheckRequest("failing/x"))
	_, err := client.BatchCheck(t.Context(), request)
	requireReason(t, err, apierror.NoQuorum)

	malformed := wrapperspb.Double(1) // Its field 1 has another wire type than a subject.
	requireReason(
		t,
		client.connection.Invoke(t.Context(), pb.PermissionService_Check_FullMethodName, malformed, response),
		apierror.InvalidArgument,
	)
	_, err = client.Check(t.Context(), newCheckRequest(strings.Repeat("x", rpc.MaxRequestBytes)))
	requireReason(t, err, apierror.LimitExceeded)
}

func TestWriteFailures(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	results := requireValue(client.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{
		newGrantWrite("a//b", ""), newGrantWrite("a", ""), {}, newGrantWrite("a", "failing"), newGrantWrite("a", ""),
	}})).GetResults()
	expectedReasons := []string{apierror.InvalidArgument, "", apierror.InvalidArgument, apierror.OperationIDReused, ""}
	for index, expectedIndex := range []uint64{0, 100, 0, 0, 102} {
		if result := results[index]; result.GetIndex() != expectedIndex || result.GetError().GetReason() != expectedReasons[index] {
			t.Errorf("results[%d] = %v, expected index %d and reason %q", index, result, expectedIndex, expectedReasons[index])
		}
	}
	_, err := client.Grant(t.Context(), newGrantRequest("a", "failing"))
	requireReason(t, err, apierror.OperationIDReused)
}

func TestGrantBacklogShedsOnlyThatCallersGrants(t *testing.T) {
	f := startFixtureWithMemory(t, 320<<10) // A grant holds 9 KiB.
	noisy := f.newClient("service:noisy")
	const admittedCount = 8
	outcomes := make(chan error)
	for range admittedCount {
		go func() {
			_, err := noisy.Grant(t.Context(), newGrantRequest("a", "waiting"))
			outcomes <- err
		}()
	}
	testutil.WaitUntil(t, testTimeout, "the grants wait", func() bool { return f.backend.waiterCount.Load() == admittedCount })
	_, err := noisy.Grant(t.Context(), newGrantRequest("a", ""))
	requireReason(t, err, apierror.Overloaded)

	requireValue(noisy.Revoke(t.Context(), &pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()}))
	requireValue(pb.NewAdminServiceClient(noisy.connection).GetStatus(t.Context(), &pb.GetStatusRequest{}))
	requireValue(f.newClient("service:quiet").Grant(t.Context(), newGrantRequest("a", "")))

	close(f.backend.resumeWaiters)
	for range admittedCount {
		if err := <-outcomes; err != nil {
			t.Error(err)
		}
	}
	requireValue(noisy.Grant(t.Context(), newGrantRequest("a", "")))
}

func TestProbesFollowReadiness(t *testing.T) {
	f := startFixture(t)
	client := f.newClientWithChain()
	getHealth := func() healthpb.HealthCheckResponse_ServingStatus {
		return requireValue(healthpb.NewHealthClient(client.connection).Check(t.Context(), &healthpb.HealthCheckRequest{})).GetStatus()
	}
	if statusCode, _ := client.sendHTTP(
		http.MethodGet,
		"/readyz",
		nil,
	); statusCode != http.StatusOK ||
		getHealth() != healthpb.HealthCheckResponse_SERVING {
		t.Fatalf("ready replica: /readyz = %d, health = %v", statusCode, getHealth())
	}
	f.backend.readiness.Store(errNoQuorum)
	if statusCode, body := client.sendHTTP(
		http.MethodGet,
		"/readyz",
		nil,
	); statusCode != http.StatusServiceUnavailable ||
		parseErrorBody(t, body).GetReason() != apierror.NoQuorum {
		t.Errorf("/readyz = %d %s", statusCode, body)
	}
	if statusCode, _ := client.sendHTTP(http.MethodHead, "/healthz", nil); statusCode != http.StatusOK {
		t.Errorf("/healthz = %d", statusCode)
	}
	testutil.WaitUntil(t, testTimeout, "health is NOT_SERVING", func() bool { return getHealth() == healthpb.HealthCheckResponse_NOT_SERVING })
}

func TestNoReportIsReadyWithoutAConfirmation(t *testing.T) {
	f := startFixture(t)
	client := f.newClient("service:a")
	f.backend.confirmationFailure.Store(errNoQuorum)
	statusCode, _ := client.sendHTTP(http.MethodGet, "/readyz", nil)
	testutil.RequireEqual(t, "status code of /readyz", statusCode, http.StatusServiceUnavailable)
	health := requireValue(healthpb.NewHealthClient(client.connection).Check(t.Context(), &healthpb.HealthCheckRequest{}))
	testutil.RequireEqual(t, "gRPC health", health.GetStatus(), healthpb.HealthCheckResponse_NOT_SERVING)
	status := requireValue(pb.NewAdminServiceClient(client.connection).GetStatus(t.Context(), &pb.GetStatusRequest{}))
	testutil.RequireEqual(t, "ready", status.GetReady(), false)
	testutil.RequireEqual(t, "reason", status.GetError().GetReason(), apierror.NoQuorum)
	_, metrics := client.sendHTTP(http.MethodGet, "/metrics", nil)
	testutil.RequireEqual(t, "the metrics have grantd_ready 0", strings.Contains(metrics, "grantd_ready 0"), true)
}

func TestMetricsCountOutcomes(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	client.postJSON("/v1/batch-check", `{"checks":[`+plainCheck+","+plainCheck+`]}`)
	_, _ = client.Check(t.Context(), newCheckRequest("failing/x"))
	requireValue(client.Grant(t.Context(), newGrantRequest("a", "")))
	_, body := client.sendHTTP(http.MethodGet, "/metrics", nil)
	for _, line := range []string{
		`grantd_checks_total{reason="ALLOWED"} 2`, `grantd_errors_total{reason="NO_QUORUM"} 1`, `grantd_writes_total{operation="grant"} 1`,
		`grantd_call_duration_seconds_count{method="BatchCheck"} 1`, `grantd_check_reads_total{path="lease"} 0`, `grantd_ready 1`,
	} {
		if !strings.Contains(body, "\n"+line+"\n") {
			t.Errorf("/metrics has no line %q", line)
		}
	}
}

func TestAddedServiceReceivesAuthenticatedCaller(t *testing.T) {
	f := startFixture(t, func(s *Server) {
		getSubject := func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			checks := []protocol.Check{codec.NewCheck(newCheckRequest("allowed/x"))}
			if err := s.API.Checks.DecideChecks(
				ctx,
				admission.FindRequest(ctx),
				&protocol.CheckBatch{Caller: authn.GetCaller(ctx), Checks: checks},
				false,
			); err != nil {
				return nil, err
			}
			return wrapperspb.String(authn.GetCaller(ctx).GetSubject() + " " + checks[0].Decision.Reason.String()), nil
		}
		s.GRPC.RegisterService(
			&grpc.ServiceDesc{ServiceName: "test.Adapter", Methods: []grpc.MethodDesc{{MethodName: "Get", Handler: getSubject}}},
			nil,
		)
	})
	response := &wrapperspb.StringValue{}
	if err := f.newClient(
		"service:a",
	).connection.Invoke(
		t.Context(),
		"/test.Adapter/Get",
		response,
		response,
	); err != nil ||
		response.GetValue() != "service:a ALLOWED" {
		t.Errorf("response = %v, error %v", response, err)
	}
	requireReason(t, f.newClientWithChain().connection.Invoke(t.Context(), "/test.Adapter/Get", response, response), apierror.Unauthenticated)
}
