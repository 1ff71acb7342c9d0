package console

import (
	"context"
	"net/http"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/model/apierror"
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
	if failure == nil || failure.Reason == apierror.Unauthenticated && failure.Metadata[apierror.MetadataSuspendedSubject] == "" {
		return nil
	}
	reason := apierror.Unauthenticated
	if failure.IsRetryable() {
		reason = failure.Reason // With the status 503, a proxy repeats the request and its cookies at another node.
	}
	return apierror.New(reason,
		"This browser is signed out, but a copy of its session would work until it expires: %s", failure.Message)
}
