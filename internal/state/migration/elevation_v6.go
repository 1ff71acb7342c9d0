package migration

var (
	// RecordedCredentialsAreRechecked ends the credential of an author, a requester or an approver with the removal of its authority,
	// and with a scope of that authority that excludes it. An author's token also ends with its revocation.
	RecordedCredentialsAreRechecked = newRule(Format6, "RecordedCredentialsAreRechecked")
	// DormancyCoversEveryAppointment treats a delegate like a requester in a reuse and a dormancy. A dormant author's
	// entitlement grants nothing, and a dormant requester keeps no access after an update.
	DormancyCoversEveryAppointment = newRule(Format6, "DormancyCoversEveryAppointment")
	// AccessEndsWithItsAuthority revokes the running access under an entitlement whose author is suspended,
	// and the delegations to a delegate that an update removes.
	AccessEndsWithItsAuthority = newRule(Format6, "AccessEndsWithItsAuthority")
	// RenewalsAuthorizeGroups refuses the renewal of a grant whose group or condition the caller may no longer use.
	RenewalsAuthorizeGroups = newRule(Format6, "RenewalsAuthorizeGroups")
	// PreconditionsNeedCertainValidity fails a precondition whose record may have expired, or is suspended after a data loss.
	PreconditionsNeedCertainValidity = newRule(Format6, "PreconditionsNeedCertainValidity")
	// RequestsFollowTheirEligibility moves a request to the name or the group that makes its requester eligible after an update.
	RequestsFollowTheirEligibility = newRule(Format6, "RequestsFollowTheirEligibility")
	// GroupDeletionsKeepApprovals keeps the approval of a member of a deleted group that had already joined another within the approvers.
	GroupDeletionsKeepApprovals = newRule(Format6, "GroupDeletionsKeepApprovals")
	// ApprovalsFollowTheirApprovers moves an approval to the remaining path of its approver when a removal ends the stored one.
	ApprovalsFollowTheirApprovers = newRule(Format6, "ApprovalsFollowTheirApprovers")
	// DelegationsAreShortened shortens requested access that can be delegated, together with its delegations, instead of revoking it.
	DelegationsAreShortened = newRule(Format6, "DelegationsAreShortened")
)
