package migration

// ExpiredShapesAreExempt also exempts a wildcard shape that has no list of its grants from the limits, once all of them have expired.
var ExpiredShapesAreExempt = newRule(Format6, "ExpiredShapesAreExempt")
