package migration

// ListRules returns every declared rule.
func ListRules() []*Rule { return rules }

// InvertRule makes format.HasRule(rule) return the opposite until undo is called. It is not safe for concurrent use.
func InvertRule(rule *Rule, format Format) (undo func()) {
	original := rule.firstFormat
	if rule.firstFormat = format; format >= original {
		rule.firstFormat = format + 1
	}
	return func() { rule.firstFormat = original }
}

// IsAtBoundary reports whether format is the first that has rule, or the last that lacks it.
func IsAtBoundary(rule *Rule, format Format) bool {
	return format == rule.firstFormat || format+1 == rule.firstFormat
}
