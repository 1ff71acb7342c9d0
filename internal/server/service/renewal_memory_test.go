package service

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// observedReplica calls onWrite, and fails the write.
type observedReplica struct {
	stateReplica
	onWrite func()
}

func (observedReplica) GetTimeBounds() model.TimeBounds { return model.TimeBounds{IsConfirmed: true} }

func (r observedReplica) Write(context.Context, *wire.Caller, []*pb.Write) ([]*pb.WriteResult, error) {
	r.onWrite()
	return nil, apierror.New(apierror.NoQuorum, "injected")
}

func TestBatchOfRenewalsReservesMemoryForItsResults(t *testing.T) {
	f := statetest.NewFixture(t)
	creation := f.NewGrant("alice", time.Hour)
	creation.GetGrant().Actions = nil
	for index := range model.MaxActions {
		creation.GetGrant().Actions = append(creation.GetGrant().Actions, fmt.Sprintf("%0*d", model.MaxActionBytes, index))
	}
	granted := f.ExpectWrite("admin", creation, statetest.Succeeded).Grant
	var writes []*pb.Write
	for range 10_000 {
		writes = append(writes, f.ParseWrite(`renew {grant_id: %q ttl {seconds: 9000}}`, granted.GrantId))
	}
	controller, usedBytes := admission.NewController(1, admission.GetDefaultMemoryBytes(1)), 0
	s := &service{Options: Options{
		Admission: controller, Replica: observedReplica{stateReplica{fixture: f}, func() { usedBytes = controller.GetUsedBytes() }},
	}}
	_, err := s.runWrites(t.Context(), statetest.NewCaller("admin"), writes)
	statetest.RequireReason(t, apierror.From(err), apierror.NoQuorum, "injected")
	if resultBytes := len(writes) * granted.SizeVT(); usedBytes < resultBytes {
		t.Errorf("the batch reserved %d bytes, expected at least the %d of its results", usedBytes, resultBytes)
	}
}
