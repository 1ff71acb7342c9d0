package migration

// IssuersEndOnlyAccessInTheirScopes refuses an issuer's revocation or update of a narrowed entitlement
// if that would end running access of an earlier revision outside the issuer's scopes.
var IssuersEndOnlyAccessInTheirScopes = newRule(Format6, "IssuersEndOnlyAccessInTheirScopes")
