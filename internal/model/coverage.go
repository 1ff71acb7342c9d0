package model

import "slices"

const (
	// AllActions in a grant covers every action.
	AllActions = "*"
	// AllResources is the pattern that covers every path, and the last segment of a subtree pattern.
	AllResources = "**"

	// SubtreeSuffix ends a pattern that covers a path and everything below it.
	SubtreeSuffix = "/" + AllResources
)

// ListCoveringPatterns returns every pattern that covers a valid path.
func ListCoveringPatterns(path string) []string {
	patterns := []string{path, path + SubtreeSuffix, AllResources}
	for end := range len(path) {
		if path[end] == '/' {
			patterns = append(patterns, path[:end]+SubtreeSuffix)
		}
	}
	return patterns
}

// CoversActions reports whether parent covers every action in child. Only "*" covers "*".
func CoversActions(parent, child []string) bool {
	if slices.Contains(parent, AllActions) {
		return true
	}
	for _, action := range child {
		if !slices.Contains(parent, action) {
			return false
		}
	}
	return true
}

// CanonicalizeActions returns a sorted copy of actions without duplicates.
func CanonicalizeActions(actions []string) []string {
	result := slices.Clone(actions)
	slices.Sort(result)
	return slices.Compact(result)
}
