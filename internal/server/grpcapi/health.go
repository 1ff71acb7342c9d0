package grpcapi

import (
	"context"

	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"polaris.example/grantd/internal/server/check"
)

// healthService confirms the status of SetReady before it answers a probe, because a freeze of the machine outdates that status.
type healthService struct {
	*health.Server
	checks *check.Pipeline
}

func (h healthService) Check(ctx context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	response, err := h.Server.Check(ctx, request)
	if response.GetStatus() == healthpb.HealthCheckResponse_SERVING && h.checks.ConfirmReadiness(ctx) != nil {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}, nil
	}
	return response, err
}
