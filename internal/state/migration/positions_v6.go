package migration

// ExpansionsReservePositions admits a write whose derived writes depend on the state only in the first quarter of the positions
// of its log entry. Without it, the limit is the first half, which leaves too few for the reinstatement of the largest person.
var ExpansionsReservePositions = newRule(Format6, "ExpansionsReservePositions")
