package migration

// Rule is a behavior of apply that holds from one format on. The comment of a rule states the new behavior.
type Rule struct {
	name        string
	firstFormat Format
}

// rules has every declared rule. Tests use it to check that the released versions' fixtures depend on each one.
var rules []*Rule

// newRule declares a rule that firstFormat introduced. name is that of the variable.
func newRule(firstFormat Format, name string) *Rule {
	rule := &Rule{name: name, firstFormat: firstFormat}
	rules = append(rules, rule)
	return rule
}

// HasRule reports whether rule holds in format f.
func (f Format) HasRule(rule *Rule) bool { return f >= rule.firstFormat }

func (r *Rule) String() string { return r.name }
