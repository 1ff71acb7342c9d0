package model

import (
	"slices"
	"strings"
)

// MatchesNamePattern reports whether one of patterns is name, or a prefix of it followed by "*".
func MatchesNamePattern(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return name == pattern || isPrefix && strings.HasPrefix(name, prefix)
	})
}
