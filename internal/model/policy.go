package model

// DenyRule is one version of a rule that overrides grants.
type DenyRule struct {
	Name     string
	Resource string
	// Actions is sorted, and may have AllActions.
	Actions []string
	// ExceptGroups has the groups to whose members the rule does not apply.
	ExceptGroups []string
	// The rule denies if [NotBefore, ExpiresAt) overlaps the decision interval. NotBefore is 0 for a rule that applies at once.
	NotBefore, ExpiresAt Time
	// ChangedIndex is the log index that wrote this version.
	ChangedIndex uint64
}

// Condition is one version of a named restriction of grants.
type Condition struct {
	Name string
	// Expression is empty, or CEL as package condition defines it.
	Expression string
	// CoercesValues makes Expression convert the numbers, times and addresses of a context to the types that it needs.
	CoercesValues bool
	// RequiredGroups has the groups of each of which the checked subject must be a member.
	RequiredGroups []string
	// IsDeleted is set once the condition or one of RequiredGroups is deleted. It then never holds.
	IsDeleted bool
	// ChangedIndex is the log index that wrote this version.
	ChangedIndex uint64
}
