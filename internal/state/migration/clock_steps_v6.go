package migration

// EveryClockStepClosesIDs stores the jumps of the floor, so that lowering it closes the operation IDs of every wrong time
// that the cluster has had. Without it, only those after the last step of the clocks are closed.
var EveryClockStepClosesIDs = newRule(Format6, "EveryClockStepClosesIDs")
