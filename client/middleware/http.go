package middleware

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/mapping"
)

// HTTPMapping returns the query that must be allowed for a request. Any error refuses the request.
type HTTPMapping func(request *http.Request) (client.Query, error)

// NewHTTPMiddleware returns a middleware that runs its handler only for allowed requests.
// When the access ends, it cancels the request's context, fails its reads and writes, and closes a hijacked connection.
func NewHTTPMiddleware(checker Checker, mapRequest HTTPMapping) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			query, err := mapHTTPRequest(mapRequest, request)
			// The session outlasts the request's context, which a user can cancel with a half-close and still receive the response.
			session, cancel, refusal := startSession(request.Context(), context.WithoutCancel(request.Context()), checker, query, err)
			if refusal != nil {
				http.Error(writer, refusal.Message, refusal.GetHTTPStatus())
				return
			}
			serveSession(newGuardedResponse(session, cancel, writer, request), next, request)
		})
	}
}

// mapHTTPRequest calls mapRequest. If the resource ends with the request's path, it makes the deny rules of every spelling of that path
// apply. NewPathMapping cannot do so itself, because a function that wraps it may replace the query's context.
func mapHTTPRequest(mapRequest HTTPMapping, request *http.Request) (client.Query, error) {
	query, err := mapRequest(request)
	if err != nil {
		return query, err
	}
	// An ambiguous path gives the empty text, like "/", which has no other spelling.
	path, _ := mapping.MapRequestTarget("", getRawPath(request.URL))
	if root, hasPath := strings.CutSuffix(query.Resource, path); hasPath && path != "" {
		var failure *apierror.Error
		if query.Context, failure = query.Context.WithReach(model.Reach{URLRoot: root}); failure != nil {
			return query, failure
		}
	}
	return query, nil
}

func serveSession(response *guardedResponse, next http.Handler, request *http.Request) {
	defer func() {
		if response.finishResponse(request) && request.Context().Value(http.ServerContextKey) != nil {
			panic(http.ErrAbortHandler)
		}
	}()
	request = request.WithContext(requestContext{response.request, response})
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = guardedBody{request.Body, response}
	}
	next.ServeHTTP(response, request)
}

// getRawPath returns the path as it was sent, unless it has been rewritten. URL.EscapedPath
// alone would decode "%2F" in a path that has any byte that it would have escaped.
func getRawPath(target *url.URL) string {
	if decoded, err := url.PathUnescape(target.RawPath); err == nil && decoded == target.Path {
		return target.RawPath
	}
	return target.EscapedPath()
}

// NewPathMapping returns the mapping of grantd's proxy adapters: the action is the
// request's method, and the resource is its path below resourcePrefix. An ambiguous
// path or method is refused. getSubject returns the authenticated subject, or "" if there is none.
func NewPathMapping(resourcePrefix string, getSubject func(*http.Request) string) HTTPMapping {
	return func(request *http.Request) (client.Query, error) {
		subject := getSubject(request)
		if subject == "" {
			return client.Query{}, ErrUnauthenticated
		}
		resource, err := mapping.MapRequestTarget(resourcePrefix, getRawPath(request.URL))
		if err = cmp.Or(err, mapping.ValidateMethod(request.Method)); err != nil {
			return client.Query{}, err
		}
		return client.Query{Subject: subject, Action: request.Method, Resource: resource}, nil
	}
}
