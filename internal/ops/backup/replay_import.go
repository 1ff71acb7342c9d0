package backup

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// lostImports has the imports of a lost history. Without their records, a repeated import would undo the revocations of their rows.
type lostImports struct {
	horizon model.Time
	// rowsByGrantID has the encoded result of getImportedRow, which takes far less memory.
	rowsByGrantID map[string]string
	revokedRows   map[string]bool
}

// getImportedRow returns what identifies an imported grant, encoded as a GrantRequest, or "" for any other write.
func getImportedRow(write *pb.Write) string {
	if write.GetGrant().GetImportOptions() == nil {
		return ""
	}
	row := proto.CloneOf(write.GetGrant())
	row.OperationId, row.Reason, row.ImportOptions = "", "", nil
	encoded, _ := row.MarshalVT() // The generated encoder has no failing case for this message.
	return string(encoded)
}

// addEvent takes a successful event. It returns the write that restores its effect on later imports, or nil.
func (i *lostImports) addEvent(event *pb.AuditEvent) *pb.Write {
	grant, member, change := event.GetWrite().GetGrant(), event.GetWrite().GetAddMember(), event.GetChange()
	previousHorizon := i.horizon
	if options := cmp.Or(grant.GetImportOptions(), member.GetImportOptions()); options != nil {
		expiresAt := cmp.Or(grant.GetExpiresAt(), member.GetExpiresAt())
		i.horizon = max(i.horizon, model.TimeFromProto(options.LastExpiresAt), model.TimeFromProto(expiresAt))
	}
	if row := getImportedRow(event.GetWrite()); row != "" {
		i.rowsByGrantID[change.GetGrantId()] = row
	}
	request := &pb.RecordImportRequest{LastExpiresAt: i.horizon.ToProto()}
	switch row := i.rowsByGrantID[change.GetGrantId()]; {
	case row != "" && change.Kind == pb.Change_GRANT_REVOKED:
		i.revokedRows[row] = true
		request.GrantId, request.RevokedGrant = change.GrantId, &pb.GrantRequest{}
		_ = request.RevokedGrant.UnmarshalVT([]byte(row)) // getImportedRow has encoded it.
	case i.horizon > 0 && event.Write.GetRemoveMember() != nil:
		request.RemovedMember = event.Write.GetRemoveMember()
	case i.horizon > 0 && event.Write.GetDeleteGroup() != nil:
		request.DeletedGroup = event.Write.GetDeleteGroup().GetGroup()
	case i.horizon == previousHorizon:
		return nil
	}
	return &pb.Write{Operation: &pb.Write_RecordImport{RecordImport: request}}
}
