package migration

// AcceptTimeNeedsComparison says that AcceptTime is refused unless its witness_interval overlaps its reference_interval.
var AcceptTimeNeedsComparison = newRule(Format5, "AcceptTimeNeedsComparison")
