package model

// Permission is what a grant permits, apart from its grantee and its validity. It is zero for a membership.
// CONTRIBUTING.md lists the steps for a new field.
type Permission struct {
	Resource string
	// HasWildcards makes each "*" segment of Resource match any one segment.
	HasWildcards bool
	// Actions and ActionSets have at most MaxActions elements together. Only a root grant has ActionSets,
	// and its descendants allow an action only while it does.
	Actions, ActionSets []string
	// A delegation with RequestedActionSets, and its descendants, allow only the Actions
	// that are in RequestedActions, or have been in one of those sets since its creation.
	RequestedActions, RequestedActionSets []string
	// Condition, unless empty, names a condition that restricts the grant and its descendants.
	Condition string
}

// GetPattern returns the resources that p covers.
func (p *Permission) GetPattern() Pattern {
	return Pattern{Text: p.Resource, HasWildcards: p.HasWildcards}
}
