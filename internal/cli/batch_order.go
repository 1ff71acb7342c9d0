package cli

import (
	"context"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

// grantRevoker is the part of the client that revokeOvertakenGrants uses.
type grantRevoker interface {
	Revoke(context.Context, *pb.RevokeRequest) (*pb.WriteResult, error)
}

// revokeOvertakenGrants adds an error to each write that ran after a later line that would have ended or replaced it, and revokes
// its grant. The cluster keeps the order only within a call, so a file that is repeated after a temporary failure can have them.
func revokeOvertakenGrants(ctx context.Context, revoker grantRevoker, writes []*pb.Write, results []*pb.WriteResult) {
	constraints := writekind.ListOrderConstraints(writes)
	if len(constraints) == 0 {
		return
	}
	logIndexesByID := map[string]uint64{}
	for index, write := range writes {
		if results[index].GetError() == nil {
			logIndexesByID[client.GetOperationID(write)] = results[index].GetIndex()
		}
	}
	for _, constraint := range constraints {
		write, result := writes[constraint.WriteIndex], results[constraint.WriteIndex]
		if laterIndex, hasRun := logIndexesByID[constraint.LaterOperationID]; !hasRun || result.Error != nil || laterIndex >= result.Index {
			continue
		}
		cause := fmt.Sprintf("this write ran after operation %s, which follows it in the batch", constraint.LaterOperationID)
		remedy := "send that one again with a new operation_id"
		if write.GetGrant() != nil || write.GetDelegate() != nil {
			remedy = "its grant has been revoked"
			if _, err := revoker.Revoke(ctx, &pb.RevokeRequest{GrantId: result.GetGrant().GetGrantId(), Reason: cause}); err != nil {
				remedy = "revoke its grant, which failed: " + err.Error()
			}
		}
		result.Error = apierror.New(apierror.FailedPrecondition, "%s; %s", cause, remedy).ToProto()
	}
}
