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
		p := newPage(nil, request)
		err := p.connectAPI(c.connect(caller))
		if err == nil {
			revocation := &pb.RevokeTokenRequest{OperationId: operationid.New(p.Now), TokenId: caller.TokenId, Reason: "sign-out"}
			_, err = p.admin.RevokeToken(context.WithoutCancel(request.Context()), revocation)
		}
		failure = apierror.From(err)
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
// It ignores a failure that no retry would change: the suspension of the previous user must not prevent a sign-in.
func (c *console) revokeReplacedToken(request *http.Request, newTokenID string) error {
	if previous, _, _ := c.signIn.identifyCaller(request); previous.GetTokenId() == newTokenID {
		return nil
	}
	if failure := apierror.From(c.revokeSessionToken(request)); failure != nil && failure.IsRetryable() {
		return apierror.New(failure.Reason, "The cluster cannot end this browser's previous session now (%s). Sign in again.", failure.Reason)
	}
	return nil
}

// isRefusalPermanent reports whether failure shows that the session's token can never work. caller has no token ID if that token is
// missing or invalid. The cluster's other refusals can end, as with a reinstatement or the confirmation of a returning user.
func isRefusalPermanent(caller *wire.Caller, failure *apierror.Error) bool {
	return failure.Reason == apierror.Unauthenticated && (caller.GetTokenId() == "" ||
		failure.Metadata[apierror.MetadataRevokedTokenID] != "" || failure.Message == access.NewExpiryError(caller).Message)
}
