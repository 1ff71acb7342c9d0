package middleware_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"

	"polaris.example/grantd/client"
	"polaris.example/grantd/client/middleware"
	"polaris.example/grantd/internal/base/testutil"
)

// The middleware passes on a response header that is written after the revoke, and an HTTP/1.0 connection delivers it.
func TestKnownIssueResponseHeaderOutlivesARevoke(t *testing.T) {
	checker, recorder := make(revocableChecker, 1), httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/a", nil)
	request.Proto, request.ProtoMinor = "HTTP/1.0", 0
	checker.guardHandler(func(writer http.ResponseWriter, request *http.Request) {
		checker.revokeAccess()
		<-request.Context().Done()
		writer.Header().Set("Location", "/signed")
		writer.WriteHeader(http.StatusSeeOther)
	}).ServeHTTP(recorder, request)
	testutil.ExpectFailure(t, "was written after the revoke", func() error {
		if recorder.Code == http.StatusSeeOther {
			return fmt.Errorf("a header with status %d was written after the revoke", recorder.Code)
		}
		return nil
	})
}

// blockedStream revokes the access during a send, and completes that send once unblocked is closed.
type blockedStream struct {
	idleStream
	checker   revocableChecker
	unblocked chan struct{}
}

func (s blockedStream) SendMsg(any) error {
	s.checker.revokeAccess()
	<-s.unblocked
	return nil
}

// A revoke does not interrupt a send of a gRPC stream that flow control blocks.
func TestKnownIssueBlockedSendOutlivesARevoke(t *testing.T) {
	var hasReturned bool
	synctest.Test(t, func(t *testing.T) {
		stream := blockedStream{idleStream{t: t}, make(revocableChecker, 1), make(chan struct{})}
		interceptCall := middleware.NewStreamInterceptor(stream.checker, func(context.Context, string, any) (client.Query, error) {
			return client.Query{}, nil
		})
		results := make(chan error, 1)
		go func() {
			results <- interceptCall(nil, stream, &grpc.StreamServerInfo{}, func(_ any, checked grpc.ServerStream) error {
				return checked.SendMsg("secret")
			})
		}()
		synctest.Wait()
		hasReturned = len(results) > 0
		close(stream.unblocked)
		testutil.RequireEqual(t, "the stream's reason", client.AsError(<-results).Reason, "REVOKED")
	})
	testutil.ExpectFailure(t, "still blocks", func() error {
		if !hasReturned {
			return errors.New("SendMsg still blocks after the revoke")
		}
		return nil
	})
}
