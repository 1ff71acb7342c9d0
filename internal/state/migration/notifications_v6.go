package migration

// BreakGlassMessagesAreSaved keeps a copy of each break-glass request until its message is delivered, also after the request is deleted.
var BreakGlassMessagesAreSaved = newRule(Format6, "BreakGlassMessagesAreSaved")
