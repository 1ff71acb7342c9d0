package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// tokenSignIn identifies every request as one with a token.
type tokenSignIn struct{ NoSignIn }

func (tokenSignIn) identifyCaller(*http.Request) (*wire.Caller, string, *apierror.Error) {
	return &wire.Caller{Subject: "alice", TokenId: "1"}, "", nil
}

// refusingConnection fails every unary call with reason.
type refusingConnection struct {
	grpc.ClientConnInterface
	reason string
}

func (c refusingConnection) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return apierror.New(c.reason, "the call is refused")
}

func TestSignOutThatAnotherNodeCanCompleteHasStatus503(t *testing.T) {
	for reason, expectedStatus := range map[string]int{
		apierror.NoQuorum: http.StatusServiceUnavailable, apierror.OutcomeUnknown: http.StatusServiceUnavailable,
		apierror.LimitExceeded: http.StatusUnauthorized,
	} {
		handler := New(func(*wire.Caller) grpc.ClientConnInterface { return refusingConnection{reason: reason} }, tokenSignIn{})
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path+"sign-out", nil))
		testutil.RequireEqual(t, "the status after "+reason, response.Code, expectedStatus)
	}
}
