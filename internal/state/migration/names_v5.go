package migration

// MistakenNamesAreRefused refuses new access for a subject that spells an existing group, as "group:eng" does,
// and for an action that is the name of an existing action set. Such a write would give nobody the intended access.
var MistakenNamesAreRefused = newRule(Format5, "MistakenNamesAreRefused")

// RefusalNamesIssuerRole makes a refused grant or entitlement name the least role that it needs, instead of "admin".
var RefusalNamesIssuerRole = newRule(Format5, "RefusalNamesIssuerRole")

// GroupNamesAreReusable makes the refusal of a deleted group's name say how to reuse it.
var GroupNamesAreReusable = newRule(Format5, "GroupNamesAreReusable")
