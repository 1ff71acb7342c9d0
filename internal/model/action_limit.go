package model

// MaxMigratedDelegations is the number of grants that one MigrateDelegations may name.
const MaxMigratedDelegations = 256

// ActionLimit sets Record.RequestedActions and Record.RequestedActionSets of an existing delegation, from the log index Index on.
type ActionLimit struct {
	ID                                    ID
	Index                                 uint64
	RequestedActions, RequestedActionSets []string
	// DescendantIDs includes every unexpired grant that is delegated from ID, directly or not.
	DescendantIDs []ID
}
