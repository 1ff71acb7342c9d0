package service

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
)

func (s *service) runAtomicBatch(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	write, failure := writekind.NewAtomicWrite(request)
	if failure != nil {
		return nil, failure
	}
	response, err := s.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	if err != nil {
		return nil, err
	}
	return writekind.NewAtomicResponse(request, response.Results[0]), nil
}
