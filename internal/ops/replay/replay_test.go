package replay

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/state"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
)

// restoredCluster retains only its security records.
type restoredCluster struct {
	Cluster
	records    []*pb.AuditRecord
	writeCount int
}

func (c *restoredCluster) ExportAudit(_ context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	return &pb.ExportAuditResponse{Records: slices.DeleteFunc(slices.Clone(c.records), func(record *pb.AuditRecord) bool {
		return record.Sequence < request.StartSequence || !record.Security
	})}, nil
}

func (c *restoredCluster) GetStatus(context.Context) (*pb.GetStatusResponse, error) {
	return &pb.GetStatusResponse{}, nil
}

func collectRevocations(events ...*pb.AuditEvent) []*pb.Write {
	lost := newLostHistory()
	lost.addRecord(&pb.AuditRecord{Calls: []*pb.AuditCall{{Events: events}}})
	return lost.revocations
}

func (c *restoredCluster) BatchWrite(_ context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	c.writeCount += len(request.Writes)
	return &pb.BatchWriteResponse{}, nil
}

func appendRecord(t *testing.T, chain []*pb.AuditRecord, record *pb.AuditRecord) []*pb.AuditRecord {
	record.Sequence = uint64(len(chain) + 1)
	for _, earlier := range chain {
		if record.PreviousHash = earlier.Hash; earlier.Security {
			record.PreviousSecurityHash = earlier.Hash
		}
	}
	testutil.RequireNoError(t, audit.SealRecord(record))
	return append(slices.Clone(chain), record)
}

func TestReplayAcceptsGapsOnlyBeforeTheLoss(t *testing.T) {
	// The even records are routine, and the backup ends with record 4.
	var original []*pb.AuditRecord
	for position := range 8 {
		write := &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{}}}
		original = appendRecord(
			t,
			original,
			&pb.AuditRecord{Security: position%2 == 0, Calls: []*pb.AuditCall{{Events: []*pb.AuditEvent{{Write: write}}}}},
		)
	}
	restored := appendRecord(t, original[:4], &pb.AuditRecord{Security: true, ColdStart: &pb.AuditColdStart{DataLoss: true}})
	for _, test := range []struct {
		sequences          []int
		expectedError      string
		expectedWriteCount int
	}{
		{[]int{1, 2, 3, 4, 5, 6, 7, 8}, "", 4},
		{[]int{1, 3, 5, 6, 7, 8}, "", 4},
		{[]int{1, 3, 5, 7, 8}, "record 7 follows record 5", 0},
		{[]int{7, 8}, "does not continue", 0},
		{[]int{1, 3}, "older than the backup", 0},
	} {
		var export bytes.Buffer
		for _, sequence := range test.sequences {
			testutil.RequireNoError(t, audit.WriteRecord(&export, original[sequence-1]))
		}
		cluster := &restoredCluster{records: restored}
		_, err := RepeatRevocations(t.Context(), cluster, &export)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) ||
			cluster.writeCount != test.expectedWriteCount {
			t.Errorf("%+v: error = %v, write count = %d", test, err, cluster.writeCount)
		}
	}
}

func TestReplayRepeatsOnlyWhatAChangeOfAnActionSetRemoved(t *testing.T) {
	put := &pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: &pb.ActionSetRequest{
		Name: "viewer", Actions: []string{"get", "new"}, ExpectedChangedIndex: 7,
	}}}
	events := []*pb.AuditEvent{{Write: put, Change: &pb.Change{}}, {Write: put, Change: &pb.Change{RemovedActions: []string{"list"}}}}
	writes := collectRevocations(events...)
	expected := &pb.ActionSetRequest{Name: "viewer", Actions: []string{"list"}}
	if len(writes) != 1 || !proto.Equal(writes[0].GetRemoveActions(), expected) {
		t.Errorf("writes = %v, expected one remove_actions {%v}", writes, expected)
	}
}

func TestReplayRevokesAnEntitlementWhoseNarrowingWasLost(t *testing.T) {
	update := &pb.Write{Operation: &pb.Write_UpdateEntitlement{UpdateEntitlement: &pb.UpdateEntitlementRequest{}}}
	events := []*pb.AuditEvent{
		{Write: update, Change: &pb.Change{Kind: pb.Change_ENTITLEMENT_UPDATED, EntitlementId: "widened"}},
		{Write: update, Change: &pb.Change{Kind: pb.Change_ENTITLEMENT_NARROWED, EntitlementId: "narrowed"}},
	}
	writes := collectRevocations(events...)
	if len(writes) != 1 || writes[0].GetRevokeEntitlement().GetEntitlement() != "narrowed" {
		t.Errorf(`writes = %v, expected one revoke_entitlement of "narrowed"`, writes)
	}
}

func TestReplayRevokesTheGrantOfAReleasedExtension(t *testing.T) {
	const grantID = "g_0000000000200001c0ffee42"
	for requestID, expectedCount := range map[string]int{"r_0000000000100001c0ffee42": 1, "r_0000000000300001c0ffee42": 2} {
		event := &pb.AuditEvent{
			Write:  &pb.Write{Operation: &pb.Write_CancelRequest{CancelRequest: &pb.ReviewRequest{RequestId: requestID}}},
			Change: &pb.Change{Kind: pb.Change_GRANT_REVOKED, GrantId: grantID, RequestId: requestID},
		}
		writes := collectRevocations(event)
		if len(writes) != expectedCount || expectedCount == 2 && writes[1].GetRevoke().GetGrantId() != grantID {
			t.Errorf("writes for %s = %v, expected %d", requestID, writes, expectedCount)
		}
	}
}

func TestReplayRepeatsASerialNumberThatOnlyEarlierReleasesAccept(t *testing.T) {
	request := &pb.RevokeCertificateRequest{SerialNumber: strings.Repeat("9", 64)}
	write := newRepetition(&pb.AuditEvent{Write: &pb.Write{Operation: &pb.Write_RevokeCertificate{RevokeCertificate: request}}})
	write.GetRevokeCertificate().OperationId = operationid.New(time.Now())
	if failure := state.ValidateWrite(write); failure != nil {
		t.Errorf("the repetition %v is refused: %v", write, failure)
	}
}
