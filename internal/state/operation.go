package state

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
	"polaris.example/grantd/internal/state/writes/actionsets"
	"polaris.example/grantd/internal/state/writes/cluster"
	"polaris.example/grantd/internal/state/writes/conditions"
	"polaris.example/grantd/internal/state/writes/denyrules"
	"polaris.example/grantd/internal/state/writes/elevation"
	"polaris.example/grantd/internal/state/writes/grants"
	"polaris.example/grantd/internal/state/writes/groups"
	"polaris.example/grantd/internal/state/writes/provisioning"
	"polaris.example/grantd/internal/state/writes/quota"
)

// newOperation returns nil for a write that has no known operation.
func newOperation(write *pb.Write) execution.Operation {
	switch request := write.GetOperation().(type) {
	case *pb.Write_Grant:
		return grants.NewGrant(request.Grant)
	case *pb.Write_Delegate:
		return grants.NewDelegate(request.Delegate)
	case *pb.Write_Revoke:
		return grants.NewRevoke(request.Revoke)
	case *pb.Write_RevokeSubject:
		return grants.NewRevokeSubject(request.RevokeSubject)
	case *pb.Write_RecordImport:
		return grants.NewRecordImport(request.RecordImport)
	case *pb.Write_AddRole:
		return accesscontrol.NewAddRole(request.AddRole)
	case *pb.Write_RemoveRole:
		return accesscontrol.NewRemoveRole(request.RemoveRole)
	case *pb.Write_RevokeCertificate:
		return accesscontrol.NewRevokeCertificate(request.RevokeCertificate)
	case *pb.Write_RevokeToken:
		return accesscontrol.NewRevokeToken(request.RevokeToken)
	case *pb.Write_RecordAuthorityScopes:
		return accesscontrol.NewRecordAuthorityScopes(request.RecordAuthorityScopes)
	case *pb.Write_RetireAuthority:
		return accesscontrol.NewRetireAuthority(request.RetireAuthority)
	case *pb.Write_AcceptGrants:
		return cluster.NewAcceptGrants(request.AcceptGrants)
	case *pb.Write_AcceptTime:
		return cluster.NewAcceptTime(request.AcceptTime)
	case *pb.Write_PutNode:
		return cluster.NewPutNode(request.PutNode)
	case *pb.Write_RemoveNode:
		return cluster.NewRemoveNode(request.RemoveNode)
	case *pb.Write_ReportNodeKeys:
		return cluster.NewReportNodeKeys(request.ReportNodeKeys)
	case *pb.Write_SuspendSubject:
		return provisioning.NewSuspendSubject(request.SuspendSubject)
	case *pb.Write_ReinstateSubject:
		return provisioning.NewReinstateSubject(request.ReinstateSubject)
	case *pb.Write_LinkSubject:
		return provisioning.NewLinkSubject(request.LinkSubject)
	case *pb.Write_UnlinkSubject:
		return provisioning.NewUnlinkSubject(request.UnlinkSubject)
	case *pb.Write_ConfirmPerson:
		return provisioning.NewConfirmPerson(request.ConfirmPerson)
	case *pb.Write_CreateEntitlement:
		return elevation.NewCreateEntitlement(request.CreateEntitlement)
	case *pb.Write_UpdateEntitlement:
		return elevation.NewUpdateEntitlement(request.UpdateEntitlement)
	case *pb.Write_RecordNotification:
		return elevation.NewRecordNotification(request.RecordNotification)
	case *pb.Write_RevokeEntitlement:
		return elevation.NewRevokeEntitlement(request.RevokeEntitlement)
	case *pb.Write_RequestAccess:
		return elevation.NewRequestAccess(request.RequestAccess)
	case *pb.Write_ApproveRequest:
		return elevation.NewApproveRequest(request.ApproveRequest)
	case *pb.Write_DenyRequest:
		return elevation.NewDenyRequest(request.DenyRequest)
	case *pb.Write_CancelRequest:
		return elevation.NewCancelRequest(request.CancelRequest)
	case *pb.Write_PutDirectoryEntry:
		return provisioning.NewPutDirectoryEntry(request.PutDirectoryEntry)
	case *pb.Write_DeleteDirectoryEntry:
		return provisioning.NewDeleteDirectoryEntry(request.DeleteDirectoryEntry)
	case *pb.Write_Deprovision:
		return provisioning.NewDeprovision(request.Deprovision)
	case *pb.Write_AddDirectoryMember:
		return provisioning.NewAddDirectoryMember(request.AddDirectoryMember)
	case *pb.Write_RemoveDirectoryMember:
		return provisioning.NewRemoveDirectoryMember(request.RemoveDirectoryMember)
	case *pb.Write_SetQuota:
		return quota.NewSetQuota(request.SetQuota)
	case *pb.Write_SetAuditRetention:
		return cluster.NewSetAuditRetention(request.SetAuditRetention)
	case *pb.Write_Renew:
		return grants.NewRenew(request.Renew)
	case *pb.Write_CreateGroup:
		return groups.NewCreateGroup(request.CreateGroup)
	case *pb.Write_UpdateGroup:
		return groups.NewUpdateGroup(request.UpdateGroup)
	case *pb.Write_DeleteGroup:
		return groups.NewDeleteGroup(request.DeleteGroup)
	case *pb.Write_AddGroupAdmin:
		return groups.NewAddGroupAdmin(request.AddGroupAdmin)
	case *pb.Write_RemoveGroupAdmin:
		return groups.NewRemoveGroupAdmin(request.RemoveGroupAdmin)
	case *pb.Write_AddMember:
		return groups.NewAddMember(request.AddMember)
	case *pb.Write_RemoveMember:
		return groups.NewRemoveMember(request.RemoveMember)
	case *pb.Write_PutActionSet:
		return actionsets.NewPutActionSet(request.PutActionSet)
	case *pb.Write_RemoveActions:
		return actionsets.NewRemoveActions(request.RemoveActions)
	case *pb.Write_MigrateDelegations:
		return actionsets.NewMigrateDelegations(request.MigrateDelegations)
	case *pb.Write_PutDenyRule:
		return denyrules.NewPutDenyRule(request.PutDenyRule)
	case *pb.Write_DeleteDenyRule:
		return denyrules.NewDeleteDenyRule(request.DeleteDenyRule)
	case *pb.Write_PutCondition:
		return conditions.NewPutCondition(request.PutCondition)
	case *pb.Write_SetOwner:
		return accesscontrol.NewSetOwner(request.SetOwner)
	case *pb.Write_DeleteCondition:
		return conditions.NewDeleteCondition(request.DeleteCondition)
	case *pb.Write_AtomicWrite:
		return atomicOperation{request.AtomicWrite}
	case *pb.Write_DeleteActionSet:
		return actionsets.NewDeleteActionSet(request.DeleteActionSet)
	default:
		return nil
	}
}

// ValidateWrite checks, before write is proposed, everything about it that does not depend on the state.
func ValidateWrite(write *pb.Write) *apierror.Error {
	if failure := ValidateRetry(write); failure != nil {
		return failure
	}
	return ValidateFirstAttempt(nil, write)
}

// ValidateRetry is the part of ValidateWrite that also applies to a write with a recorded outcome.
func ValidateRetry(write *pb.Write) *apierror.Error {
	op := newOperation(write)
	if _, failure := validateOperation(op); failure != nil {
		return failure
	}
	return cmp.Or(validateFence(write.GetFence()), validation.ValidateWriteFields(write))
}

// ValidateFirstAttempt is the rest of ValidateWrite: the rules that earlier releases lack.
// Unless s is nil, an update may keep the names that its entitlement has there.
func ValidateFirstAttempt(s *tables.Summary, write *pb.Write) *apierror.Error {
	checked := write
	if definition := write.GetUpdateEntitlement().GetEntitlement(); definition != nil && s != nil {
		if present, exists := s.FindEntitlement(definition.EntitlementId); exists {
			checked = proto.CloneOf(write)
			validation.ClearStoredNames(checked.GetUpdateEntitlement().Entitlement, present)
		}
	}
	if write.GetPutDenyRule() != nil && s != nil && s.Access.IsQuarantined() {
		checked = nil // A recovery puts the lost rules again, with the names that an earlier release has accepted.
	}
	if failure := validation.ValidateNewNames(checked); failure != nil {
		return failure
	}
	if validator, isValidator := newOperation(write).(execution.ProposalValidator); isValidator {
		return validator.ValidateProposal()
	}
	return nil
}

func validateOperation(op execution.Operation) (keyspace.OperationID, *apierror.Error) {
	if op == nil {
		return keyspace.OperationID{}, apierror.NewInvalid("operation", "a write must set one operation, such as grant, delegate or revoke")
	}
	id, failure := idempotency.ParseOperationID(op.GetOperationId())
	if failure != nil {
		return id, failure
	}
	return id, validateRequest(op)
}

func validateRequest(op execution.Operation) *apierror.Error {
	if reasoned, hasReason := op.(interface{ GetReason() string }); hasReason {
		if failure := model.ValidateText("reason", reasoned.GetReason(), validation.MaxReasonBytes); failure != nil {
			return failure
		}
	}
	return op.ValidateRequest()
}
