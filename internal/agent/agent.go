// Package agent serves the API on the caller's own machine, with the server's transports over the SDK.
//
// Callers in any language thereby get the SDK's coalescing, hedging, failover, caller
// timebase and write retries. All of them act with the agent's one credential, so the
// agent admits only the local users that it is told to.
package agent

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/decisionlog"
	"polaris.example/grantd/internal/server/watch"
	"polaris.example/grantd/internal/wire"
)

// Options configures NewServer.
type Options struct {
	// Client reaches the cluster. The caller closes it.
	Client *client.Client
	// CertFile is the certificate of Client, or empty if it uses a token.
	CertFile string
	// Local, if set, gets each check before it is forwarded.
	Local *LocalDecider
	// AllowedUserIDs may connect, in addition to root and the user of this process.
	AllowedUserIDs []uint32
	// The remaining fields are those of server.Options.
	CoreCount, ReservedProcessorCount int
	DecisionLog                       *decisionlog.Log
	Logger                            *slog.Logger
}

// coresPerLoop is high because an agent shares its machine with its callers. Few loops stay busy and so keep their
// processors, whereas many would each pass through Go's scheduler for most checks. journal/decisions/unary-grpc.md has the cost.
const coresPerLoop = 8

// GetLoopCount returns the number of event loops of an agent with coreCount cores.
func GetLoopCount(coreCount int) int {
	return server.GetLoopCount((coreCount + coresPerLoop - 1) / coresPerLoop)
}

// NewServer returns a server without TLS, for listeners on Unix sockets or loopback addresses.
func NewServer(options Options) (*server.Server, error) {
	b := &backend{client: options.Client, local: options.Local, routes: newRouteCounters()}
	var endWatches context.CancelFunc
	b.watchLifetime, endWatches = context.WithCancel(context.Background())
	apiServer, err := server.New(b, server.Options{
		IdentifySocket: newUserList(options.AllowedUserIDs).identifySocket,
		CoreCount:      options.CoreCount, LoopCount: GetLoopCount(options.CoreCount), ReservedProcessorCount: options.ReservedProcessorCount,
		DecisionLog: options.DecisionLog, Logger: options.Logger,
	})
	if err != nil {
		endWatches()
		return nil, err
	}
	b.admission = apiServer.API.Admission
	// The next agent starts only after this one has exited, so no watch or session stream may use up the drain's timeout.
	apiServer.BeforeDrain = func() {
		endWatches()
		apiServer.HTTP.EndKeepAlive()
	}
	if options.CertFile != "" {
		apiServer.API.Metrics.AddGauge("grantd_agent_certificate_expiry_timestamp_seconds",
			"When the agent's certificate file expires, or 0 if it is unreadable.", func() float64 { return readExpiryTime(options.CertFile) })
	}
	apiServer.API.Metrics.AddCollector(b.routes)
	apiServer.API.Metrics.AddGauge("grantd_agent_ready", "1 if the agent reaches a replica that can decide checks.", func() float64 {
		if b.GetReadiness() != nil {
			return 0
		}
		return 1
	})
	if b.local != nil {
		b.local.addMetrics(apiServer.API.Metrics)
	}
	apiServer.GRPC.RegisterService(&pb.BackupService_ServiceDesc, b)
	apiServer.HTTP.HandleHTTP(http.MethodGet, statusPath, b.serveStatus)
	return apiServer, nil
}

// backend is a server.Backend that has no state of its own.
type backend struct {
	pb.UnimplementedBackupServiceServer
	client    *client.Client
	local     *LocalDecider
	routes    *routeCounters
	admission *admission.Controller
	// watchLifetime ends when the agent starts to shut down.
	watchLifetime context.Context
}

func (b *backend) GetReadiness() *apierror.Error { return apierror.From(b.client.GetReadiness()) }

// AuthenticateCaller admits every identified local user. The replicas authenticate the agent.
func (*backend) AuthenticateCaller(context.Context, *wire.Caller) *apierror.Error { return nil }

func (*backend) IsCredentialValid(*wire.Caller, time.Duration) bool { return true }

func (b *backend) CallMethod(ctx context.Context, fullMethodName string, request proto.Message) (proto.Message, error) {
	charge, refusal := b.reserveResults(ctx, fullMethodName, request)
	defer charge.Finish()
	if refusal != nil {
		return nil, refusal
	}
	response, err := b.client.CallMethod(ctx, fullMethodName, request)
	if batch, isBatch := request.(*pb.BatchWriteRequest); isBatch && err != nil && apierror.From(err).Reason == apierror.OutcomeUnknown {
		return &pb.BatchWriteResponse{Results: writekind.ListFailedResults(batch.GetWrites(), apierror.From(err).ToProto())}, nil
	}
	return response, err
}

func (b *backend) Watch(ctx context.Context, _ authn.Credentials, request *pb.WatchRequest, send func(*watch.Page) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.watchLifetime, cancel)()
	for response, watchError := range b.client.WatchCheck(ctx, request.GetCursor(), request.GetCheck()) {
		if err = watchError; err == nil {
			err = send(watch.NewPage(response))
		}
		if err != nil {
			break
		}
	}
	if b.watchLifetime.Err() != nil {
		return apierror.New(apierror.ShuttingDown, "the agent is shutting down; resume the watch from its last cursor")
	}
	return apierror.From(err)
}

func (b *backend) CreateBackup(_ *pb.CreateBackupRequest, stream grpc.ServerStreamingServer[pb.CreateBackupResponse]) error {
	return b.client.CreateBackup(stream.Context(), backupWriter{stream})
}

func (b *backend) ReadLogSegment(ctx context.Context, request *pb.ReadLogSegmentRequest) (*pb.ReadLogSegmentResponse, error) {
	return b.client.ReadLogSegment(ctx, request)
}

func (b *backend) ReadAuditSegment(ctx context.Context, request *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error) {
	return b.client.ReadAuditSegment(ctx, request)
}

// backupWriter sends each write as one message, as the SDK received it.
type backupWriter struct {
	stream grpc.ServerStreamingServer[pb.CreateBackupResponse]
}

func (w backupWriter) Write(data []byte) (int, error) {
	return len(data), w.stream.Send(&pb.CreateBackupResponse{Data: data})
}
