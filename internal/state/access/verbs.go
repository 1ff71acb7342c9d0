package access

// This file is the table of which role may do what. An admin and the recovery certificate may use every verb.
//
// The refusal of a write is replicated and audited. A change to the description or the roles of a verb that
// a write uses therefore needs a rule in package migration.

// Checks.
var (
	CheckAnySubject = newVerb("check another subject", RoleChecker).addScopedRoles(RoleChecker)
	CheckLocally    = newVerb("answer checks locally", RoleChecker).addScopedRoles(RoleChecker)
	CopyCheckIndex  = newVerb("copy the check index").addScopedRoles(RoleAgent)
	ExplainAnyCheck = newVerb("explain a check of another subject", RoleChecker, RoleAuditor).addScopedRoles(RoleChecker, RoleAuditor)
	WatchChanges    = newVerb("watch changes", RoleChecker, RoleAuditor).
			addScopedRoles(RoleChecker, RoleAuditor).addNamingRoles(RoleChecker, RoleAuditor)
)

// Reads. Every caller may also read its own records.
var (
	ReadAnyRecord   = newVerb("read the records of other subjects", RoleAuditor).addScopedRoles(RoleAuditor)
	ReadGrant       = newVerb("read a grant of another subject", RoleAuditor).addScopedRoles(RoleIssuer, RoleAuditor)
	ListAnyGrants   = newVerb("list the grants of other subjects", RoleAuditor)
	ReadTenantNames = newVerb(
		"list the groups and action sets of a tenant",
		RoleAuditor,
	).addNamingRoles(
		RoleIssuer,
		RoleAuditor,
		RoleChecker,
	)
	ListAnyRoles            = newVerb("list the roles of other subjects", RoleAuditor)
	ListSuspendedSubjects   = newVerb("list suspended subjects", RoleAuditor)
	ListRevokedCertificates = newVerb("list revoked certificates", RoleAuditor)
	ListAsAnySubject        = newVerb("list what another subject has", RoleAuditor)
	ListAnyGroups           = newVerb("list groups other than those that it administers", RoleAuditor, RoleIssuer).addScopedRoles(RoleAuditor)
	ListAnyMemberships      = newVerb("list the memberships of other subjects and groups", RoleAuditor).addNamingRoles(RoleAuditor)
	ListFilteredMemberships = newVerb("list the memberships of one subject or group", RoleProvisioner)
	ListSubjects            = newVerb("list the subjects that have access", RoleAuditor).addScopedRoles(RoleAuditor)
	ListAnyResources        = newVerb("list the resources of another subject, or of a past time", RoleAuditor).addScopedRoles(RoleAuditor)
	ListAnyPeople           = newVerb("list other people", RoleAuditor)
	ListAnyQuotas           = newVerb("list the quotas of other subjects", RoleAuditor)
	ListAnyRequests         = newVerb("list all requests", RoleAuditor).addScopedRoles(RoleAuditor)
	ReadDirectory           = newVerb("read the directory", RoleProvisioner, RoleAuditor)
	ReadAnyAuditEvents      = newVerb(
		"read the audit events of other subjects",
		RoleAuditor,
	).addScopedRoles(
		RoleAuditor,
	).addNamingRoles(
		RoleAuditor,
	)
	ExportAudit    = newVerb("export the audit log", RoleAuditor)
	ReadSettings   = newVerb("read a node's settings", RoleAuditor)
	ReadLastCaller = newVerb("read the last caller of an authority", RoleAdmin)
)

// Grants and entitlements. Package grants compares a new grant or entitlement with the issuer's scopes and their max_ttl.
var (
	IssueGrant         = newVerb("issue a root grant", RoleIssuer)
	CreateEntitlement  = newVerb("create an entitlement", RoleIssuer)
	UpdateEntitlement  = newVerb("update an entitlement", RoleIssuer)
	RevokeEntitlement  = newVerb("revoke an entitlement", RoleIssuer)
	ManageResource     = newVerb("manage the grants and entitlements of a resource").addScopedRoles(RoleIssuer)
	RevokeAnySubject   = newVerb("revoke the grants of another subject", RoleAdmin)
	ImportRecords      = newVerb("import", RoleAdmin)
	DenyAnyRequest     = newVerb("deny a request of which it is no approver", RoleAdmin)
	CancelAnyRequest   = newVerb("cancel the request of another subject", RoleAdmin)
	RecordNotification = newVerb("record a notification", RoleAdmin).addNodes()
	ChangeActionSet    = newVerb("change an action set", RoleAdmin).addNamingRoles(RoleIssuer)
	DeleteActionSet    = newVerb("delete an action set", RoleAdmin).addNamingRoles(RoleIssuer)
	MigrateDelegations = newVerb("migrate delegations", RoleAdmin).addNodes()
)

// The rules that restrict grants.
var (
	PutDenyRule     = newVerb("put a deny rule", RoleAdmin)
	DeleteDenyRule  = newVerb("delete a deny rule", RoleAdmin)
	ListDenyRules   = newVerb("list deny rules", RoleAuditor, RoleChecker).addScopedRoles(RoleAuditor, RoleChecker, RoleIssuer)
	PutCondition    = newVerb("put a condition", RoleAdmin)
	DeleteCondition = newVerb("delete a condition", RoleAdmin)
)

// Configuration files.
var (
	SetOwner       = newVerb("set an owner", RoleAdmin)
	ListOwnedItems = newVerb("list owned items", RoleAuditor)
	UpdateGroup    = newVerb("update a group", RoleAdmin)
	ReuseGroupName = newVerb("reuse the name of a deleted group", RoleAdmin)
)

// Groups and people.
var (
	CreateGroup          = newVerb("create a group", RoleAdmin, RoleProvisioner).addNamingRoles(RoleIssuer)
	DeleteAnyGroup       = newVerb("delete a group", RoleAdmin).addNamingRoles(RoleIssuer)
	DeleteOwnGroup       = newVerb("delete a group that it administers", RoleProvisioner)
	AdministerAnyGroup   = newVerb("administer every group", RoleAdmin).addNamingRoles(RoleIssuer)
	CreateGroupForOthers = newVerb("appoint another administrator of a group", RoleAdmin)
	AddGroupAdmin        = newVerb("appoint an administrator of a group", RoleAdmin)
	RemoveGroupAdmin     = newVerb("remove an administrator of a group", RoleAdmin)
	ChangeDirectory      = newVerb("change the directory", RoleProvisioner)
	SuspendSubject       = newVerb("suspend a subject", RoleAdmin, RoleProvisioner)
	ReinstateSubject     = newVerb("reinstate a subject", RoleAdmin)
	ConfirmPerson        = newVerb("confirm a person", RoleAdmin)
	LinkSubjects         = newVerb("link subjects", RoleAdmin)
	UnlinkSubject        = newVerb("unlink a subject", RoleAdmin)
)

// Roles and credentials.
var (
	AddRole               = newVerb("add a role", RoleAdmin)
	RemoveRole            = newVerb("remove a role", RoleAdmin)
	RevokeCertificate     = newVerb("revoke a certificate", RoleAdmin)
	RevokeAnyToken        = newVerb("revoke a token that it does not present", RoleAdmin)
	RetireAuthority       = newVerb("retire an authority", RoleAdmin)
	RecordAuthorityScopes = newVerb("record scopes", RoleAdmin).addNodes()
)

// The cluster.
var (
	SetQuota          = newVerb("set a quota", RoleAdmin)
	SetAuditRetention = newVerb("set the audit log's retention", RoleAdmin)
	AcceptGrants      = newVerb("accept suspended grants", RoleAdmin)
	AcceptTime        = newVerb("accept a step of the time", RoleAdmin)
	ChangeNode        = newVerb("change a node", RoleAdmin)
	RemoveNode        = newVerb("remove a node", RoleAdmin)
	ReplaceNode       = newVerb("replace a node", RoleAdmin)
	ReportNodeKeys    = newVerb("report a node's keys", RoleAdmin).addNodes()
	CreateBackup      = newVerb("create a backup", RoleAdmin)
)

// Exemptions from limits.
var (
	ExceedIssuerLimits = newVerb("issue without an issuer's limits", RoleAdmin)
	ExceedQuota        = newVerb("write without a quota", RoleAdmin)
	UseLargerQuota     = newVerb("use the larger default quota", RoleProvisioner)
	ExceedRefusalLimit = newVerb("write without a limit on refusals", RoleIssuer, RoleProvisioner)
)
