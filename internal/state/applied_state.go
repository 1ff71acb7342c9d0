package state

import "polaris.example/grantd/internal/state/tables"

// AppliedState is the state that a replica has applied. All of it is committed, but it is not
// proved current and can include entries that are not released, so no linearizable call may use it.
type AppliedState struct {
	Machine *Machine
	Summary *tables.Summary
}
