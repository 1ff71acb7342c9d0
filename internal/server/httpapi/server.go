// Package httpapi serves an rpc.API as JSON over HTTP, with the probes, the metrics and added routes.
package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/rpc"
)

const (
	// maxJSONCallsPerConnection is the HTTP/2 limit on concurrent requests.
	maxJSONCallsPerConnection = 128
	// transferTimeout limits reading a request, and separately deciding and writing its response.
	transferTimeout = time.Minute
	idleTimeout     = 10 * time.Minute
	// discardTimeout and maxDiscardedBytes limit reading the body of a request that is already refused.
	discardTimeout    = 5 * time.Second
	maxDiscardedBytes = 4 * rpc.MaxBatchRequestBytes
	discardChunkBytes = 128 << 10
	// scrapeCost is the estimated processor time of GET /metrics.
	scrapeCost = 5 * time.Millisecond

	// maxHTTP2FrameBytes is the protocol's minimum. net/http allocates a frame's declared size, by default up to 1 MiB.
	maxHTTP2FrameBytes = 16 << 10

	watchPath = "/v1/watch"
	// AnySegment matches any one segment if it is the last segment of a route's path.
	AnySegment = "*"
	// requestIDHeader is copied to the response, as AuthZEN requires of errors too.
	requestIDHeader = "X-Request-Id"
)

// routeHandler writes a response, or returns an error before it has written anything.
type routeHandler func(writer http.ResponseWriter, request *http.Request) *apierror.Error

// Server is an HTTP server on connections that were accepted elsewhere.
type Server struct {
	api         *rpc.API
	connections *rpc.ConnectionQueue
	httpServer  *http.Server
	// routes maps a URL path to its handlers by HTTP method. It does not change once Serve runs.
	routes      map[string]map[string]routeHandler
	pages       []pageRoutes
	crossOrigin http.CrossOriginProtection
	// lifetime ends when Shutdown returns.
	lifetime      context.Context
	endLifetime   context.CancelFunc
	loops         *eventloop.Group
	checkDuration prometheus.Observer
	keepAlive     keepAliveState
	// subrequests, unless nil, serves the requests that start with subrequestPrefix.
	subrequests                      SubrequestHandler
	subrequestPath, subrequestPrefix string
}

// New returns a Server for api, the probes and the metrics. Connections that send checks move to loops.
func New(api *rpc.API, loops *eventloop.Group, logger *slog.Logger) *Server {
	s := &Server{
		api: api, connections: rpc.NewConnectionQueue(), routes: map[string]map[string]routeHandler{},
		loops: loops, checkDuration: api.Metrics.GetCallDurations("Check"),
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.httpServer = s.newHTTPServer(logger)
	for name, m := range api.Methods {
		s.addRoute(http.MethodPost, GetMethodPath(name), s.newJSONHandler(m))
	}
	s.addRoute(http.MethodPost, GetMethodPath("Check"), s.withEventLoop(s.newJSONHandler(api.Methods["Check"])))
	s.addRoute(http.MethodGet, "/v1/status", s.newJSONHandler(api.Methods["GetStatus"]))
	s.addRoute(http.MethodPost, watchPath, s.serveJSONWatch)
	s.registerOperationalRoutes()
	return s
}

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// GetMethodPath converts a method name such as RevokeSubject to /v1/revoke-subject.
func GetMethodPath(name string) string {
	return "/v1/" + strings.ToLower(wordBoundary.ReplaceAllString(name, "$1-$2"))
}

// AddConnection serves a stream that an authn.Listener has delivered.
func (s *Server) AddConnection(stream net.Conn) {
	if socket := authn.GetConnection(stream); socket.Protocol == http2.NextProtoTLS {
		s.paceFrames(socket)
	}
	s.connections.AddConnection(stream)
}

// Serve returns after Shutdown.
func (s *Server) Serve() {
	_ = s.httpServer.Serve(s.connections) // Only Shutdown closes the queue.
}

// Shutdown lets requests in progress finish until ctx ends, and closes the connections.
func (s *Server) Shutdown(ctx context.Context) {
	defer s.endLifetime()
	if s.httpServer.Shutdown(ctx) != nil {
		_ = s.httpServer.Close() // The listener is already closed, and nothing else can fail.
	}
}

// serveHTTP bounds the requests of an anonymous connection. net/http bounds the bytes that it buffers for them.
func (s *Server) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	defer s.logPanic()
	restoreTLSState(request)
	if request.ProtoMajor == 1 && s.keepAlive.observeRequest() {
		writer.Header().Set("Connection", "close")
	}
	if request.ProtoMajor == 1 && request.URL.Path != watchPath && s.findPageHandler(request.URL.Path) == nil {
		// net/http cancels a request whose client has closed only its own direction, and still awaits the response.
		// A call ends by itself, so only a response without an end needs that signal.
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		defer cancel()
		// A deadline would count as the caller's, and replace an agent's --timeout.
		timeout := time.AfterFunc(2*transferTimeout, cancel)
		defer timeout.Stop()
		defer context.AfterFunc(s.lifetime, cancel)()
		request = request.WithContext(ctx)
	}
	presented := getCredentials(request)
	if presented.Connection.IsAnonymous() && presented.HasToken() {
		_, _ = presented.IdentifyCaller(request.Context()) // The route reports a refusal.
	}
	if presented.Connection.RunAnonymousCall(func() error { s.routeRequest(writer, request); return nil }) != nil {
		s.api.Metrics.CountErrors(apierror.Overloaded, 1)
		panic(http.ErrAbortHandler) // A response would stay open for as long as the client does not read it.
	}
}

// logPanic must be deferred directly. net/http ends the request, but its own log has only the debug level.
func (s *Server) logPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
		panics.LogPanic(s.api.Checks.Logger, cause)
	}
	panic(http.ErrAbortHandler)
}

func getCredentials(request *http.Request) authn.Credentials {
	return authn.Credentials{Connection: authn.FindConnection(request.Context()), Authorization: request.Header.Get("Authorization")}
}

func (s *Server) newHTTPServer(logger *slog.Logger) *http.Server {
	server := &http.Server{
		Handler:           http.HandlerFunc(s.serveHTTP),
		ConnContext:       newConnectionContext,
		ConnState:         s.keepAlive.observeConnectionState,
		ReadHeaderTimeout: authn.HandshakeTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      transferTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    rpc.MaxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxJSONCallsPerConnection, MaxReadFrameSize: maxHTTP2FrameBytes},
		// net/http would answer "OPTIONS *" by itself, without pacing.
		DisableGeneralOptionsHandler: true,
		// Anonymous clients can cause these messages at will, such as by failing a handshake.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	// The HTTP/2 server in net/http of Go 1.26 resizes its HPACK table while another goroutine encodes with it, which ends the process.
	// ConfigureServer fails only for the cipher suites of a TLSConfig, and server has none.
	_ = http2.ConfigureServer(server, nil) //nolint:staticcheck // Server.Protocols selects the server that has the data race.
	return server
}

func (s *Server) addRoute(httpMethod, path string, handler routeHandler) {
	if s.routes[path] == nil {
		s.routes[path] = map[string]routeHandler{}
	}
	s.routes[path][httpMethod] = handler
}

// addAnonymousRoute adds a GET route that needs no credential.
func (s *Server) addAnonymousRoute(path string, handler routeHandler) {
	s.addRoute(http.MethodGet, path, func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		s.paceConnection(request)
		return handler(writer, request)
	})
}

// HandleHTTP adds a route, such as an adapter's. handler runs only for
// authenticated callers, which authn.GetCaller returns, and must read with ReadBody. An
// error that it returns is sent in the standard form. Call HandleHTTP before Serve.
func (s *Server) HandleHTTP(httpMethod, path string, handler func(http.ResponseWriter, *http.Request) error) {
	s.addRoute(httpMethod, path, func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		return s.api.RunHandler(request.Context(), getCredentials(request), admission.Check, func(ctx context.Context) error {
			if err := s.paceInput(ctx, authn.GetCaller(ctx).GetSubject(), admission.Check, requestCost); err != nil {
				return err
			}
			return handler(writer, request.WithContext(ctx))
		})
	})
}

// HandleDiscovery adds a GET route that serves the JSON of getDocument to anonymous callers. Call it before Serve.
func (s *Server) HandleDiscovery(path string, getDocument func(*http.Request) any) {
	s.addAnonymousRoute(path, func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		return apierror.From(WriteJSON(writer, getDocument(request)))
	})
}

// registerOperationalRoutes adds the probes, which are anonymous, and the metrics, which are not.
func (s *Server) registerOperationalRoutes() {
	s.addAnonymousRoute("/healthz", func(writer http.ResponseWriter, _ *http.Request) *apierror.Error {
		writeJSON(writer, http.StatusOK, []byte(`{"status":"ok"}`))
		return nil
	})
	s.addAnonymousRoute("/readyz", func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		if err := s.api.Checks.ConfirmReadiness(request.Context()); err != nil {
			// The message can describe the cluster, so an anonymous caller gets only the reason.
			writeError(writer, http.StatusServiceUnavailable, apierror.New(err.Reason, "not ready; GET /v1/status has the cause"))
		} else {
			writeJSON(writer, http.StatusOK, []byte(`{"status":"ready"}`))
		}
		return nil
	})
	metricsHandler := s.api.Metrics.NewHandler()
	s.HandleHTTP(http.MethodGet, "/metrics", func(writer http.ResponseWriter, request *http.Request) error {
		if err := admission.FindRequest(request.Context()).ChargeTime(request.Context(), scrapeCost); err != nil {
			return err
		}
		metricsHandler.ServeHTTP(writer, request)
		return nil
	})
}

// routeRequest matches paths exactly. http.ServeMux would answer in plain text and redirect unclean paths.
func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	httpMethod := request.Method
	if httpMethod == http.MethodHead {
		httpMethod = http.MethodGet
	}
	if requestID := request.Header[requestIDHeader]; requestID != nil {
		writer.Header()[requestIDHeader] = requestID
	}
	handlers := s.routes[request.URL.Path]
	if handlers == nil {
		directory, _ := path.Split(request.URL.Path)
		handlers = s.routes[directory+AnySegment]
	}
	var err *apierror.Error
	var statusCode int
	switch handler := handlers[httpMethod]; {
	case handlers == nil && s.findPageHandler(request.URL.Path) != nil:
		if err = s.paceInput(request.Context(), getCredentials(request).Connection.GetSubject(), admission.Bulk, requestCost); err == nil {
			s.findPageHandler(request.URL.Path).ServeHTTP(writer, request)
		}
	case handlers == nil:
		err = apierror.NewForField(apierror.NotFound, "path", "%s is not a path of this API", model.Quote(request.URL.Path))
	case handler == nil:
		allowed := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
		writer.Header().Set("Allow", allowed)
		statusCode = http.StatusMethodNotAllowed
		err = apierror.NewInvalid("method", "%s is not allowed for %s; expected %s", model.Quote(request.Method), request.URL.Path, allowed)
	case s.isCrossOrigin(request, request.TLS != nil):
		err = apierror.New(apierror.PermissionDenied, "cross-origin requests from a browser are refused")
	default:
		err = handler(writer, request)
	}
	if err != nil {
		// A handler waits before most retryable errors, but not before it refuses a credential or the form of a request.
		if !err.IsRetryable() {
			s.paceConnection(request)
		}
		s.api.Metrics.CountErrors(err.Reason, 1)
		s.refuseRequest(writer, request, cmp.Or(statusCode, s.getErrorStatus(request, err)), err)
	}
}

// isCrossOrigin reports whether a browser may have sent request for another site. It attaches its client certificate
// to such requests. Without TLS, DNS rebinding also gives any site the origin of a loopback address.
func (s *Server) isCrossOrigin(request *http.Request, hasTLS bool) bool {
	return s.crossOrigin.Check(request) != nil || !hasTLS && request.Method == http.MethodPost && request.Header["Origin"] != nil
}

// refuseRequest sends err at once, and then discards the rest of an HTTP/1 body. Many
// clients read no response until they have sent the whole body, and would report a
// connection that net/http closed on unread data instead of err.
func (s *Server) refuseRequest(writer http.ResponseWriter, request *http.Request, statusCode int, err *apierror.Error) {
	controller := http.NewResponseController(writer)
	mustDiscard := request.ProtoMajor == 1 && request.ContentLength != 0 && controller.EnableFullDuplex() == nil
	writeError(writer, statusCode, err)
	if !mustDiscard || errors.Join(controller.Flush(), controller.SetReadDeadline(time.Now().Add(discardTimeout))) != nil {
		return
	}
	subject := getCredentials(request).Connection.GetSubject()
	for range maxDiscardedBytes / discardChunkBytes {
		_, readError := io.CopyN(io.Discard, request.Body, discardChunkBytes)
		if errors.Is(readError, io.EOF) {
			return
		}
		const cost = discardChunkBytes * admission.ByteCost
		if readError != nil || s.paceInput(request.Context(), subject, admission.Bulk, cost) != nil {
			break
		}
	}
	panic(http.ErrAbortHandler) // Closes the connection, so that the rest is not parsed as a request.
}

// pageRoutes is a tree of paths whose handler identifies callers by itself.
type pageRoutes struct {
	// prefix ends in a slash.
	prefix  string
	handler http.Handler
}

func (s *Server) findPageHandler(urlPath string) http.Handler {
	for _, routes := range s.pages {
		if urlPath == "/" || strings.HasPrefix(urlPath+"/", routes.prefix) {
			return routes.handler
		}
	}
	return nil
}

// HandlePages passes the paths under prefix to handler, without
// authentication. The first such handler also gets "/". Call it before Serve.
func (s *Server) HandlePages(prefix string, handler http.Handler) {
	s.pages = append(s.pages, pageRoutes{prefix: prefix, handler: handler})
}
