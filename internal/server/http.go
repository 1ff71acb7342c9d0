package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/grant"
	"polaris.example/grantd/internal/server/codec"
)

const (
	// transferTimeout limits reading a request, and separately deciding and writing its response.
	transferTimeout = time.Minute
	idleTimeout     = 10 * time.Minute
	// discardTimeout and maxDiscardedBytes limit reading the body of a request that is already refused.
	discardTimeout    = 5 * time.Second
	maxDiscardedBytes = 4 * maxBatchRequestBytes

	// AnySegment matches any one segment if it is the last segment of a route's path.
	AnySegment = "*"
	// requestIDHeader is copied to the response, as AuthZEN requires of errors too.
	requestIDHeader = "X-Request-Id"
)

// Header values that every JSON response shares.
var (
	jsonContentType = []string{"application/json"}
	noSniffOption   = []string{"nosniff"}
	noStoreControl  = []string{"no-store"}
)

// routeHandler writes a response, or returns an error before it has written anything.
type routeHandler func(writer http.ResponseWriter, request *http.Request) *apierror.Error

type connectionKey struct{}

func (s *Server) newHTTPServer() *http.Server {
	return &http.Server{
		Handler:   http.HandlerFunc(s.routeRequest),
		TLSConfig: s.trust.newTLSConfig(),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			// This runs in the accept loop. A handshake costs as much as dozens of calls.
			s.limits.processors.TakeTurn("", "handshake")
			return context.WithValue(ctx, connectionKey{}, &connection{})
		},
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      transferTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxJSONCallsPerConnection},
		// Anonymous clients can cause these messages at will, such as by failing a handshake.
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}

func (s *Server) addRoute(httpMethod, path string, handler routeHandler) {
	if s.routes[path] == nil {
		s.routes[path] = map[string]routeHandler{}
	}
	s.routes[path][httpMethod] = handler
}

// HandleHTTP adds a route, such as an adapter's. handler runs only for
// authenticated callers, which GetCaller returns, and with a bounded body. An
// error that it returns is sent in the standard form. Call HandleHTTP before Serve.
func (s *Server) HandleHTTP(httpMethod, path string, handler func(http.ResponseWriter, *http.Request) error) {
	calls := newLimit(maxCallsPerMethod, errTooManyCalls)
	s.addRoute(httpMethod, path, func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		return s.runAddedHandler(request.Context(), getHTTPCredentials(request), calls, func(ctx context.Context) error {
			request = request.WithContext(ctx)
			request.Body = http.MaxBytesReader(writer, request.Body, maxRequestBytes)
			return handler(writer, request)
		})
	})
}

// HandleDiscovery adds a GET route that serves the JSON of getDocument to anonymous callers. Call it before Serve.
func (s *Server) HandleDiscovery(path string, getDocument func(*http.Request) any) {
	s.addRoute(http.MethodGet, path, func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		return apierror.From(WriteJSON(writer, getDocument(request)))
	})
}

// registerOperationalRoutes adds the probes, which are anonymous, and the metrics, which are not.
func (s *Server) registerOperationalRoutes() {
	s.addRoute(http.MethodGet, "/healthz", func(writer http.ResponseWriter, _ *http.Request) *apierror.Error {
		writeJSON(writer, http.StatusOK, []byte(`{"status":"ok"}`))
		return nil
	})
	s.addRoute(http.MethodGet, "/readyz", func(writer http.ResponseWriter, _ *http.Request) *apierror.Error {
		if err := s.getReadiness(); err != nil {
			// The message can describe the cluster, so an anonymous caller gets only the reason.
			writeError(writer, http.StatusServiceUnavailable, apierror.New(err.Reason, "not ready; GET /v1/status has the cause"))
		} else {
			writeJSON(writer, http.StatusOK, []byte(`{"status":"ready"}`))
		}
		return nil
	})
	metricsHandler := s.metrics.newHandler()
	s.HandleHTTP(http.MethodGet, "/metrics", func(writer http.ResponseWriter, request *http.Request) error {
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
	case handlers == nil && s.pages.matchesPath(request.URL.Path):
		s.pages.handler.ServeHTTP(writer, request)
	case handlers == nil:
		err = apierror.NewForField(apierror.NotFound, "path", "%s is not a path of this API", grant.Quote(request.URL.Path))
	case handler == nil:
		allowed := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
		writer.Header().Set("Allow", allowed)
		statusCode = http.StatusMethodNotAllowed
		err = apierror.NewInvalid("method", "%s is not allowed for %s; expected %s", grant.Quote(request.Method), request.URL.Path, allowed)
	case s.crossOrigin.Check(request) != nil:
		// A browser attaches its client certificate to requests that other sites cause.
		err = apierror.New(apierror.PermissionDenied, "cross-origin requests from a browser are refused")
	default:
		err = handler(writer, request)
	}
	if err != nil {
		s.metrics.countErrors(err.Reason, 1)
		refuseRequest(writer, request, cmp.Or(statusCode, err.GetHTTPStatus()), err)
	}
}

// refuseRequest sends err at once, and then discards the rest of an HTTP/1 body. Many
// clients read no response until they have sent the whole body, and would report a
// connection that net/http closed on unread data instead of err.
func refuseRequest(writer http.ResponseWriter, request *http.Request, statusCode int, err *apierror.Error) {
	controller := http.NewResponseController(writer)
	mustDiscard := request.ProtoMajor == 1 && request.ContentLength != 0 && controller.EnableFullDuplex() == nil
	writeError(writer, statusCode, err)
	if !mustDiscard || errors.Join(controller.Flush(), controller.SetReadDeadline(time.Now().Add(discardTimeout))) != nil {
		return
	}
	if _, readError := io.CopyN(io.Discard, request.Body, maxDiscardedBytes); !errors.Is(readError, io.EOF) {
		panic(http.ErrAbortHandler) // Closes the connection, so that the rest is not parsed as a request.
	}
}

func (s *Server) newJSONHandler(m *method) routeHandler {
	return func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		caller, err := s.identifyCaller(request.Context(), getHTTPCredentials(request))
		if err != nil {
			return err
		}
		if request.URL.RawQuery != "" {
			return apierror.NewInvalid("query", "%s is not accepted; send parameters in the JSON body", grant.Quote(request.URL.RawQuery))
		}
		// A flood over many connections would otherwise wait in the run queues, in front of the lease renewals.
		s.limits.processors.TakeTurn(caller.GetSubject(), m.name)
		c := newCall(caller, codec.JSON{})
		defer c.releaseBuffers()
		err = m.invoke(request.Context(), c, func() *apierror.Error { return readBody(writer, request, c, m.maxRequestBytes) })
		if err == nil {
			writeJSON(writer, http.StatusOK, c.response)
		}
		return err
	}
}

func getHTTPCredentials(request *http.Request) callCredentials {
	return callCredentials{
		connection:    request.Context().Value(connectionKey{}).(*connection),
		chain:         request.TLS.PeerCertificates,
		authorization: request.Header.Get("Authorization"),
	}
}

// readBody sets c.request. The buffer grows with the bytes that arrive, not with the declared length.
func readBody(writer http.ResponseWriter, request *http.Request, c *call, maxBytes int) *apierror.Error {
	if request.ContentLength > int64(maxBytes) {
		return newRequestSizeError(maxBytes)
	}
	var body io.Reader = request.Body
	if request.ContentLength < 0 {
		body = http.MaxBytesReader(writer, request.Body, int64(maxBytes))
	}
	buffer := bytes.NewBuffer(c.body)
	_, err := buffer.ReadFrom(body)
	c.body, c.request = buffer.Bytes(), buffer.Bytes()
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newRequestSizeError(maxBytes)
	} else if err != nil {
		return apierror.NewInvalid("body", "cannot be read: %q", err)
	}
	return nil
}

func writeError(writer http.ResponseWriter, statusCode int, err *apierror.Error) {
	body, encodingError := codec.JSON{}.Append(nil, err.ToProto())
	if encodingError != nil {
		body, _ = codec.JSON{}.Append(nil, apierror.New(err.Reason, "%q", err.Message).ToProto()) // Quoting yields valid UTF-8.
	}
	writeJSON(writer, statusCode, body)
}

// WriteJSON sends value as the successful response of an added route.
func WriteJSON(writer http.ResponseWriter, value any) error {
	body, err := json.Marshal(value, json.Deterministic(true))
	if err == nil {
		writeJSON(writer, http.StatusOK, body)
	}
	return err
}

func writeJSON(writer http.ResponseWriter, statusCode int, body []byte) {
	header := writer.Header()
	header["Content-Type"] = jsonContentType
	header["X-Content-Type-Options"] = noSniffOption
	header["Cache-Control"] = noStoreControl
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // A failure means that the client is gone.
}
