package feed

import (
	"cmp"
	"fmt"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// MaxScopePatternCount bounds the work of filtering one change for one agent.
const MaxScopePatternCount = 64

// Scope is the resource patterns whose checks a copy of the index can decide.
type Scope []model.Pattern

// ParseScope refuses an empty scope and an invalid pattern.
func ParseScope(texts []string) (Scope, *apierror.Error) {
	if len(texts) == 0 || len(texts) > MaxScopePatternCount {
		return nil, apierror.NewInvalid("scope", "has %d patterns, expected 1 to %d", len(texts), MaxScopePatternCount)
	}
	scope := make(Scope, len(texts))
	for position, text := range texts {
		field := fmt.Sprintf("scope[%d]", position)
		if failure := cmp.Or(model.ValidateResourcePattern(field, text), model.ValidateSegmentWildcards(field, text)); failure != nil {
			return nil, failure
		}
		scope[position] = model.NewPattern(text)
	}
	return scope, nil
}

// ListTexts is the inverse of ParseScope.
func (s Scope) ListTexts() []string {
	texts := make([]string, len(s))
	for position, pattern := range s {
		texts[position] = pattern.Text
	}
	return texts
}

// ContainsPath reports whether a pattern of s covers the exact path.
func (s Scope) ContainsPath(path string) bool {
	return slices.ContainsFunc(s, model.Pattern{Text: path}.Intersects)
}

// ContainsQuery reports whether a copy with scope s has every grant and deny rule that can decide query.
func (s Scope) ContainsQuery(query *model.Query) bool {
	if reach, hasReach := query.Context.GetReach(); hasReach {
		for _, reached := range reach.ListPatterns(query) {
			if !slices.ContainsFunc(s, func(pattern model.Pattern) bool { return pattern.Covers(reached) }) {
				return false
			}
		}
	}
	return s.ContainsPath(query.Resource)
}

// NeedsChange reports whether a change with this Change.Resource can affect a check of a path in s.
// A delegation's pattern is part of its parent's, so a scope that needs a grant needs its ancestors too.
func (s Scope) NeedsChange(resource model.Pattern) bool {
	return resource.Text == "" || slices.ContainsFunc(s, resource.Intersects)
}
