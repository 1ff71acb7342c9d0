// Package grpcapi serves an rpc.API, and added services, over gRPC.
//
// A connection starts on an event loop, which answers unary checks without a goroutine. At the first call or frame
// that needs more, it moves to grpc-go permanently. journal/decisions/unary-grpc.md has the alternatives and the measurements.
package grpcapi

import (
	"context"
	"math"
	"net"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/rpc"
)

const (
	// initialCallLimit is the HTTP/2 limit on concurrent calls with which a connection starts. See updateCallLimit.
	initialCallLimit = 1024
	// maxCallsPerConnection is the raised limit, and that on grpc-go. A client holds back the calls beyond the limit,
	// revocations included, so the limit exceeds what admission allows one caller. See journal/decisions/write-path.md.
	maxCallsPerConnection = 1 << 16
	// Static windows bound what gRPC buffers before a handler has reserved it. gRPC would
	// otherwise grow them with the bandwidth that it estimates.
	streamWindowBytes     = admission.MaxSmallBytes
	connectionWindowBytes = 4 << 20
	// streamWorkersPerProcessor goroutines keep their grown stacks between unary calls.
	streamWorkersPerProcessor = 64
	// A connection gets a ping after keepaliveInterval without a frame, and is closed after a further keepaliveTimeout.
	keepaliveInterval, keepaliveTimeout = time.Minute, 20 * time.Second
	minPingInterval                     = time.Second
)

// Server is a gRPC server on connections that were accepted elsewhere.
type Server struct {
	api         *rpc.API
	connections *rpc.ConnectionQueue
	grpcServer  *grpc.Server
	health      *health.Server
	loops       *eventloop.Group
	pacer       readerPacer
	// loopMethods is keyed by the path of a call.
	loopMethods   map[string]*loopMethod
	checkDuration prometheus.Observer
	handOverCount atomic.Uint64
}

// New returns a Server for api. It also serves health, which is anonymous, and reflection, which is not.
func New(api *rpc.API, loops *eventloop.Group) *Server {
	s := &Server{
		api: api, connections: rpc.NewConnectionQueue(), grpcServer: newGRPCServer(), health: health.NewServer(),
		loops: loops, loopMethods: map[string]*loopMethod{}, checkDuration: api.Metrics.GetCallDurations("Check"),
		pacer: newReaderPacer(api.Admission),
	}
	api.Metrics.AddCounter("grantd_grpc_hand_overs_total", "gRPC connections that have left the event loops, where a unary check costs least.",
		func() float64 { return float64(s.handOverCount.Load()) })
	s.registerAPI()
	healthpb.RegisterHealthServer(anonymousServices{s}, healthService{Server: s.health, checks: api.Checks})
	reflection.Register(s)
	return s
}

func newGRPCServer() *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(connectionCredentials{insecure.NewCredentials()}),
		grpc.InTapHandle(trackStream),
		grpc.ForceServerCodecV2(grpcCodec{}),
		grpc.NumStreamWorkers(uint32(streamWorkersPerProcessor*runtime.GOMAXPROCS(0))),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		// crypto/tls already buffers a whole record; gRPC's buffer would add 32 KiB to each connection.
		grpc.ReadBufferSize(0),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.MaxRecvMsgSize(rpc.MaxBatchRequestBytes),
		grpc.MaxHeaderListSize(rpc.MaxHeaderBytes),
		grpc.ConnectionTimeout(authn.HandshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
	)
}

// registerAPI adds the services of the API, whose handlers decode requests by themselves.
func (s *Server) registerAPI() {
	streamHandlers := map[string]grpc.StreamHandler{
		"CheckStream": s.serveCheckStream, "Watch": s.serveWatch, "SessionStream": s.serveSessionStream,
	}
	for _, generated := range rpc.Services {
		description := grpc.ServiceDesc{ServiceName: generated.ServiceName, Metadata: generated.Metadata}
		for _, unary := range generated.Methods {
			unary.Handler = s.newUnaryHandler(s.api.Methods[unary.MethodName])
			description.Methods = append(description.Methods, unary)
		}
		for _, stream := range generated.Streams {
			stream.Handler = streamHandlers[stream.StreamName]
			description.Streams = append(description.Streams, stream)
		}
		s.grpcServer.RegisterService(&description, nil)
	}
	s.loopMethods[pb.PermissionService_Check_FullMethodName] = &loopMethod{
		handler: s.newUnaryHandler(s.api.Methods["Check"]), checkCodec: codec.Protobuf{},
	}
	s.loopMethods[pb.PermissionService_BatchCheck_FullMethodName] = &loopMethod{handler: s.newUnaryHandler(s.api.Methods["BatchCheck"])}
	s.loopMethods[pb.AdminService_GetStatus_FullMethodName] = &loopMethod{handler: s.newUnaryHandler(s.api.Methods["GetStatus"])}
}

// AddConnection serves a stream that an authn.Listener has delivered.
func (s *Server) AddConnection(stream net.Conn) {
	socket := authn.GetConnection(stream)
	s.loops.AddConnection(authn.GetEndpoint(stream), socket.GetSubject(), nil, func(onLoop *eventloop.Connection) eventloop.Handler {
		return s.newLoopConnection(onLoop, socket)
	})
}

// Serve returns after Shutdown.
func (s *Server) Serve() {
	_ = s.grpcServer.Serve(s.connections) // Only Shutdown closes the queue.
}

// Shutdown lets calls in progress finish until ctx ends, and closes the connections.
func (s *Server) Shutdown(ctx context.Context) {
	s.health.Shutdown()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.grpcServer.GracefulStop()
	}()
	select {
	case <-stopped:
	case <-ctx.Done():
		s.grpcServer.Stop()
	}
}

// SetReady sets what the health service reports.
func (s *Server) SetReady(isReady bool) {
	status := healthpb.HealthCheckResponse_NOT_SERVING
	if isReady {
		status = healthpb.HealthCheckResponse_SERVING
	}
	s.health.SetServingStatus("", status)
	for _, description := range rpc.Services {
		s.health.SetServingStatus(description.ServiceName, status)
	}
}

// newUnaryHandler serves m with request and response bytes that bypass gRPC's codec.
func (s *Server) newUnaryHandler(m *rpc.Method) grpc.MethodHandler {
	return func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (_ any, panicError error) {
		defer panics.ContainPanic(s.api.Checks.Logger, func() { panicError = m.GetPanicError() })
		connection, stream := getConnection(ctx), findOpenStream(ctx)
		defer stream.endHandler()
		caller, err := connection.getCredentials(ctx).IdentifyCaller(ctx)
		if err != nil {
			return nil, s.api.Metrics.ReportError(err)
		}
		connection.observeCall(caller, m.Class)
		c, receiver := rpc.NewCall(caller, codec.Protobuf{}), newMessageReceiver(ctx, m.MaxRequestBytes)
		defer c.Release()
		defer receiver.freeMessage()
		err = m.Invoke(ctx, c, func() (err *apierror.Error) {
			c.Request, err = receiver.receiveRequest(ctx, &c.Admission)
			if m.Class != admission.Check {
				c.MaxResponseBytes = getMaxResponseBytes(ctx)
			}
			return err
		})
		stream.takeRequest(&c.Admission, err)
		stream.startTransfer()
		if err != nil {
			return nil, s.api.Metrics.ReportError(err)
		}
		return mem.Copy(c.Response, messagePool), nil
	}
}

// getMaxResponseBytes returns gRPC's default limit on a received message, unless the call declares a higher one.
func getMaxResponseBytes(ctx context.Context) int {
	if len(metadata.ValueFromIncomingContext(ctx, model.RefusesEmptyActionsHeader)) > 0 {
		return math.MaxInt // The Go SDK of version 0.5.0 sends this with each batch, and accepts any response.
	}
	maxBytes := 4 << 20
	for _, value := range metadata.ValueFromIncomingContext(ctx, model.MaxResponseBytesHeader) {
		if declared, err := strconv.Atoi(value); err == nil {
			maxBytes = max(maxBytes, declared)
		}
	}
	return maxBytes
}
