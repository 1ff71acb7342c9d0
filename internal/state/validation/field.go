package validation

// The names of the request fields that refusals of several packages refer to.
const (
	ActionSetsField  = "action_sets"
	EntitlementField = "entitlement"
	GrantIDField     = "grant_id"
	GroupField       = "group"
	MemberGroupField = "member_group"
	ParentField      = "parent_grant_id"
	RequestIDField   = "request_id"
)

// MaxReasonBytes bounds the free text that a write may carry.
const MaxReasonBytes = 1024
