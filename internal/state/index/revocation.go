package index

import (
	"cmp"
	"math"
	"runtime"

	"polaris.example/grantd/internal/model"
)

// storedGrant.revocation holds one of three states in its top two bits.
const (
	// stateClear: the grant has no revocation of its own. The value is the
	// Index.cascadeCount at which no ancestor was revoked, or 0 if unknown.
	stateClear = 0
	// stateRevoked: the value is the log index of the grant's own revocation. Its
	// subject or an ancestor may have an earlier one.
	stateRevoked = 1 << 62
	// stateResolved: the value is the lowest log index that revoked the grant.
	// It is final, since later revocations have higher indexes.
	stateResolved = 2 << 62
	stateMask     = 3 << 62

	neverRevoked = math.MaxUint64
)

// Revoke revokes a grant, and so its descendants, from index on.
// It does nothing if the grant is unknown or has an earlier revocation.
func (x *Index) Revoke(id model.ID, index uint64) {
	ref := x.grants.findID(id)
	if ref == 0 {
		return
	}
	grant := x.arena.editGrant(ref)
	// A reader can overwrite only a clear state, and only by compare-and-swap.
	if state := grant.revocation.Load(); state&stateMask == stateClear || state&^stateMask > index {
		grant.revocation.Store(stateRevoked | index)
	}
	if grant.hasFlag(flagMembership) {
		x.membershipVersion.Add(1)
	}
	if grant.useCount > 1 {
		x.cascadeCount.Add(1)
	}
	runtime.KeepAlive(x) // grant may point into memory that is unmapped with x.
}

// GetRevokedIndex returns the lowest log index, up to index, that revoked the
// grant, its subject, an ancestor or a membership on its path, or 0 if none did. A suspension does not count.
func (x *Index) GetRevokedIndex(id model.ID, index uint64) uint64 {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, model.Horizon{Index: index}, model.Interval{})
	if ref := x.grants.findID(id); ref != 0 {
		return r.getRevokedIndex(x.arena.getGrant(ref))
	}
	return 0
}

// resolveRevocation returns the lowest log index that revoked a grant, or
// neverRevoked. It takes into account every revocation set before the call, and
// caches the result in each grant on the way to the root.
func (r *reader) resolveRevocation(grant *storedGrant) uint64 {
	x := r.index
	state := grant.revocation.Load()
	if state&stateMask == stateResolved {
		return state &^ stateMask
	}
	cascadeCount := x.cascadeCount.Load()
	revokedIndex := x.arena.findSubjectRevokedIndex(grant)
	if state&stateMask == stateRevoked {
		revokedIndex = min(revokedIndex, state&^stateMask)
	}
	isAncestryUnknown := grant.parent != 0 && state != stateClear|cascadeCount
	if isAncestryUnknown {
		r.meter.countStep()
		revokedIndex = min(revokedIndex, r.resolveRevocation(x.arena.getGrant(grant.parent)))
		for _, membership := range grant.getPath() {
			r.meter.countStep()
			revokedIndex = min(revokedIndex, r.resolveRevocation(x.arena.getGrant(membership)))
		}
	}
	switch {
	case revokedIndex == neverRevoked:
		if isAncestryUnknown {
			grant.revocation.CompareAndSwap(state, stateClear|cascadeCount)
		}
	case x.cascadeCount.Load() == cascadeCount && x.arena.findSubjectRevokedIndex(grant) >= revokedIndex:
		// Revocations are set in log order. Any revocation below the one found was thus
		// visible to these two loads or to the compare-and-swap.
		grant.revocation.CompareAndSwap(state, stateResolved|revokedIndex)
	}
	return revokedIndex
}

// suspension is one setting of SetSuspension. There is one for each recovery from data loss, so none is discarded.
type suspension struct{ throughSequence, changedIndex uint64 }

// compareWithSuspension orders the settings from the newest to the oldest.
func compareWithSuspension(changedIndex uint64) comparison[suspension] {
	return func(other *suspension) int { return cmp.Compare(changedIndex, other.changedIndex) }
}

// SetSuspension makes all grants with IDs up to through answer REVOKED from
// changedIndex on. The zero ID ends the suspension.
func (x *Index) SetSuspension(through model.ID, changedIndex uint64) {
	x.membershipVersion.Add(1)
	x.suspensions.putElement(&x.arena, compareWithSuspension(changedIndex), suspension{through.GetSequence(), changedIndex})
}

// findSuspension returns the setting in force at index.
func (x *Index) findSuspension(index uint64) suspension {
	if setting := x.suspensions.findFirst(&x.arena, compareWithSuspension(index)); setting != nil {
		return *setting
	}
	return suspension{}
}
