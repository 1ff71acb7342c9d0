// Package service implements the methods of the API on a replica.
package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/server/session"
	"polaris.example/grantd/internal/server/watch"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// Replica is the part of *replica.Replica, which documents the methods, that the API needs.
type Replica interface {
	check.Backend
	session.Replica
	ReadByQuorum(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error
	Write(ctx context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error)
	check.ReadinessConfirmer
	GetStatus() *pb.GetStatusResponse
	ServeStatus(getStatus func() *pb.GetStatusResponse)
	CollectPeerStatuses() []*pb.GetStatusResponse
	AuthenticateByPeers(caller *wire.Caller) *apierror.Error
	GetSummary() *tables.Summary
	GetTimeBounds() model.TimeBounds
	StageNode(staged *wire.StagedNode) error
	AcceptDataLoss(caller *wire.Caller, request *pb.AcceptDataLossRequest) error
	ConfirmDisks(caller *wire.Caller) error
}

// Options configures a Backend.
type Options struct {
	Replica Replica
	// Trust is nil in a test server.
	Trust     *authn.TrustStore
	Admission *admission.Controller
	Metrics   *metrics.Registry
	Logger    *slog.Logger
	// GetShutdownError returns nil until the server is stopping.
	GetShutdownError func() *apierror.Error
	// DataDirectory is the directory whose file system the status describes.
	DataDirectory string
	// Settings is the GetStatusResponse.Settings that an auditor gets.
	Settings   string
	HasWebhook bool
}

// service implements the generated interfaces of the API, except for checks and watches.
type service struct {
	pb.UnimplementedPermissionServiceServer
	pb.UnimplementedAdminServiceServer
	pb.UnimplementedGroupServiceServer
	pb.UnimplementedPolicyServiceServer
	pb.UnimplementedElevationServiceServer
	pb.UnimplementedAuditServiceServer
	Options
	refusals refusalLimiter
	batches  batchLimiter
	actions  actionLimiter
}

// Backend adapts a service to server.Backend.
type Backend struct {
	check.Backend
	check.ReadinessConfirmer
	*watch.Hub
	authn.Validator
	service  *service
	sessions *session.Hub
	// handlers holds the generated handler of each unary method by its full name.
	handlers map[string]grpc.UnaryHandler
}

// NewBackend returns the backend of options.Replica, and adds its metrics.
func NewBackend(options Options) *Backend {
	s := &service{Options: options}
	hub := &watch.Hub{
		Read: s.Replica.Read, ReadForCaller: s.readState, CheckValidityWithoutClock: s.checkValidityWithoutClock,
		GetShutdownError: s.GetShutdownError, Logger: s.Logger,
	}
	s.Metrics.AddStatus(s.getMetricsStatus)
	s.Replica.ServeStatus(s.getMetricsStatus)
	s.Metrics.AddGauge("grantd_watchers", "Open watches.", func() float64 { return float64(hub.GetWatcherCount()) })
	b := &Backend{
		Backend: s.Replica, ReadinessConfirmer: s.Replica, Hub: hub, Validator: s, service: s, handlers: map[string]grpc.UnaryHandler{},
	}
	b.sessions = &session.Hub{Replica: s.Replica, Admission: s.Admission, GetShutdownError: s.GetShutdownError, Logger: s.Logger}
	s.Metrics.AddGauge("grantd_sessions", "Registered sessions.", func() float64 { return float64(b.sessions.GetSessionCount()) })
	// A generated handler gives its interceptor the function that calls the typed method.
	addHandler := func(_ context.Context, _ any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		b.handlers[info.FullMethod] = handler
		return nil, nil
	}
	for _, description := range rpc.Services {
		for _, generated := range description.Methods {
			_, _ = generated.Handler(s, context.Background(), func(any) error { return nil }, addHandler)
		}
	}
	for _, kind := range writekind.ListKinds() {
		b.handlers[kind.FullMethodName] = s.newWriteHandler(kind)
	}
	return b
}

// CallMethod implements rpc.Backend.
func (b *Backend) CallMethod(ctx context.Context, fullMethodName string, request proto.Message) (proto.Message, error) {
	response, err := b.handlers[fullMethodName](ctx, request)
	if err != nil {
		return nil, err
	}
	return response.(proto.Message), nil
}

// ServeSessions implements rpc.Backend.
func (b *Backend) ServeSessions(ctx context.Context, credentials session.Credentials, transport session.Transport) error {
	return b.sessions.ServeSessions(ctx, credentials, transport)
}

// AuthenticateCaller implements authn.Validator. It suffices for the metrics, which must outlast an outage.
// A call that reads the state must also pass checkValidityWithoutClock.
func (s *service) AuthenticateCaller(ctx context.Context, caller *wire.Caller) *apierror.Error {
	return cmp.Or(s.authenticateForRevocation(ctx, caller), s.checkLocalValidity(caller))
}

// authenticateForRevocation admits a credential whose validity is undecided. The applied state can be ahead of the released
// state or behind it, so only a read refuses a caller. If that cannot decide, its failure is the result.
func (s *service) authenticateForRevocation(ctx context.Context, caller *wire.Caller) *apierror.Error {
	refusal := s.authenticateByAppliedState(caller)
	if refusal == nil {
		return s.checkKnownExpiry(caller)
	}
	failure := apierror.From(
		s.readStateForSubject(ctx, authn.RefusedSubject, caller, func(*queries.Reader, model.Interval) error { return nil }),
	)
	if failure == nil || failure.IsRetryable() {
		return failure
	}
	return refusal
}

// authenticateWithoutQuorum is AuthenticateCaller for a call about this replica alone, which no other replica can answer.
func (s *service) authenticateWithoutQuorum(ctx context.Context, caller *wire.Caller) *apierror.Error {
	if failure := s.checkAuthority(caller); failure != nil {
		return failure
	}
	// The recorded scopes may be those of restored disks, and cannot change before the recovery that needs this call.
	if errors.Is(s.authenticateByAppliedState(caller), access.ErrScopeExceeded) {
		return s.checkLocalValidity(caller)
	}
	failure := s.authenticateForRevocation(ctx, caller)
	if failure == nil {
		return s.checkLocalValidity(caller)
	}
	return cmp.Or(s.authenticateByAppliedState(caller), failure)
}

func (s *service) authenticateByAppliedState(caller *wire.Caller) *apierror.Error {
	summary := s.Replica.GetSummary()
	return summary.Access.AuthenticateByFloor(caller, summary.Floor)
}

// IsCredentialValid implements authn.Validator.
func (s *service) IsCredentialValid(caller *wire.Caller, margin time.Duration) bool {
	summary := s.Replica.GetSummary()
	return summary.Access.IsCredentialValid(caller, summary.Floor.Add(margin)) &&
		s.checkKnownExpiry(caller) == nil
}
