package middleware

import (
	"context"
	"net/http"
	"net/url"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/mapping"
)

// HTTPMapping returns the query that must be allowed for a request. Any error refuses the request.
type HTTPMapping func(request *http.Request) (client.Query, error)

// NewHTTPMiddleware returns a middleware that runs its handler only for allowed requests.
// When the access ends, it cancels the request's context, fails its reads and writes, and closes a hijacked connection.
func NewHTTPMiddleware(checker Checker, mapRequest HTTPMapping) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			query, err := mapRequest(request)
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

func serveSession(response *guardedResponse, next http.Handler, request *http.Request) {
	defer func() {
		if response.finishResponse(request) && request.Context().Value(http.ServerContextKey) != nil {
			panic(http.ErrAbortHandler)
		}
	}()
	request = request.WithContext(response.request)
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
// path is refused. getSubject returns the authenticated subject, or "" if there is none.
func NewPathMapping(resourcePrefix string, getSubject func(*http.Request) string) HTTPMapping {
	return func(request *http.Request) (client.Query, error) {
		subject := getSubject(request)
		if subject == "" {
			return client.Query{}, ErrUnauthenticated
		}
		resource, err := mapping.MapRequestTarget(resourcePrefix, getRawPath(request.URL))
		if err != nil {
			return client.Query{}, err
		}
		return client.Query{Subject: subject, Action: request.Method, Resource: resource}, nil
	}
}
