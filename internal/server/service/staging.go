package service

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/trustsync"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// StageNode needs the role for the later PutNode, and the signature because a replica
// without a quorum cannot know that the caller still has that role.
func (s *service) StageNode(ctx context.Context, request *pb.StageNodeRequest) (*pb.StageNodeResponse, error) {
	caller, backend := authn.GetCaller(ctx), s.Replica
	if err := s.authenticateWithoutQuorum(ctx, caller); err != nil {
		return nil, err
	}
	policy := backend.GetSummary().Access
	if refusal := policy.Authorize(caller, access.ReplaceNode, access.Cluster); refusal != nil {
		return nil, refusal
	}
	status := backend.GetStatus()
	statement := trustsync.FormatStageStatement(status.GetClusterId(), request)
	if !pki.VerifyStatement(
		s.Trust.ListIssuers(policy, status.GetTrustRecord(), trustsync.StagingSubject),
		statement,
		request.GetSignature(),
	) {
		return nil, apierror.NewForField(apierror.FailedPrecondition, "signature",
			"is not that of an authority that this replica trusts, and that its ca_file permits to name %q", trustsync.StagingSubject)
	}
	return &pb.StageNodeResponse{}, backend.StageNode(&wire.StagedNode{
		Node: request.GetNode(), ReplacedPeerKey: request.GetReplacedPeerKey(), Caller: caller,
		ExpectedGeneration: request.GetExpectedGeneration(), ServerKeys: request.GetServerKeys(),
	})
}
