package check

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// AccessHistory is an immutable list, newest first, of the versions of access.Policy from the
// released index on. A suspension or a role changes what a caller is answered, so
// it must stay invisible until its release, as a revocation does.
type AccessHistory struct {
	// access is nil for the versions that this replica did not observe.
	access     *access.Policy
	firstIndex uint64
	// previous is nil only if firstIndex is released.
	previous *AccessHistory
}

// AddSummary returns the list after the state has gone from the index appliedIndex to summary. v may be nil.
func (v *AccessHistory) AddSummary(appliedIndex uint64, summary *tables.Summary) *AccessHistory {
	switch {
	case v == nil:
		v = &AccessHistory{}
	case v.access == summary.Access:
		return v
	case v.firstIndex != summary.PreviousAccessChangedIndex:
		v = &AccessHistory{firstIndex: appliedIndex + 1, previous: v}
	}
	return &AccessHistory{access: summary.Access, firstIndex: summary.AccessChangedIndex, previous: v}
}

// DropReleased returns the list without the versions that were replaced at or before releasedIndex.
func (v *AccessHistory) DropReleased(releasedIndex uint64) *AccessHistory {
	var previous *AccessHistory
	if v.firstIndex > releasedIndex {
		previous = v.previous.DropReleased(releasedIndex)
	}
	if previous == v.previous {
		return v
	}
	return &AccessHistory{access: v.access, firstIndex: v.firstIndex, previous: previous}
}

// findAccess returns the Access at readIndex if every version from the released one on treats
// caller alike. Otherwise it returns the index whose release the caller's checks must wait for.
func (v *AccessHistory) findAccess(caller *wire.Caller, readIndex uint64) (access *access.Policy, waitIndex uint64) {
	for ; v.firstIndex > readIndex; v = v.previous {
		waitIndex = v.firstIndex
	}
	access = v.access
	if access == nil {
		return nil, waitIndex
	}
	for ; v.previous != nil; v = v.previous {
		if v.previous.access == nil || !hasSameCheckRights(v.previous.access, access, caller) {
			return nil, v.firstIndex
		}
	}
	return access, 0
}

func isAuthenticated(policy *access.Policy, caller *wire.Caller) bool {
	return policy.AuthenticateByFloor(caller, model.MinTime) == nil
}

// hasSameCheckRights reports whether two policies answer and refuse the same checks of caller.
func hasSameCheckRights(a, b *access.Policy, caller *wire.Caller) bool {
	if inA, inB := isAuthenticated(a, caller), isAuthenticated(b, caller); !inA || !inB {
		return inA == inB
	}
	first, second := a.ResolvePermission(caller, access.CheckAnySubject), b.ResolvePermission(caller, access.CheckAnySubject)
	return first.IsEqual(&second)
}
