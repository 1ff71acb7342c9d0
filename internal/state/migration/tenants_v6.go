package migration

// NamePrefixesDoNotOverlap refuses a role whose name prefix starts with another tenant's, or the reverse,
// unless the scopes of the shorter prefix cover those of the longer one.
var NamePrefixesDoNotOverlap = newRule(Format6, "NamePrefixesDoNotOverlap")
