package webhook

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// recoveredReplica refuses the operation IDs from before minOperationTime, as a replica does after a data loss.
type recoveredReplica struct {
	Replica
	minOperationTime time.Time
}

func (r recoveredReplica) Write(_ context.Context, _ *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	result, id := &pb.WriteResult{}, uuid.MustParse(writes[0].GetRecordNotification().OperationId)
	if time.Unix(id.Time().UnixTime()).Before(r.minOperationTime) {
		metadata := map[string]string{apierror.MetadataMinOperationTime: r.minOperationTime.Format(time.RFC3339Nano)}
		result.Error = &pb.Error{Reason: apierror.RetryWindowClosed, Metadata: metadata}
	}
	return []*pb.WriteResult{result}, nil
}

func TestDeliveryIsRecordedRightAfterADataLoss(t *testing.T) {
	now := time.Now()
	sender, err := NewSender(recoveredReplica{minOperationTime: now.Add(5 * time.Minute)}, Options{Secret: strings.Repeat("A", 32)})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, sender.recordDelivery(t.Context(), delivery{requestID: "r_00000000002a0000c0ffee42"}, now))
}
