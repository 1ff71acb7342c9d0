package service

import (
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/version"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/protocol/trustsync"
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// getConfirmedStatus returns a status that is ready only if the replica has confirmed that after the call began.
func getConfirmedStatus(ctx context.Context, replica Replica) *pb.GetStatusResponse {
	initial := replica.GetStatus()
	if !initial.GetReady() {
		return initial
	}
	failure := replica.ConfirmReadiness(ctx)
	status := replica.GetStatus()
	// `grantd recover accept-time` takes this interval for the time at which its request arrived.
	status.WitnessInterval = initial.WitnessInterval
	if failure != nil && status.GetReady() {
		status.Ready, status.Error, status.WaitingFor = false, failure.ToProto(), recovery.WaitingForQuorum
	}
	return status
}

// getStatus adds what belongs to the process and its machine to the replica's status.
func (s *service) getStatus(ctx context.Context) *pb.GetStatusResponse {
	status := getConfirmedStatus(ctx, s.Replica)
	status.Version, status.HasWebhook = version.Get(), new(s.HasWebhook)
	if s.Trust != nil {
		status.ServerKey = s.Trust.ListKeys().ServerKey
		serverExpiry, authorityExpiry := s.Trust.GetExpiries()
		status.ServerCertificateExpiresAt, status.CaCertificateExpiresAt = timestamppb.New(serverExpiry), timestamppb.New(authorityExpiry)
	}
	if disk, err := resources.ReadDiskCapacity(s.DataDirectory); err == nil {
		status.DiskAvailableBytes, status.DiskSizeBytes = disk.AvailableBytes, disk.TotalBytes
	}
	return status
}

func (s *service) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	// The status comes first: if it shows that the replica has caught up, so has the state that authenticates the caller.
	status, caller := s.getStatus(ctx), authn.GetCaller(ctx)
	if err := s.authenticateWithoutQuorum(ctx, caller); err != nil {
		return nil, err
	}
	if mayLackRevocations(status) {
		if refusal := s.Replica.AuthenticateByPeers(caller); refusal != nil {
			return nil, refusal
		}
	}
	if request.GetIncludePeerStatuses() {
		status.PeerStatuses = s.Replica.CollectPeerStatuses()
	}
	policy := s.Replica.GetSummary().Access
	// "grantd node replace" needs the details without a quorum, and issues a certificate for that subject with the authority's key.
	isStaging := caller.GetSubject() == trustsync.StagingSubject && caller.GetCertificateSerial() != ""
	isUndecided := !status.GetReady() && s.checkValidityWithoutClock(caller) != nil
	if !isStaging && !policy.IsRecoveryCaller(caller) && (isUndecided || mayLackRevocations(status)) {
		return withholdDetails(status), nil
	}
	if s.Trust != nil {
		status.Authorities = s.Trust.ListAuthorities(policy, caller)
	}
	if isStaging || policy.IsAuthorized(caller, access.ReadSettings, access.Cluster) {
		status.Settings = s.Settings
	}
	return status, nil
}

// getMetricsStatus returns the status from which the metrics are derived, and which peers get.
func (s *service) getMetricsStatus() *pb.GetStatusResponse {
	status := s.getStatus(context.Background())
	if mayLackRevocations(status) {
		return withholdDetails(status)
	}
	return status
}

// mayLackRevocations reports whether status is that of a replica that no quorum has confirmed to be current.
func mayLackRevocations(status *pb.GetStatusResponse) bool {
	reasons := []string{apierror.Recovering, apierror.NoQuorum, apierror.Lagging}
	return !status.GetReady() && (status.GetPhase() != recovery.PhaseServing || slices.Contains(reasons, status.GetError().GetReason()))
}

// withholdDetails removes from status what describes the cluster's data, callers and history. The rest diagnoses the outage.
func withholdDetails(status *pb.GetStatusResponse) *pb.GetStatusResponse {
	status.DetailsWithheld, status.AuditArchive = true, nil
	status.GrantCount, status.LeaseCheckCount, status.QuorumCheckCount, status.PeakQuotaUtilization = 0, 0, 0, 0
	status.ConfirmedCheckCount = 0
	for _, peerStatus := range status.PeerStatuses {
		withholdDetails(peerStatus)
	}
	if record := status.TrustRecord; record != nil {
		status.TrustRecord = &pb.TrustRecord{Retirements: record.Retirements}
	}
	return status
}

// checkAuthority judges the caller by the newest trust record, which a replica without a quorum may not have applied.
func (s *service) checkAuthority(caller *wire.Caller) *apierror.Error {
	return access.CheckAuthority(s.Replica.GetStatus().GetTrustRecord(), caller)
}

func (s *service) ConfirmDisks(ctx context.Context, _ *pb.ConfirmDisksRequest) (*pb.ConfirmDisksResponse, error) {
	if failure := s.checkAuthority(authn.GetCaller(ctx)); failure != nil {
		return nil, failure
	}
	return &pb.ConfirmDisksResponse{}, s.Replica.ConfirmDisks(authn.GetCaller(ctx))
}

func (s *service) AcceptDataLoss(ctx context.Context, request *pb.AcceptDataLossRequest) (*pb.AcceptDataLossResponse, error) {
	if failure := s.checkAuthority(authn.GetCaller(ctx)); failure != nil {
		return nil, failure
	}
	return &pb.AcceptDataLossResponse{}, s.Replica.AcceptDataLoss(authn.GetCaller(ctx), request)
}
