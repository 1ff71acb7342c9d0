package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// tokenSignIn identifies every request as one with a token.
type tokenSignIn struct{ NoSignIn }

func (tokenSignIn) identifyCaller(*http.Request) (*wire.Caller, string, *apierror.Error) {
	return &wire.Caller{Subject: "alice", TokenId: "1"}, "", nil
}

func TestSignOutThatAnotherNodeCanCompleteHasStatus503(t *testing.T) {
	for reason, expectedStatus := range map[string]int{
		apierror.NoQuorum: http.StatusServiceUnavailable, apierror.OutcomeUnknown: http.StatusServiceUnavailable,
		apierror.LimitExceeded: http.StatusUnauthorized,
	} {
		failure := apierror.New(reason, "the call is refused")
		handler := New(func(*wire.Caller) grpc.ClientConnInterface { return failingConnection{failure: failure} }, tokenSignIn{})
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path+"sign-out", nil))
		testutil.RequireEqual(t, "the status after "+reason, response.Code, expectedStatus)
	}
}

// failingConnection fails every unary call with failure.
type failingConnection struct {
	grpc.ClientConnInterface
	failure *apierror.Error
}

func (c failingConnection) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return c.failure
}

func TestSignOutWarnsUnlessTheRefusalOfItsTokenIsPermanent(t *testing.T) {
	caller, _, _ := tokenSignIn{}.identifyCaller(nil)
	revoked := apierror.New(apierror.Unauthenticated, "the token is revoked")
	revoked.Metadata = map[string]string{apierror.MetadataRevokedTokenID: caller.GetTokenId()}
	for failure, expectsWarning := range map[*apierror.Error]bool{
		revoked: false, access.NewExpiryError(caller): false, apierror.New(apierror.Unauthenticated, "the user is not confirmed"): true,
	} {
		handler := New(func(*wire.Caller) grpc.ClientConnInterface { return failingConnection{failure: failure} }, tokenSignIn{})
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path+"sign-out", nil))
		hasWarning := strings.Contains(response.Body.String(), "a copy of its session")
		testutil.RequireEqual(t, "whether the page warns after "+failure.Message, hasWarning, expectsWarning)
	}
}

func TestSignInWarnsIfTheReplacedTokenCouldStillWork(t *testing.T) {
	for _, test := range []struct {
		newTokenID, reason string
		expectsWarning     bool
	}{{"2", apierror.NoQuorum, true}, {"2", apierror.Unauthenticated, true}, {"1", apierror.NoQuorum, false}} {
		connection := failingConnection{failure: apierror.New(test.reason, "the call is refused")}
		c := &console{connect: func(*wire.Caller) grpc.ClientConnInterface { return connection }, signIn: tokenSignIn{}}
		outcome := c.revokeReplacedToken(httptest.NewRequestWithContext(t.Context(), http.MethodGet, CallbackPath, nil), test.newTokenID)
		testutil.RequireEqual(t, "whether token "+test.newTokenID+" gets a warning after "+test.reason, outcome.IsWarning, test.expectsWarning)
	}
}

// unverifiableSignIn counts its attempts to verify a cookie whose key cannot be fetched.
type unverifiableSignIn struct {
	NoSignIn
	attemptCount int
}

func (s *unverifiableSignIn) identifyCaller(*http.Request) (*wire.Caller, string, *apierror.Error) {
	s.attemptCount++
	return nil, "", apierror.New(apierror.IdentityProviderUnavailable, "the keys have not arrived")
}

func TestSignInVerifiesTheReplacedCookieOnce(t *testing.T) {
	signIn := &unverifiableSignIn{}
	c := &console{signIn: signIn}
	c.revokeReplacedToken(httptest.NewRequestWithContext(t.Context(), http.MethodGet, CallbackPath, nil), "2")
	testutil.RequireEqual(t, "the count of verifications", signIn.attemptCount, 1)
}
