package queries

const (
	LookupTokenLifetime = lookupTokenLifetime
	MaxAncestorCount    = maxAncestorCount
	MaxCandidateCount   = maxCandidateCount
	MaxExpiryCount      = maxExpiryCount
	MaxLookupSteps      = maxLookupSteps
)
