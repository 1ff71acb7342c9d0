package migration

// AtomicEventsOmitIneffectiveSteps leaves the steps without an effect out of the audit event of an atomic write, and charges
// that event to the caller's audit quota if no step has an effect. Each step has an event of its own, within that quota.
var AtomicEventsOmitIneffectiveSteps = newRule(Format6, "AtomicEventsOmitIneffectiveSteps")

// AtomicWritesCountOwnGroups counts the earlier steps of an atomic write toward the limit on the groups of one member.
var AtomicWritesCountOwnGroups = newRule(Format6, "AtomicWritesCountOwnGroups")

// AtomicRemovalsNeedNoClock runs an atomic write during a clock outage if none of its steps and preconditions depends on the time.
var AtomicRemovalsNeedNoClock = newRule(Format6, "AtomicRemovalsNeedNoClock")
