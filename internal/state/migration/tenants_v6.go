package migration

// NamePrefixesDoNotOverlap keeps a caller's name prefix from covering the names of a longer prefix whose present or former
// scopes the caller lacks.
// It also refuses a new prefix that would take names from a tenant whose scopes do not cover the new one's.
var NamePrefixesDoNotOverlap = newRule(Format6, "NamePrefixesDoNotOverlap")
