package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// statusWriter is the part of gRPC's transport stream that ends a call, and unblocks its handler.
type statusWriter interface {
	WriteStatus(result *status.Status) error
}

// endStreamWithToken ends the streaming call of ctx once the bearer token of caller has expired or is revoked. Even an idle
// call spends its subject's share of memory. A certificate's end closes the whole connection instead.
func endStreamWithToken(ctx context.Context, caller *wire.Caller) {
	credentials := getCredentials(ctx)
	if !credentials.HasToken() {
		return
	}
	writer, stream := grpc.ServerTransportStreamFromContext(ctx).(statusWriter), findOpenStream(ctx)
	var pollToken func()
	pollToken = func() {
		switch {
		case ctx.Err() != nil:
		case credentials.Connection.IsCredentialValid(caller):
			time.AfterFunc(transferPollInterval, pollToken)
		default:
			stream.startLastTransfer()
			_ = writer.WriteStatus(apierror.New(apierror.Unauthenticated,
				"the credential of %s has expired or is revoked", model.Quote(caller.GetSubject())).GRPCStatus())
		}
	}
	first := time.AfterFunc(transferPollInterval, pollToken)
	context.AfterFunc(ctx, func() { first.Stop() })
}
