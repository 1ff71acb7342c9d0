package client

import (
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
)

// A replica of version 0.4.0 refuses the field context. If it can decide, the cluster has no condition and no deny rule, so no
// context can change its answer. The request is therefore repeated without its context, but only on the same connection.
// An agent of that version sends the same refusal, and forwards to replicas that can have both. Only a replica accepts a direct
// stream, so the refusal of any other endpoint is final.

// acceptsDirectStreams reports whether the endpoint selects the protocol of direct streams in a TLS handshake.
func (r *replica) acceptsDirectStreams(ctx context.Context) bool {
	if r.stream.Load().isDirect() {
		return true
	}
	if !r.canDialDirectly() {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transport, _ := r.openDirectTransport(ctx) // After an error, the caller returns the endpoint's refusal.
	return transport != nil
}

func isUnknownFieldError(err *Error) bool {
	return err != nil && err.Reason == ReasonInvalidArgument && strings.Contains(err.Message, "unknown field number ")
}

// omitContexts returns a copy of request without its contexts, or nil if it has none.
func omitContexts(request any) proto.Message {
	message, isMessage := request.(proto.Message)
	if !isMessage {
		return nil
	}
	omitted := proto.Clone(message)
	switch omitted := omitted.(type) {
	case *pb.CheckRequest:
		omitted.Context = nil
	case *pb.BatchCheckRequest:
		for _, check := range omitted.Checks {
			check.Context = nil
		}
	case *pb.ListSubjectsRequest:
		omitted.Context = nil
	case *pb.ListResourcesRequest:
		omitted.Context = nil
	case *pb.ListActionsRequest:
		omitted.Context = nil
	}
	if proto.Equal(omitted, message) {
		return nil
	}
	return omitted
}

// repeatWithoutContext reports whether it has queued check again after err.
func (s *checkStream) repeatWithoutContext(check pendingCheck, err *Error) bool {
	if !isUnknownFieldError(err) || check.omitsContext || check.query.Context == (CheckContext{}) || !s.isDirect() {
		return false
	}
	check.omitsContext = true
	return s.submitCheck(&check, readClock(), false) == nil
}
