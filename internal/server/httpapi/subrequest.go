package httpapi

import (
	"net/http"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

// SubrequestHandler serves a GET route whose request is one check, and whose response has no body.
type SubrequestHandler interface {
	// ServeSubrequest is a handler for HandleHTTP. It must set Content-Length.
	ServeSubrequest(writer http.ResponseWriter, request *http.Request) error
	// ParseQuery runs on an event loop. If request names no valid check, ServeSubrequest gets it.
	ParseQuery(request *http.Request) (query model.Query, isValid bool)
	// DescribeCheck runs on an event loop, and returns what ServeSubrequest would for check. It sets no header if it fails.
	DescribeCheck(check *protocol.Check, setHeader func(name, value string)) (statusCode int, err *apierror.Error)
}

// HandleSubrequests adds the one route of that kind. Call it before Serve.
func (s *Server) HandleSubrequests(path string, handler SubrequestHandler) {
	s.subrequests, s.subrequestPath, s.subrequestPrefix = handler, path, "GET "+path+"?"
	s.HandleHTTP(http.MethodGet, path, handler.ServeSubrequest)
	s.addRoute(http.MethodGet, path, s.withEventLoop(s.routes[path][http.MethodGet]))
}

// getErrorStatus reports the refusal of a proxy's own credential as an outage.
// The proxy would pass 401 or 403 to its client as a verdict, and try no other replica.
func (s *Server) getErrorStatus(request *http.Request, err *apierror.Error) int {
	statusCode := err.GetHTTPStatus()
	if request.URL.Path == s.subrequestPath && (statusCode == http.StatusUnauthorized || statusCode == http.StatusForbidden) {
		return http.StatusServiceUnavailable
	}
	return statusCode
}
