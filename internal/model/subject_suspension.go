package model

// SubjectSuspension is what the check index knows about the suspension of one subject from ChangedIndex on.
// One with an empty Subject says that the index lacks the changes before ChangedIndex.
type SubjectSuspension struct {
	Subject     string
	IsSuspended bool
	// CoversAllCases is true while any letter case of Subject has a suspension that ignores the case.
	CoversAllCases bool
	ChangedIndex   uint64
}
