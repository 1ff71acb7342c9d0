package console

import (
	"context"
	"html"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/prototext"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const testAdmin = "test-server:admin"

var (
	tagPattern         = regexp.MustCompile(`<[^>]*>`)
	hiddenInputPattern = regexp.MustCompile(`<input type="hidden" name="(\w+)" value="([^"]*)"`)
)

// fixedSignIn identifies every request as subject.
type fixedSignIn struct {
	NoSignIn
	subject string
}

func (s fixedSignIn) identifyCaller(*http.Request) (*wire.Caller, string, *apierror.Error) {
	return &wire.Caller{Subject: s.subject, NotAfterUnixNanos: math.MaxInt64}, "secret", nil
}

// callerConnection calls a test server as subject.
type callerConnection struct {
	*grpc.ClientConn
	subject string
}

func (c callerConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer subject="+url.QueryEscape(c.subject),
		model.ReadsExclusionsHeader, "true")
	return c.ClientConn.Invoke(ctx, method, request, response, options...)
}

// pageFixture is a console on a test server.
type pageFixture struct {
	*testing.T
	server     *testserver.Server
	connection *grpc.ClientConn
}

// startPageFixture runs each of writes as the admin.
func startPageFixture(t *testing.T, writes ...string) *pageFixture {
	t.Helper()
	server, err := testserver.New(slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	var listeners [2]net.Listener
	for index := range listeners {
		listeners[index], err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
	}
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listeners[0], listeners[1]) }()
	connection, err := grpc.NewClient(listeners[0].Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() {
		testutil.RequireNoError(t, connection.Close())
		testutil.RequireNoError(t, <-result)
	})
	f := &pageFixture{t, server, connection}
	for _, text := range writes {
		f.runWrite(testAdmin, text)
	}
	return f
}

// runWrite takes a Write in the protobuf text format.
func (f *pageFixture) runWrite(subject, text string) *pb.WriteResult {
	f.Helper()
	write := &pb.Write{}
	testutil.RequireNoError(f, prototext.Unmarshal([]byte(text), write))
	response, err := f.server.NewWriter(subject, nil).BatchWrite(f.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	testutil.RequireNoError(f, err)
	result := response.GetResults()[0]
	if result.GetError() != nil {
		f.Fatalf("%s failed: %v", text, result.GetError())
	}
	return result
}

func (f *pageFixture) serveRequest(subject string, request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	connect := func(*wire.Caller) grpc.ClientConnInterface { return callerConnection{f.connection, subject} }
	New(connect, fixedSignIn{subject: subject}).ServeHTTP(response, request)
	return response
}

func (f *pageFixture) getHTML(subject, path string) string {
	f.Helper()
	response := f.serveRequest(subject, httptest.NewRequestWithContext(f.Context(), http.MethodGet, Path+path, nil))
	if response.Code == http.StatusSeeOther {
		return f.getHTML(subject, strings.TrimPrefix(response.Header().Get("Location"), Path))
	}
	if response.Code != http.StatusOK {
		f.Fatalf("%q has status %d: %s", path, response.Code, extractText(response.Body.String()))
	}
	return response.Body.String()
}

func (f *pageFixture) getText(subject, path string) string {
	f.Helper()
	return extractText(f.getHTML(subject, path))
}

// submitForm submits the form at path with the URL-encoded values, and returns the text of the page to which it redirects.
func (f *pageFixture) submitForm(subject, path, values string) string {
	f.Helper()
	for _, match := range hiddenInputPattern.FindAllStringSubmatch(f.getHTML(subject, path), -1) {
		values += "&" + match[1] + "=" + url.QueryEscape(html.UnescapeString(match[2]))
	}
	request := httptest.NewRequestWithContext(f.Context(), http.MethodPost, Path+path, strings.NewReader(values))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response := f.serveRequest(subject, request)
	testutil.RequireEqual(f, "status of the submission", response.Code, http.StatusSeeOther)
	request = httptest.NewRequestWithContext(f.Context(), http.MethodGet, response.Header().Get("Location"), nil)
	request.Header.Set("Cookie", strings.Join(response.Header().Values("Set-Cookie"), "; "))
	return extractText(f.serveRequest(subject, request).Body.String())
}

func extractText(page string) string {
	return strings.Join(strings.Fields(html.UnescapeString(tagPattern.ReplaceAllString(page, " "))), " ")
}

// requireText requires that page has each of fragments, and none of those that start with "!".
func (f *pageFixture) requireText(page string, fragments ...string) {
	f.Helper()
	for _, fragment := range fragments {
		if text, isForbidden := strings.CutPrefix(fragment, "!"); strings.Contains(page, text) == isForbidden {
			f.Errorf("the page does not match %q: %s", fragment, page)
		}
	}
}
