package index

import (
	"cmp"
	"math"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// sweptRevocationsPerWrite exceeds the one revocation that a write adds, so a sweep keeps up with any subject.
const sweptRevocationsPerWrite = 4

// subjectRevocation records one RevokeSubject. A subject's revocations ascend in both
// throughSequence and index, so the first that covers a grant is the one that revoked it.
type subjectRevocation struct {
	throughSequence, index uint64

	// The remaining fields belong to the writer. neededUntil bounds the expiry of the grants that this revocation is the first to cover.
	neededUntil model.Time
	// sweptSequence, in a subject's last revocation, is the throughSequence after which the next sweep starts.
	sweptSequence uint64
}

func compareWithRevocation(throughSequence, index uint64) comparison[subjectRevocation] {
	return func(other *subjectRevocation) int {
		return cmp.Or(cmp.Compare(other.throughSequence, throughSequence), cmp.Compare(other.index, index))
	}
}

// findCoveringRevocation returns the revocation by which the grant's subject lost it, or nil.
func (a *arena) findCoveringRevocation(grant *storedGrant) *subjectRevocation {
	revocations := &a.getName(grant.subject).revocations
	if revocations.isEmpty() {
		return nil
	}
	return revocations.findFirst(a, compareWithRevocation(grant.sequence, 0))
}

// findSubjectRevokedIndex returns the log index at which the grant's subject lost it, or neverRevoked.
func (a *arena) findSubjectRevokedIndex(grant *storedGrant) uint64 {
	if revocation := a.findCoveringRevocation(grant); revocation != nil {
		return revocation.index
	}
	return neverRevoked
}

// retainRevocation keeps the revocation that covers a new grant, or the next one to
// be set, for as long as the grant is stored.
func (a *arena) retainRevocation(grant *storedGrant) {
	neededUntil := &a.editName(grant.subject).unrevokedUntil
	if revocation := a.findCoveringRevocation(grant); revocation != nil {
		neededUntil = allocator.MarkWritten(&a.Allocator, &revocation.neededUntil)
	}
	*neededUntil = max(*neededUntil, a.getLatestExpiry(grant))
}

// RevokeSubject revokes the subject's grants with IDs up to through, and so their
// descendants, from index on.
func (x *Index) RevokeSubject(subject string, index uint64, through model.ID) {
	ref := x.acquireName(subject, x.hasher.hashText(subject))
	x.heldNames = append(x.heldNames, ref)
	grantee := x.arena.editName(ref)
	revocation := subjectRevocation{through.GetSequence(), index, grantee.unrevokedUntil, x.sweepRevocations(&grantee.revocations)}
	if through.GetSequence() >= x.lastSequence {
		grantee.unrevokedUntil = math.MinInt64
	}
	compare := compareWithRevocation(revocation.throughSequence, index)
	if next := grantee.revocations.findFirst(&x.arena, compare); next != nil {
		// Only loading inserts out of order.
		revocation.neededUntil = next.neededUntil
	}
	grantee.revocations.putElement(&x.arena, compare, revocation)
	x.membershipVersion.Add(1)
	if grantee.hasDelegated {
		x.cascadeCount.Add(1)
	}
	x.arena.RecycleBlocks(&x.readers, recycleThreshold)
}

// sweepRevocations drops those of the next few revocations whose grants are reclaimed, and returns where it stopped.
func (x *Index) sweepRevocations(revocations *sortedList[subjectRevocation]) (sweptSequence uint64) {
	if revocations.isEmpty() {
		return 0
	}
	sweptSequence = newBranch[subjectRevocation](&x.arena, revocations.getRoot()).last.sweptSequence
	for range sweptRevocationsPerWrite {
		next := revocations.findFirst(&x.arena, compareWithRevocation(sweptSequence+1, 0))
		if next == nil {
			return 0
		}
		sweptSequence = next.throughSequence
		if next.neededUntil < x.reclaimedBefore {
			revocations.deleteElement(&x.arena, compareWithRevocation(next.throughSequence, next.index))
		}
	}
	return sweptSequence
}
