package tables

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// A revoked grant, and everything that ended with it, is purged one retry window after the revocation.
// Unlike the reclamation of expired grants, that changes results, so it is part of the replicated state:
// each log entry advances a depth-first traversal by a fixed number of steps. A grant is removed
// only after its descendants, because the check index derives their revocation from it at a restart.
const (
	PurgeDelay = model.RetryWindow + time.Minute
	// An entry takes BasePurgeStepCount steps, and purgeStepsPerWrite more for each of its writes.
	BasePurgeStepCount = 128
	purgeStepsPerWrite = 2
	// The step that finds no further dependent of a record can take a seek in each bucket. An entry takes at most
	// baseSearchCount such steps, and one more for each writesPerSearch writes, which are a grant and its revocation.
	baseSearchCount = 8
	writesPerSearch = 2
	// A revocation without a clock is scheduled by a stale floor. When the floor then jumps by more than
	// maxFloorJump, purging pauses for PurgePause, so that the revocation is released and archived first.
	maxFloorJump = model.RetryWindow / 2
	PurgePause   = time.Minute
)

// purgeProgress is the replicated position of the purge. Its slices are replaced, never modified.
type purgeProgress struct {
	// nextKey is the lowest key of the queue, or nil if that is empty.
	nextKey     []byte
	pausedUntil model.Time
	// stack is the path from the revocation that is being purged to the present record, and buckets those that existed at its start.
	// With PurgeSkipsEmptyBuckets no result depends on buckets, and a new traversal leaves it nil.
	stack   []*wire.StoredPurgeFrame
	buckets []uint64
	// deferrals is in ascending order.
	deferrals []*wire.StoredPurgeDeferral
}

func (p *purgeProgress) toStored() *wire.StoredPurge {
	if p.nextKey == nil && p.pausedUntil == 0 && p.stack == nil && len(p.deferrals) == 0 {
		return nil
	}
	return &wire.StoredPurge{
		NextKey: p.nextKey, PausedUntilUnixNanos: int64(p.pausedUntil), Stack: p.stack, Buckets: p.buckets, Deferrals: p.deferrals,
	}
}

func decodePurgeProgress(stored *wire.StoredPurge) purgeProgress {
	return purgeProgress{
		stored.GetNextKey(), model.Time(stored.GetPausedUntilUnixNanos()), stored.GetStack(), stored.GetBuckets(), stored.GetDeferrals(),
	}
}

func (p *purgeProgress) isDue(floor model.Time) bool {
	isNextDue := p.nextKey != nil && parseBucket(p.nextKey) <= keyspace.GetLastEndedBucket(floor) && !p.isDeferred(parseBucket(p.nextKey))
	return floor >= p.pausedUntil && (p.stack != nil || isNextDue)
}

// IsPurgeDue reports whether the next entry has purge steps to take, and must therefore start a transaction.
func (s *Summary) IsPurgeDue() bool { return s.purge.isDue(s.Floor) }

func (p *purgeProgress) observeFloor(previous, floor model.Time) {
	if p.nextKey != nil && floor.Sub(previous) > maxFloorJump {
		p.pausedUntil = floor.Add(PurgePause)
	}
	p.updateDeferrals(previous, floor)
}

// schedulePurge queues the revocation that root describes.
func (t *Transaction) schedulePurge(root *wire.StoredPurgeFrame) {
	if !t.HasRule(migration.RevokedGrantsArePurged) {
		return
	}
	key := append(newBucketPrefix(keyspace.PrefixPurge, keyspace.GetLastEndedBucket(t.Summary.Floor.Add(PurgeDelay))), root.IdKey...)
	t.addChange(key, t.encodeValue(root))
	if t.lacksClock && t.HasRule(migration.PurgeWaitsForClock) {
		t.Summary.purge.deferBucket(parseBucket(key))
	}
	if progress := &t.Summary.purge; progress.nextKey == nil || bytes.Compare(key, progress.nextKey) < 0 {
		progress.nextKey = key
	}
}

// purger runs the steps of one entry.
type purger struct {
	*Transaction
	*purgeProgress
	purged *purgedGrants
	// queue has the next keys of the queue from nextKey on, as far as they have been read.
	queue *[]change
}

// PurgeRevoked must precede the transaction's first entry, because scans do not see uncommitted keys.
func (t *Transaction) PurgeRevoked(writeCount int) {
	p, floor := purger{t, &t.Summary.purge, &t.database.purged, new([]change)}, t.Summary.Floor
	stepCount, searchCount := BasePurgeStepCount+purgeStepsPerWrite*writeCount, baseSearchCount+writeCount/writesPerSearch
	for ; stepCount > 0 && searchCount > 0 && p.isDue(floor) && t.err == nil; stepCount-- {
		if p.stack == nil {
			p.dequeueRevocation()
		} else if hasSearched := p.advanceTraversal(); hasSearched {
			searchCount--
		}
	}
}

// readQueue reads the revocation at nextKey, up to queueReadCount that are due after it, and one more. One scan costs less than one Get.
func (p purger) readQueue() {
	const queueReadCount = 32
	*p.queue = (*p.queue)[:0]
	p.scanRange(p.nextKey, []byte{keyspace.PrefixPurge + 1}, func(key, value []byte) bool {
		*p.queue = append(*p.queue, change{key: bytes.Clone(key), value: p.copyBytes(value)})
		return len(*p.queue) <= queueReadCount && parseBucket(key) <= keyspace.GetLastEndedBucket(p.Summary.Floor)
	})
}

func (p purger) dequeueRevocation() {
	if len(*p.queue) < 2 {
		p.readQueue()
	}
	key, root := p.nextKey, &wire.StoredPurgeFrame{}
	if queue := *p.queue; len(queue) > 0 && bytes.Equal(queue[0].key, key) {
		p.decodeValue(key, queue[0].value, root)
		p.passReadToBatch(key, queue[0].value, true)
		*p.queue = queue[1:]
	}
	p.deleteKey(key)
	if p.nextKey = nil; len(*p.queue) > 0 {
		p.nextKey = (*p.queue)[0].key
	}
	if root.Grantee != "" || root.IsEntitlement || root.SweepsGroups {
		p.pushFrame(root)
	} else {
		p.visitRecord(parseTrailingID(key))
	}
}

func (p purger) pushFrame(frame *wire.StoredPurgeFrame) {
	if p.stack == nil && !p.HasRule(migration.PurgeSkipsEmptyBuckets) {
		for _, b := range p.Listings.ListSearchedBuckets(true) {
			p.buckets = append(p.buckets, uint64(b))
		}
	}
	p.stack = append(slices.Clip(p.stack), frame)
}

// visitRecord removes a revoked record that can have no descendant, or starts to traverse it.
func (p purger) visitRecord(id model.ID) {
	switch g, exists := p.Grants.FindRecord(id); {
	case !exists || p.Grants.GetRevokedIndex(id) == 0:
	case g.DelegationDepth > 0 || g.MemberOf != "":
		p.pushFrame(&wire.StoredPurgeFrame{IdKey: id.AppendKey(nil)})
	default:
		p.removeRecord(g)
	}
}

// advanceTraversal reads one listing entry for the top frame, or ends that frame after its last bucket.
// It reports whether the step has searched all remaining buckets.
func (p purger) advanceTraversal() (hasSearched bool) {
	last := len(p.stack) - 1
	frame := proto.CloneOf(p.stack[last])
	p.stack = append(p.stack[:last:last], frame)
	// The entries of a released bucket differ between replicas.
	firstBucket := max(keyspace.Bucket(frame.Bucket), p.Summary.getLastReleasedBucket()+1)
	switch group := cmp.Or(frame.AssignedGroup, frame.MemberOf); {
	case frame.SweepsGroups:
		p.advanceGroupSweep(frame)
	case group != "" && p.Groups.GetGroup(group).DeletedIndex == 0:
		p.popFrame() // The name has been reused, and the listing has the members of the new group.
	case frame.AssignedGroup != "":
		p.advanceAssignmentPurge(frame)
	case p.HasRule(migration.PurgeSkipsEmptyBuckets):
		visitBucket := func(b keyspace.Bucket) bool { return p.visitNextDependent(frame, b) }
		if !p.mayHaveDependents(frame) || !slices.ContainsFunc(p.Summary.buckets.listBucketsAbove(firstBucket-1), visitBucket) {
			p.popFrame()
			return true
		}
	default:
		if position, _ := slices.BinarySearch(p.buckets, uint64(firstBucket)); position == len(p.buckets) {
			p.popFrame()
		} else {
			p.visitNextDependent(frame, keyspace.Bucket(p.buckets[position]))
		}
	}
	return false
}

// mayHaveDependents differs between replicas, and only spares searches that would find nothing.
// The load of the check index skips ended dependents that can still be listed, so it says nothing about a record from before that load.
func (p purger) mayHaveDependents(frame *wire.StoredPurgeFrame) bool {
	id := entity.ParseOptionalID(frame.IdKey)
	return frame.Grantee != "" || frame.MemberOf != "" || frame.IsEntitlement ||
		id.GetIndex() <= p.database.loadedIndex || p.index.MayHaveDependents(id)
}

// visitNextDependent visits the frame's next listing entry in b. If there is none, it moves the frame past b and returns false.
func (p purger) visitNextDependent(frame *wire.StoredPurgeFrame, b keyspace.Bucket) bool {
	if frame.Bucket != uint64(b) {
		frame.Bucket, frame.AfterKey = uint64(b), nil
	}
	id := entity.ParseOptionalID(frame.IdKey)
	dependents := keyspace.NewListing(keyspace.ListingByParent, id.String())
	if frame.Grantee != "" {
		dependents = keyspace.NewListing(keyspace.ListingBySubject, frame.Grantee)
	} else if frame.MemberOf != "" {
		dependents = keyspace.NewListing(keyspace.ListingByGroup, frame.MemberOf)
	}
	next := p.Listings.appendListedIDs(nil, b, dependents, entity.ParseOptionalID(frame.AfterKey), 1)
	if len(next) == 0 || frame.Grantee != "" && next[0].Compare(id) > 0 {
		frame.Bucket, frame.AfterKey = frame.Bucket+1, nil
		return false
	}
	frame.AfterKey = next[0].AppendKey(nil)
	if frame.MemberOf == "" {
		p.visitRecord(next[0])
	} else if membership, exists := p.Grants.FindMembership(next[0]); exists && membership.MemberOf == frame.MemberOf {
		p.pushFrame(&wire.StoredPurgeFrame{IdKey: frame.AfterKey})
	}
	return true
}

func (p purger) popFrame() {
	frame := p.stack[len(p.stack)-1]
	p.stack = p.stack[:len(p.stack)-1]
	if len(p.stack) == 0 {
		p.stack, p.buckets = nil, nil
	}
	if group, isGroup := model.ParseGroupKey(frame.Grantee); isGroup && p.HasRule(migration.DeletedGroupsArePurged) {
		// A later group of the same name has its own purge, and the reuse of the name has revoked the earlier memberships.
		if p.Groups.GetGroup(group).DeletedIndex <= entity.ParseOptionalID(frame.IdKey).GetIndex() {
			p.pushGroupMembers(group)
		}
	}
	// An entitlement's root stays until its end, because its grants from format 1 are not listed under it.
	if frame.Grantee == "" && !frame.IsEntitlement {
		if g, exists := p.Grants.FindRecord(entity.ParseOptionalID(frame.IdKey)); exists {
			p.removeRecord(g)
		}
	}
}

func (p purger) removeRecord(g entity.Grant) {
	if len(g.RequestKey) > 0 {
		// The request's state was derived from its grant.
		if q, exists := p.Requests.FindRequest(entity.ParseOptionalID(g.RequestKey)); exists {
			p.Requests.PutRequest(q)
		}
	}
	p.putTombstone(g)
	p.Quotas.releaseQuotas(g)
	p.Grants.releaseShape(g)
	p.Grants.unlistGrant(g)
	p.deleteValue(newGrantKey(g.ID))
	p.purged.addGrant(g.ID, p.Grants.GetRevokedIndex(g.ID))
	p.index.Remove(g.ID)
}

// purgedGrants remembers the revocations of the grants purged in the last minute or two.
// A Snapshot can still have such a grant, which the shared check index no longer knows.
type purgedGrants struct {
	mutex           sync.RWMutex
	recent, earlier map[model.ID]uint64
	// nextRotation belongs to the goroutine that calls Apply.
	nextRotation model.Time
}

func (p *purgedGrants) addGrant(id model.ID, revokedIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.recent == nil {
		p.recent = map[model.ID]uint64{}
	}
	p.recent[id] = revokedIndex
}

func (p *purgedGrants) rotateGenerations(floor model.Time) {
	if floor < p.nextRotation {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.earlier = p.recent
	p.recent = nil
	p.nextRotation = floor.Add(time.Minute)
}

func (p *purgedGrants) getRevokedIndex(id model.ID) uint64 {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return max(p.recent[id], p.earlier[id])
}
