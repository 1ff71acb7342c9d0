package migration

// Rules for entitlements and access requests.
var (
	// RequestsRecordAuthorities says that an access request stores the authorities of the certificates that made and approved it.
	RequestsRecordAuthorities = newRule(Format2, "RequestsRecordAuthorities")
	// NotificationsAreQueued says that an access request that needs a notification enters the webhook's queue.
	NotificationsAreQueued = newRule(Format2, "NotificationsAreQueued")
	// EntitlementsHaveAuthors says that an entitlement stores its author, and an update keeps that author unless it needs the caller's
	// authority.
	EntitlementsHaveAuthors = newRule(Format3, "EntitlementsHaveAuthors")
	// AuthorsNeedValidCredential says that an entitlement whose author is an issuer through a credential's group depends on that
	// credential.
	AuthorsNeedValidCredential = newRule(Format3, "AuthorsNeedValidCredential")
	// UnrecordedCredentialsHaveEnded says that an entitlement that depends on a credential grants nothing if none was recorded.
	UnrecordedCredentialsHaveEnded = newRule(Format4, "UnrecordedCredentialsHaveEnded")
	// UpdatesKeepDeletedGroups says that an update of an entitlement may keep a stored group that was deleted.
	UpdatesKeepDeletedGroups = newRule(Format3, "UpdatesKeepDeletedGroups")
	// RequestsNeedApprovers says that an access request is refused while its entitlement has too few approvers.
	RequestsNeedApprovers = newRule(Format3, "RequestsNeedApprovers")
	// RequestsAreSuperseded says that a pending extension has the state SUPERSEDED once another one has extended its access.
	RequestsAreSuperseded = newRule(Format3, "RequestsAreSuperseded")
	// RepeatedExtensionsExtend says that repeating an extension that was not granted extends the running access.
	RepeatedExtensionsExtend = newRule(Format3, "RepeatedExtensionsExtend")
	// RequestsUseNarrowestResource says that a request for a part of a bundle gets the actions of the narrowest resource that covers
	// it.
	RequestsUseNarrowestResource = newRule(Format4, "RequestsUseNarrowestResource")
	// RemovedRequestersLoseAccess says that an update of an entitlement revokes the running access of those who are no longer
	// requesters.
	RemovedRequestersLoseAccess = newRule(Format4, "RemovedRequestersLoseAccess")
	// LowerTimeoutNarrows says that an update that lowers approval_timeout ends the pending requests.
	LowerTimeoutNarrows = newRule(Format4, "LowerTimeoutNarrows")
	// ApprovalsDropLostActions says that an approval omits the actions that its request has lost through an action set.
	ApprovalsDropLostActions = newRule(Format4, "ApprovalsDropLostActions")
	// VoidApprovalsStayVoid says that an approval does not count again once its approver was suspended or left the approvers' group.
	VoidApprovalsStayVoid = newRule(Format4, "VoidApprovalsStayVoid")
	// ApproversAreComparedInAnyCase says that subjects that differ only in letter case count as one person in an approval.
	ApproversAreComparedInAnyCase = newRule(Format4, "ApproversAreComparedInAnyCase")
	// ExtendedRequestsAreRetained says that an extended request and its undelivered notification are kept for as long as its grant.
	ExtendedRequestsAreRetained = newRule(Format4, "ExtendedRequestsAreRetained")
	// LastApproverMayRevoke says that the last approver of an extension may revoke the extended grant.
	LastApproverMayRevoke = newRule(Format4, "LastApproverMayRevoke")
)
