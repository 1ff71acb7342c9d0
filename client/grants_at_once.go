package client

import (
	"context"
	"slices"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
)

// moveGrantsAtOnceToHeader replaces each of writes that sets grants_at_once, which a node of version 0.5.0 refuses, by a copy without it.
// The header applies to a whole call, so nothing changes if another of writes lacks that confirmation.
func moveGrantsAtOnceToHeader(ctx context.Context, writes []*pb.Write) context.Context {
	isConfirmed := func(write *pb.Write) bool {
		_, field := writekind.GetDefinition(write)
		return field != nil && *field
	}
	isUnconfirmed := func(write *pb.Write) bool {
		definition, _ := writekind.GetDefinition(write)
		return writekind.NeedsGrantsAtOnce(definition) && !isConfirmed(write)
	}
	if !slices.ContainsFunc(writes, isConfirmed) || slices.ContainsFunc(writes, isUnconfirmed) {
		return ctx
	}
	for index, write := range writes {
		if isConfirmed(write) {
			writes[index] = proto.CloneOf(write)
			_, field := writekind.GetDefinition(writes[index])
			*field = false
		}
	}
	return confirmGrantsAtOnce(ctx)
}

func confirmGrantsAtOnce(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, model.GrantsAtOnceHeader, "true")
}
