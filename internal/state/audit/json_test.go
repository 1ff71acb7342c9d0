package audit

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestWriteWithAnInvalidTimestampIsExportedAndVerified(t *testing.T) {
	records := newRecords()
	event := records[0].Calls[0].Events[0]
	event.Write.Operation = &pb.Write_UpdateEntitlement{UpdateEntitlement: &pb.UpdateEntitlementRequest{
		OperationId: "original-id",
		Entitlement: &pb.Entitlement{Author: &pb.EntitlementAuthor{CredentialExpiresAt: &timestamppb.Timestamp{Seconds: 1 << 50}}},
	}}
	var export bytes.Buffer
	for _, record := range sealChain(records) {
		testutil.RequireNoError(t, WriteRecord(&export, record))
	}
	testutil.RequireNoError(t, new(Verifier).VerifyExport(strings.NewReader(export.String())))
	if new(Verifier).VerifyExport(strings.NewReader(strings.Replace(export.String(), "original-id", "modified-id", 1))) == nil {
		t.Error("an export whose write differs from its encoded_write is accepted")
	}
	_, err := MarshalJSON(protojson.MarshalOptions{}, &pb.QueryAuditResponse{Matches: []*pb.AuditMatch{{Event: event}}})
	testutil.RequireNoError(t, err)
}
