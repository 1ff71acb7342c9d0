package client

import (
	"context"
	"slices"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// moveAllActionsToHeader replaces each of writes that sets all_actions, which a node of version 0.4.0 refuses, by a copy without it.
// The header applies to a whole call, so nothing changes if a gateway's caller has not confirmed the omitted actions of another write.
func moveAllActionsToHeader(ctx context.Context, writes []*pb.Write) context.Context {
	if !slices.ContainsFunc(writes, func(write *pb.Write) bool { return write.GetRequestAccess().GetAllActions() }) {
		return ctx
	}
	isUnconfirmed := func(write *pb.Write) bool {
		request := write.GetRequestAccess()
		return request != nil && !request.AllActions && len(request.Actions) == 0 && request.EarlierRequestId == ""
	}
	if headers, _ := metadata.FromOutgoingContext(ctx); len(headers[model.RefusesEmptyActionsHeader]) == 0 {
		if slices.ContainsFunc(writes, isUnconfirmed) {
			return ctx
		}
		ctx = confirmOmittedActions(ctx)
	}
	for index, write := range writes {
		if write.GetRequestAccess().GetAllActions() {
			writes[index] = proto.CloneOf(write)
			writes[index].GetRequestAccess().AllActions = false
		}
	}
	return ctx
}
