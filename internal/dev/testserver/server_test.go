package testserver

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/importer"
	"polaris.example/grantd/internal/server/httpapi"
)

const (
	aliceGrant = `{"subject": "user:alice", "actions": ["read"], "resource": "reports/**", "ttl": "900s", "delegation_depth": 1}`
	aliceCheck = `{"subject": "user:alice", "action": "read", "resource": "reports/q1"}`
)

type fixture struct {
	*testing.T
	server               *Server
	httpURL, grpcAddress string
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	server, err := New(slog.New(slog.NewTextHandler(t.Output(), nil)))
	testutil.RequireNoError(t, err)
	var listeners [2]net.Listener
	for index := range listeners {
		listeners[index], err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
	}
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listeners[0], listeners[1]) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-result) })
	return &fixture{t, server, "http://" + listeners[1].Addr().String(), listeners[0].Addr().String()}
}

func (f *fixture) postJSON(token, path, body string) (statusCode int, text string) {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), http.MethodPost, f.httpURL+path, strings.NewReader(body))
	testutil.RequireNoError(f, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(f, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testutil.RequireNoError(f, err)
	return response.StatusCode, string(content)
}

func (f *fixture) expectResponse(token, path, body, fragment string) {
	f.Helper()
	if _, text := f.postJSON(token, path, body); !strings.Contains(text, fragment) {
		f.Fatalf("POST %s %s returned %s, expected %s", path, body, text, fragment)
	}
}

func (f *fixture) loadSeed(name, content string) error {
	path := filepath.Join(f.TempDir(), name)
	testutil.RequireNoError(f, os.WriteFile(path, []byte(content), 0o600))
	return f.server.LoadSeed(f.Context(), path, importer.Format{})
}

func TestAdvancedTimeExpiresGrants(t *testing.T) {
	f := startFixture(t)
	for _, step := range []string{"120s", "3650d"} {
		f.expectResponse("", "/v1/grant", aliceGrant, `"grant_id"`)
		f.expectResponse("", "/test/advance-time", `{"duration": "14m"}`, `"time"`)
		f.expectResponse("", "/v1/check", aliceCheck, `"allowed":true`)
		f.expectResponse("", "/test/advance-time", `{"duration": "`+step+`"}`, `"time"`)
		f.expectResponse("", "/v1/check", aliceCheck, `"allowed":false`)
	}
}

func TestInvalidTimeStepsAreRefused(t *testing.T) {
	f := startFixture(t)
	f.expectResponse("", "/v1/grant", aliceGrant, `"grant_id"`)
	for _, body := range []string{``, `{}`, `{"duration": "-1h"}`, `{"duration": 3600}`, `{"seconds": "1h"}`, `{"duration": "40000d"}`} {
		f.expectResponse("", "/test/advance-time", body, "INVALID_ARGUMENT")
	}
	f.expectResponse("", "/v1/check", aliceCheck, `"allowed":true`)
}

func TestTokenSelectsTheCaller(t *testing.T) {
	f := startFixture(t)
	f.expectResponse("subject=user:bob", "/v1/grant", aliceGrant, "PERMISSION_DENIED")
	f.expectResponse("subject=user:bob&group=web", "/v1/check", aliceCheck, "PERMISSION_DENIED")
	f.expectResponse("", "/v1/add-role", `{"group": "web", "role": "checker"}`, `"index"`)
	f.expectResponse("subject=user:bob&group=web", "/v1/check", aliceCheck, "NO_GRANT")
	for _, token := range []string{"eyJhbGciOiJub25lIn0.e30.", "subject=", "group=web", "subject=a&subject=b", "subject=a&role=admin"} {
		f.expectResponse(token, "/v1/check", aliceCheck, "UNAUTHENTICATED")
	}
}

// A method that needs a part of a real replica would panic.
func TestEveryMethodAnswers(t *testing.T) {
	f := startFixture(t)
	for name := range f.server.api.API.Methods {
		if statusCode, text := f.postJSON("", httpapi.GetMethodPath(name), "{}"); statusCode >= http.StatusInternalServerError {
			t.Errorf("%s returned %d: %s", name, statusCode, text)
		}
	}
	f.expectResponse("", "/v1/get-status", "{}", `"test-server"`)
}

func TestSeedIsLoaded(t *testing.T) {
	for name, content := range map[string]string{
		"seed.jsonl": "\ufeff\r\n" + `{"grant": ` + aliceGrant + "}\r\n",
		"SEED.CSV":   "Subject;Resource;Actions;Expires At\nuser:alice;reports/q1;read;" + time.Now().Add(time.Hour).Format(time.RFC3339),
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			testutil.RequireNoError(t, f.loadSeed(name, content))
			f.expectResponse("", "/v1/check", aliceCheck, `"allowed":true`)
		})
	}
}

func TestInvalidSeedNamesTheCause(t *testing.T) {
	f, validLines := startFixture(t), ""
	for index := range seedBatchSize + 1 {
		validLines += fmt.Sprintf(`{"create_group": {"group": "g%d"}}`+"\n", index)
	}
	for _, test := range []struct{ name, content, expected string }{
		{"group.jsonl", validLines + `{"grant": {"group": "absent", "actions": ["read"], "resource": "a", "ttl": "9s"}}`, "line 502: NOT_FOUND"},
		{"malformed.jsonl", "\n{", "line 2"},
		{"expired.csv", "subject,resource,actions,expires_at\nuser:alice,a,read,2020-01-01T00:00:00Z", "expires_at has passed in 1"},
		{"malformed.csv", "subject,resource,actions,expires_at\nuser:alice,a,read,soon", "line 2"},
	} {
		if err := f.loadSeed(test.name, test.content); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: got %v, expected %q", test.name, err, test.expected)
		}
	}
}

func TestGoClientFollowsTheAdvancedTime(t *testing.T) {
	f := startFixture(t)
	c, err := client.New(client.Config{Endpoints: []client.Endpoint{{Address: f.grpcAddress}}, Plaintext: true, CheckTimeout: time.Minute})
	testutil.RequireNoError(t, err)
	defer c.Close()
	query := client.Query{Subject: "user:alice", Action: "read", Resource: "a"}
	for range 2 {
		_, err = c.Grant(
			t.Context(),
			&pb.GrantRequest{Subject: query.Subject, Actions: []string{"read"}, Resource: "a", Ttl: durationpb.New(time.Hour)},
		)
		testutil.RequireNoError(t, err)
		session, endSession, err := c.StartSession(t.Context(), query)
		testutil.RequireNoError(t, err)
		f.expectResponse("", "/test/advance-time", `{"duration": "61m"}`, `"time"`)
		select {
		case <-session.Done():
		case <-time.After(10 * time.Second):
			t.Error("the session has outlasted its grant")
		}
		endSession()
		decision, err := c.Check(t.Context(), query)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "reason", decision.Reason, pb.Reason_EXPIRED)
	}
}

func TestPlaintextClientRefusesRemoteEndpointsAndCertificates(t *testing.T) {
	for _, config := range []client.Config{
		{Endpoints: []client.Endpoint{{Address: "0.0.0.0:0"}}, Plaintext: true},
		{Endpoints: []client.Endpoint{{Address: "127.0.0.1:0"}}, Plaintext: true, CAFile: "ca.crt"},
	} {
		if _, err := client.New(config); err == nil {
			t.Errorf("client.New accepted %+v", config)
		}
	}
}
