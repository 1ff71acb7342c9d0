package testserver

import (
	"context"
	"math"
	"net"
	"net/url"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// adminSubject is the caller of each call without a token.
const adminSubject = "test-server:admin"

var errInvalidToken = apierror.New(apierror.Unauthenticated,
	`this is a test server, which accepts no real token; expected a URL query such as "subject=user:alice&group=sre"`)

func identifyAdmin(net.Conn) (*wire.Caller, *apierror.Error) {
	return newCaller(adminSubject, nil), nil
}

func newCaller(subject string, groups []string) *wire.Caller {
	return &wire.Caller{Subject: subject, Groups: groups, NotAfterUnixNanos: math.MaxInt64}
}

// parseToken lets a test act as any caller. token is a URL query with one subject and any number of credential groups.
func parseToken(_ context.Context, token string) (*wire.Caller, *apierror.Error) {
	values, err := url.ParseQuery(token)
	groups := values["group"]
	if values.Del("group"); err != nil || len(values) != 1 || len(values["subject"]) != 1 {
		return nil, errInvalidToken
	}
	for _, name := range append([]string{values.Get("subject")}, groups...) {
		if failure := model.ValidateSubject("token", name); failure != nil {
			return nil, apierror.New(apierror.Unauthenticated, "%s", failure.Message)
		}
	}
	return newCaller(values.Get("subject"), groups), nil
}
