package agent

import (
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/wire"
)

func TestLargeBatchOfRenewalsLeavesMemoryForSingleWrites(t *testing.T) {
	b := &backend{admission: admission.NewController(1, admission.GetDefaultMemoryBytes(1))}
	ctx := authn.WithCaller(t.Context(), &wire.Caller{Subject: "web"})
	renewal := &pb.RenewRequest{GrantId: "g"}
	batch := &pb.BatchWriteRequest{Writes: slices.Repeat([]*pb.Write{{Operation: &pb.Write_Renew{Renew: renewal}}}, 10_000)}
	batchCharge, refusal := b.reserveResults(ctx, pb.PermissionService_BatchWrite_FullMethodName, batch)
	defer batchCharge.Finish()
	if refusal != nil || b.admission.GetUsedBytes() < 64<<20 {
		t.Fatalf("the batch got %v and holds %d bytes, expected at least 64 MiB", refusal, b.admission.GetUsedBytes())
	}
	charge, refusal := b.reserveResults(ctx, pb.PermissionService_Renew_FullMethodName, renewal)
	defer charge.Finish()
	if refusal != nil {
		t.Errorf("a single renewal beside the batch got %v", refusal)
	}
}
