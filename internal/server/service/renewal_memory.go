package service

import (
	"context"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxGrantBytes is about the size of the largest grant.
	maxGrantBytes = 12 << 10
	// A batch with fewer than minMeasuredRenewalCount renewals is charged maxGrantBytes for each, which spares it a read.
	minMeasuredRenewalCount = 64
	measurementTimeout      = time.Second
)

// estimateRenewalBytes returns the memory of the grants in the results of the renewals among writes, whose requests have only an ID.
// If the grants cannot be read it assumes the largest, because a retry returns its outcome also without a clock.
func (s *service) estimateRenewalBytes(ctx context.Context, caller *wire.Caller, writes []*pb.Write) int {
	var ids []model.ID
	for _, write := range writes {
		if text := write.GetRenew().GetGrantId(); text != "" {
			id, _ := model.ParseID(text)
			ids = append(ids, id)
		}
	}
	if len(ids) >= minMeasuredRenewalCount {
		ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
		defer cancel()
		var byteCount int
		if s.readState(ctx, caller, func(reader *queries.Reader, _ model.Interval) (err error) {
			byteCount, err = reader.SumGrantBytes(ids)
			return err
		}) == nil {
			return byteCount
		}
	}
	return len(ids) * maxGrantBytes
}
