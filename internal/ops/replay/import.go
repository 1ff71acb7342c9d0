package replay

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// lostImports has the imports of a lost history. Without their records, a repeated import would undo the revocations of their rows.
type lostImports struct {
	horizon model.Time
	// rowsByID has the results of getImportedRow that are not revoked, by the ID of their grant or membership.
	rowsByID    map[string]string
	idsByTarget map[removalTarget][]string
	revokedRows map[string]bool
}

// removalTarget is what a removal by name ends: all records of grantee or, unless group is empty, its memberships in group.
type removalTarget struct{ grantee, group string }

func newLostImports() lostImports {
	return lostImports{rowsByID: map[string]string{}, idsByTarget: map[removalTarget][]string{}, revokedRows: map[string]bool{}}
}

// getImportedRow returns what identifies an imported grant or membership, or "" for any other write.
// It is encoded as a RecordImportRequest, which takes far less memory than the message.
func getImportedRow(write *pb.Write) string {
	row := &pb.RecordImportRequest{}
	switch {
	case write.GetGrant().GetImportOptions() != nil:
		row.RevokedGrant = proto.CloneOf(write.GetGrant())
		row.RevokedGrant.OperationId, row.RevokedGrant.Reason, row.RevokedGrant.ImportOptions = "", "", nil
	case write.GetAddMember().GetImportOptions() != nil:
		row.RevokedMembership = proto.CloneOf(write.GetAddMember())
		row.RevokedMembership.OperationId, row.RevokedMembership.Reason, row.RevokedMembership.ImportOptions = "", "", nil
	default:
		return ""
	}
	encoded, _ := row.MarshalVT() // The generated encoder has no failing case for this message.
	return string(encoded)
}

// addEvent takes a successful event. It returns the writes that restore its effect on later imports.
func (i *lostImports) addEvent(event *pb.AuditEvent) (writes []*pb.Write) {
	previousHorizon := i.horizon
	i.addRow(event)
	requests := i.revokeRows(event)
	switch {
	case i.horizon > 0 && event.Write.GetRemoveMember() != nil:
		requests = append(requests, &pb.RecordImportRequest{RemovedMember: event.Write.GetRemoveMember()})
	case i.horizon > 0 && event.Write.GetDeleteGroup() != nil:
		requests = append(requests, &pb.RecordImportRequest{DeletedGroup: event.Write.GetDeleteGroup().GetGroup()})
	case i.horizon > 0 && (event.Write.GetRevokeSubject() != nil || event.Write.GetSuspendSubject() != nil):
		// An earlier run may have repeated the same revocation before the horizon rose, which left no block.
		requests = append(requests, &pb.RecordImportRequest{RevokedSubject: event.GetChange().GetSubject()})
	case i.horizon != previousHorizon:
		requests = append(requests, &pb.RecordImportRequest{})
	}
	for _, request := range requests {
		request.LastExpiresAt = i.horizon.ToProto()
		writes = append(writes, &pb.Write{Operation: &pb.Write_RecordImport{RecordImport: request}})
	}
	return writes
}

func (i *lostImports) addRow(event *pb.AuditEvent) {
	row := getImportedRow(event.GetWrite())
	if row == "" {
		return
	}
	grant, member := event.Write.GetGrant(), event.Write.GetAddMember()
	options, expiresAt := cmp.Or(grant.GetImportOptions(), member.GetImportOptions()), cmp.Or(grant.GetExpiresAt(), member.GetExpiresAt())
	i.horizon = max(i.horizon, model.TimeFromProto(options.LastExpiresAt), model.TimeFromProto(expiresAt))
	id, targets := event.GetChange().GetGrantId(), []removalTarget{{grantee: entity.JoinGrantee(grant.GetSubject(), grant.GetGroup())}}
	if member != nil {
		id = cmp.Or(event.GetChange().GetMembershipIds()...)
		targets = []removalTarget{{entity.GetMember(member), ""}, {entity.GetMember(member), member.Group}, {model.GetGroupKey(member.Group), ""}}
	}
	i.rowsByID[id] = row
	for _, target := range targets {
		i.idsByTarget[target] = append(i.idsByTarget[target], id)
	}
}

// revokeRows returns a request for each row that event has ended.
func (i *lostImports) revokeRows(event *pb.AuditEvent) (requests []*pb.RecordImportRequest) {
	for _, id := range i.takeEndedIDs(event) {
		if row, exists := i.rowsByID[id]; exists {
			delete(i.rowsByID, id)
			i.revokedRows[row] = true
			request := &pb.RecordImportRequest{GrantId: id}
			_ = request.UnmarshalVT([]byte(row)) // getImportedRow has encoded it.
			requests = append(requests, request)
		}
	}
	return requests
}

func (i *lostImports) takeEndedIDs(event *pb.AuditEvent) []string {
	var target removalTarget
	switch change, removal := event.GetChange(), event.Write.GetRemoveMember(); {
	case change.GetKind() == pb.Change_GRANT_REVOKED:
		return []string{change.GrantId}
	case change.GetKind() == pb.Change_SUBJECT_REVOKED, change.GetKind() == pb.Change_SUBJECT_SUSPENDED:
		target.grantee = change.Subject
	case removal != nil:
		target = removalTarget{entity.GetMember(removal), removal.Group}
	case event.Write.GetDeleteGroup() != nil:
		target.grantee = model.GetGroupKey(event.Write.GetDeleteGroup().Group)
	}
	ids := i.idsByTarget[target]
	delete(i.idsByTarget, target)
	return ids
}
