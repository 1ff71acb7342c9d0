package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// maxReasonBytes bounds the free text that a write may carry.
const maxReasonBytes = 1024

// operation is one kind of write. Authentication, operation IDs, the clock,
// outcomes and the audit log are handled by execution.applyWrite, so a new kind
// needs only its declaration in write.proto, these methods and a case in newOperation.
type operation interface {
	GetOperationId() string
	// validate checks what can be checked without the state.
	validate() *apierror.Error
	// execute authorizes the caller and changes the state. If it returns a
	// refusal, it has changed nothing.
	execute(e *execution) *apierror.Error
}

// describer is an operation whose result has more than an index and a floor.
type describer interface {
	// describeResult completes result. It must not read the state, which makes the
	// result of a retry equal to the original whatever happened in between.
	describeResult(e *execution, result *pb.WriteResult, outcome *wire.StoredOutcome)
}

// proposalValidator is an operation with rules that are newer than entries in existing logs, so Apply must not check them.
type proposalValidator interface {
	validateProposal() *apierror.Error
}

// removalDescriber is an operation that fills WriteResult.Removal. Every revocation is one.
type removalDescriber interface {
	// describeRemoval returns nil if the outcome was stored in format 1 without the necessary part.
	describeRemoval(r *removalReporter, result *pb.WriteResult) *pb.Removal
}

// newOperation returns nil for a write that has no known operation.
func newOperation(write *pb.Write) operation {
	switch request := write.GetOperation().(type) {
	case *pb.Write_Grant:
		return grantOperation{request.Grant}
	case *pb.Write_Delegate:
		return delegateOperation{request.Delegate}
	case *pb.Write_Revoke:
		return revokeOperation{request.Revoke}
	case *pb.Write_RevokeSubject:
		return revokeSubjectOperation{request.RevokeSubject}
	case *pb.Write_AddRole:
		return addRoleOperation{request.AddRole}
	case *pb.Write_RemoveRole:
		return removeRoleOperation{request.RemoveRole}
	case *pb.Write_RevokeCertificate:
		return revokeCertificateOperation{request.RevokeCertificate}
	case *pb.Write_RetireAuthority:
		return retireAuthorityOperation{request.RetireAuthority}
	case *pb.Write_AcceptGrants:
		return acceptGrantsOperation{request.AcceptGrants}
	case *pb.Write_AcceptTime:
		return acceptTimeOperation{request.AcceptTime}
	case *pb.Write_PutNode:
		return putNodeOperation{request.PutNode}
	case *pb.Write_RemoveNode:
		return removeNodeOperation{request.RemoveNode}
	case *pb.Write_SuspendSubject:
		return suspendSubjectOperation{suspensionOperation{request.SuspendSubject}}
	case *pb.Write_ReinstateSubject:
		return reinstateSubjectOperation{suspensionOperation{request.ReinstateSubject}}
	case *pb.Write_CreateEntitlement:
		return createEntitlementOperation{request.CreateEntitlement}
	case *pb.Write_UpdateEntitlement:
		return updateEntitlementOperation{request.UpdateEntitlement}
	case *pb.Write_RecordNotification:
		return recordNotificationOperation{request.RecordNotification}
	case *pb.Write_RevokeEntitlement:
		return revokeEntitlementOperation{request.RevokeEntitlement}
	case *pb.Write_RequestAccess:
		return requestAccessOperation{request.RequestAccess}
	case *pb.Write_ApproveRequest:
		return approveRequestOperation{reviewOperation{request.ApproveRequest}}
	case *pb.Write_DenyRequest:
		return denyRequestOperation{reviewOperation{request.DenyRequest}}
	case *pb.Write_CancelRequest:
		return cancelRequestOperation{reviewOperation{request.CancelRequest}}
	case *pb.Write_PutDirectoryEntry:
		return putDirectoryEntryOperation{request.PutDirectoryEntry}
	case *pb.Write_DeleteDirectoryEntry:
		return deleteDirectoryEntryOperation{request.DeleteDirectoryEntry}
	case *pb.Write_Deprovision:
		return deprovisionOperation{request.Deprovision}
	case *pb.Write_AddDirectoryMember:
		return addDirectoryMemberOperation{directoryMemberOperation{request.AddDirectoryMember}}
	case *pb.Write_RemoveDirectoryMember:
		return removeDirectoryMemberOperation{directoryMemberOperation{request.RemoveDirectoryMember}}
	case *pb.Write_SetQuota:
		return setQuotaOperation{request.SetQuota}
	case *pb.Write_SetAuditRetention:
		return setAuditRetentionOperation{request.SetAuditRetention}
	case *pb.Write_Renew:
		return renewOperation{request.Renew}
	case *pb.Write_CreateGroup:
		return createGroupOperation{request.CreateGroup}
	case *pb.Write_DeleteGroup:
		return deleteGroupOperation{request.DeleteGroup}
	case *pb.Write_AddGroupAdmin:
		return addGroupAdminOperation{groupAdminOperation{request.AddGroupAdmin}}
	case *pb.Write_RemoveGroupAdmin:
		return removeGroupAdminOperation{groupAdminOperation{request.RemoveGroupAdmin}}
	case *pb.Write_AddMember:
		return addMemberOperation{request.AddMember}
	case *pb.Write_RemoveMember:
		return removeMemberOperation{request.RemoveMember}
	case *pb.Write_PutActionSet:
		return putActionSetOperation{actionSetOperation{request.PutActionSet}}
	case *pb.Write_RemoveActions:
		return removeActionsOperation{actionSetOperation{request.RemoveActions}}
	case *pb.Write_DeleteActionSet:
		return deleteActionSetOperation{request.DeleteActionSet}
	default:
		return nil
	}
}

// ValidateWrite checks, before write is proposed, everything about it that does not depend on the state.
func ValidateWrite(write *pb.Write) *apierror.Error {
	op := newOperation(write)
	if _, failure := validateOperation(op); failure != nil {
		return failure
	}
	if failure := validateNewNames(write); failure != nil {
		return failure
	}
	if validator, isValidator := op.(proposalValidator); isValidator {
		return validator.validateProposal()
	}
	return nil
}

func validateOperation(op operation) (operationID, *apierror.Error) {
	if op == nil {
		return operationID{}, apierror.NewInvalid("operation", "a write must set one operation, such as grant, delegate or revoke")
	}
	id, failure := parseOperationID(op.GetOperationId())
	if failure != nil {
		return id, failure
	}
	if reasoned, hasReason := op.(interface{ GetReason() string }); hasReason {
		if failure := model.ValidateText("reason", reasoned.GetReason(), maxReasonBytes); failure != nil {
			return id, failure
		}
	}
	return id, op.validate()
}
