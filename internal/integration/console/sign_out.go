package console

import (
	"context"
	"net/http"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// revokeSessionToken makes the cluster refuse every copy of the session's cookie.
func (c *console) revokeSessionToken(request *http.Request) error {
	caller, _, failure := c.signIn.identifyCaller(request)
	if caller.GetTokenId() != "" {
		failure = c.revokeToken(request, caller)
	}
	if failure == nil || isRefusalPermanent(caller, failure) {
		return nil
	}
	reason := apierror.Unauthenticated
	if failure.IsRetryable() {
		reason = failure.Reason // With the status 503, a proxy repeats the request and its cookies at another node.
	}
	return apierror.New(reason,
		"This browser is signed out, but a copy of its session would work until it expires: %s", failure.Message)
}

// revokeReplacedToken revokes the session's token before a sign-in replaces it, because a later sign-out has only the new one.
// It returns a warning if that token could still work. A failure prevents no sign-in, whose code cannot be redeemed again.
func (c *console) revokeReplacedToken(request *http.Request, newTokenID string) notice {
	previous, _, _ := c.signIn.identifyCaller(request)
	if previous.GetTokenId() == "" || previous.GetTokenId() == newTokenID {
		return notice{}
	}
	failure := c.revokeToken(request, previous)
	if failure == nil || isRefusalPermanent(previous, failure) {
		return notice{}
	}
	return notice{Text: "A copy of this browser's previous session would work until it expires: " + failure.Message, IsWarning: true}
}

// revokeToken revokes the token of caller in that caller's name.
func (c *console) revokeToken(request *http.Request, caller *wire.Caller) *apierror.Error {
	p := newPage(nil, request)
	err := p.connectAPI(c.connect(caller))
	if err == nil {
		revocation := &pb.RevokeTokenRequest{OperationId: operationid.New(p.Now), TokenId: caller.TokenId, Reason: "sign-out"}
		_, err = p.admin.RevokeToken(context.WithoutCancel(request.Context()), revocation)
	}
	return apierror.From(err)
}

// isRefusalPermanent reports whether failure shows that the session's token can never work. caller has no token ID if that token is
// missing or invalid. The cluster's other refusals can end, as with a reinstatement or the confirmation of a returning user.
func isRefusalPermanent(caller *wire.Caller, failure *apierror.Error) bool {
	return failure.Reason == apierror.Unauthenticated && (caller.GetTokenId() == "" ||
		failure.Metadata[apierror.MetadataRevokedTokenID] != "" || failure.Message == access.NewExpiryError(caller).Message)
}
