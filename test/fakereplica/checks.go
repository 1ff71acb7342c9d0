package fakereplica

import (
	"context"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// UnknownReasonResource is denied with a reason that only a later version would know.
const UnknownReasonResource = "unknown-reason"

// checkService answers the forwarded checks.
type checkService struct {
	pb.UnimplementedPermissionServiceServer
	getExpiry func() time.Time
}

func (s *checkService) decideCheck(request *pb.CheckRequest) *pb.CheckResponse {
	response := &pb.CheckResponse{
		Reason: pb.Reason_ALLOWED, Index: ForwardedIndex, GrantId: GrantID.String(), ExpiresAt: timestamppb.New(GrantExpiry),
	}
	switch request.GetResource() {
	case AllowedResource:
	case UnknownReasonResource:
		response = &pb.CheckResponse{Reason: math.MaxInt8, Index: ForwardedIndex}
	case SlowResource:
		time.Sleep(time.Until(s.getExpiry()))
	case UnansweredResource:
		time.Sleep(unansweredDelay)
	case ExpiringResource:
		response.ExpiresAt = timestamppb.New(s.getExpiry())
		if time.Now().After(s.getExpiry()) {
			response.Reason = pb.Reason_EXPIRED
		}
	default:
		response = &pb.CheckResponse{Reason: pb.Reason_NO_GRANT, Index: ForwardedIndex}
	}
	if request.GetConsistency() == pb.Consistency_CONSISTENCY_QUORUM {
		response.Index = QuorumIndex
	}
	response.Interval = &pb.Interval{Earliest: timestamppb.Now(), Latest: timestamppb.Now()}
	return response
}

func (s *checkService) BatchCheck(_ context.Context, request *pb.BatchCheckRequest) (*pb.BatchCheckResponse, error) {
	response := &pb.BatchCheckResponse{}
	for _, check := range request.GetChecks() {
		response.Results = append(response.Results, s.decideCheck(check))
	}
	return response, nil
}

func (s *checkService) CheckStream(stream pb.PermissionService_CheckStreamServer) error {
	var sendMutex sync.Mutex
	sendResponse := func(response *pb.CheckStreamResponse) {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		_ = stream.Send(response)
	}
	var pending sync.WaitGroup
	defer pending.Wait()
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(request.GetChecks()) == 0 {
			sendResponse(&pb.CheckStreamResponse{})
		}
		for index, check := range request.GetChecks() {
			pending.Go(func() { sendResponse(newStreamResponse(request.GetFirstId()+uint64(index), s.decideCheck(check))) })
		}
	}
}

func newStreamResponse(id uint64, response *pb.CheckResponse) *pb.CheckStreamResponse {
	return &pb.CheckStreamResponse{
		Results: []*pb.CheckStreamResult{
			{Id: id, Reason: response.Reason, GrantId: response.GrantId, ExpiresAtUnixNanos: response.ExpiresAt.AsTime().UnixNano()},
		},
		Index:             response.Index,
		EarliestUnixNanos: response.Interval.Earliest.AsTime().UnixNano(), LatestUnixNanos: response.Interval.Latest.AsTime().UnixNano(),
	}
}
