package replay

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/tables"
)

// Below format 4, only an import leaves the record of a row. The replay then imports each revoked row and revokes it again.
// It does so only during the quarantine, in which no other caller gets an answer.
const reimportReason = "imported again to record its revocation before a data loss"

// reimportRevokedRows precedes planWrites, which ends those rows. It finds them in the audit log, also after an interrupted run.
func (r *replay) reimportRevokedRows(ctx context.Context) error {
	if r.getClusterFormat() >= tables.Format4 {
		return nil
	}
	rows := slices.DeleteFunc(r.lost.listReimports(), func(row *pb.Write) bool { return r.own.executedWrites[newWriteKey(row)] })
	if len(rows) > 0 && r.own.recoverySubject == "" {
		r.addReimportFailure(fmt.Errorf("cluster format %d can record revoked rows only before accept-grants", r.getClusterFormat()))
		return nil
	}
	for batch := range slices.Chunk(rows, replayBatchLength) {
		response, err := r.cluster.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: batch})
		if err != nil {
			return err
		}
		for index, result := range response.GetResults() {
			if !isReimportSettled(result.GetError().GetReason()) {
				r.addReimportFailure(fmt.Errorf("record %v: %w", batch[index], apierror.FromProto(result.GetError())))
			}
		}
	}
	return r.readNewRecords(ctx)
}

// isReimportSettled reports whether a row with this error can never be imported again. A row that was valid is invalid once it has expired.
func isReimportSettled(errorReason string) bool {
	return errorReason == "" || errorReason == apierror.AlreadyImported || errorReason == apierror.InvalidArgument
}

func (r *replay) addReimportFailure(cause error) {
	r.failures = append(r.failures, fmt.Errorf("a repeated import can revive a revoked row, so remove such rows from its file: %w", cause))
}

// listReimports starts with a row that raises the import horizon, so that the repeated removals block their subjects' rows.
func (h *lostHistory) listReimports() (rows []*pb.Write) {
	options := &pb.ImportOptions{IncludeRevokedSubjects: true}
	addGrant := func(grant *pb.GrantRequest) {
		grant.Reason, grant.ImportOptions = reimportReason, options
		rows = append(rows, &pb.Write{Operation: &pb.Write_Grant{Grant: grant}})
	}
	for _, write := range h.revocations {
		record := write.GetRecordImport()
		if record == nil || proto.Equal(record, &pb.RecordImportRequest{LastExpiresAt: record.LastExpiresAt}) {
			continue
		}
		if rows == nil {
			addGrant(&pb.GrantRequest{
				Subject: receiptSubject, Resource: receiptSubject, Actions: []string{"none"}, ExpiresAt: h.imports.horizon.ToProto(),
			})
		}
		if record.RevokedGrant != nil {
			addGrant(proto.CloneOf(record.RevokedGrant))
		}
		if member := proto.CloneOf(record.RevokedMembership); member != nil {
			member.Reason, member.ImportOptions = reimportReason, options
			rows = append(rows, &pb.Write{Operation: &pb.Write_AddMember{AddMember: member}})
		}
	}
	return rows
}

// addReimport ignores an event that is not of reimportRevokedRows.
func (h *ownHistory) addReimport(event *pb.AuditEvent) {
	grant, member := event.GetWrite().GetGrant(), event.GetWrite().GetAddMember()
	if h.recoverySubject == "" || grant.GetReason() != reimportReason && member.GetReason() != reimportReason {
		return
	}
	h.executedWrites[newWriteKey(event.Write)] = isReimportSettled(event.ErrorReason)
	switch {
	case event.ErrorReason != "":
	case grant != nil:
		request := &pb.RevokeRequest{GrantId: event.GetChange().GetGrantId(), Reason: reimportReason}
		h.reimportRemovals = append(h.reimportRemovals, &pb.Write{Operation: &pb.Write_Revoke{Revoke: request}})
	default:
		request := &pb.RemoveMemberRequest{
			Group: member.Group, Subject: member.Subject, MemberGroup: member.MemberGroup,
			// The ID keeps a later run from taking this for the removal of an earlier row.
			Reason: fmt.Sprint(event.GetChange().GetMembershipIds(), " was ", reimportReason),
		}
		h.reimportRemovals = append(h.reimportRemovals, &pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: request}})
	}
}
