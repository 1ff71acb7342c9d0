package index

import (
	"math/bits"
	"sync/atomic"
	"unsafe"

	"polaris.example/grantd/internal/state/index/allocator"
)

const (
	slotsPerBucket   = 12
	entriesPerBucket = 7 // The mean load above which the table grows.
	// The low bucketHashBits of a hash select the bucket; its top byte is the tag.
	bucketHashBits   = 26
	firstBucketCount = 2

	goldenRatio = 0x9e3779b97f4a7c15
)

// bucket is one cache line. A slot is free if its tag is 0.
type bucket struct {
	lowTags  atomic.Uint64 // Slots 0 to 7, one byte each.
	highTags atomic.Uint32 // Slots 8 to 11.
	overflow atomic.Uint32 // The reference of a further bucket in the arena.
	entries  [slotsPerBucket]atomic.Uint32
}

type tableHeader struct {
	bucketCount atomic.Uint32
	// moveCount rises after entries are copied and before the originals are
	// cleared. A search that fails while it changes starts again.
	moveCount atomic.Uint32
}

// table is a set of references, searched by hash. It uses linear hashing, which
// grows by one bucket at a time and so never pauses to rehash.
type table struct {
	*tableHeader
	arena *arena
	// entryBytes is the size of a typical entry, for prefetching.
	entryBytes  uintptr
	tableNumber int64
	// segments[n] has the buckets whose numbers have n bits. Each doubles the table.
	segments [bucketHashBits + 1]unsafe.Pointer

	// The remaining fields belong to the writer.
	entryCount int
	getHash    func(reference) uint64 // Only the low bucketHashBits are used.
	_          [cacheLineBytes]byte   // During a load, the next table has another writer.
}

func (t *table) attachTable(x *Index, tableNumber int64, entryBytes uintptr, getHash func(reference) uint64) {
	*t = table{tableHeader: &x.tableHeaders[tableNumber], arena: &x.arena, entryBytes: entryBytes, tableNumber: tableNumber, getHash: getHash}
}

func (t *table) getSharedOffset(bucketNumber uint32) int64 {
	return firstTableOffset + t.tableNumber*maxTableBytes + int64(bucketNumber)*cacheLineBytes
}

func (t *table) addFirstBuckets() {
	for number := range uint32(firstBucketCount) {
		t.addSegment(number)
	}
	t.bucketCount.Store(firstBucketCount)
}

// reserveBuckets gives an empty table without readers the size at which it holds entryCount entries.
func (t *table) reserveBuckets(entryCount uint64) {
	bucketCount := uint32(min(entryCount/entriesPerBucket, 1<<bucketHashBits))
	for first := uint32(firstBucketCount); first < bucketCount; first *= 2 {
		t.addSegment(first)
	}
	t.arena.Memory.PrepareRange(t.getSharedOffset(firstBucketCount), (int64(bucketCount)-firstBucketCount)*cacheLineBytes)
	t.bucketCount.Store(max(bucketCount, t.bucketCount.Load()))
}

// addSegment allocates the segment that starts at bucket number first, which is 0 or a power of two.
func (t *table) addSegment(first uint32) {
	allocator.SetAddress(
		&t.segments[bits.Len32(first)],
		t.arena.Memory.AllocateRegion(t.getSharedOffset(first), int(max(first, 1))*cacheLineBytes),
	)
}

func getTag(hash uint64) uint8 { return max(uint8(hash>>56), 1) }

// matchBytes returns a bit for each byte of word that equals tag.
func matchBytes(word uint64, tag uint8) uint32 {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	word ^= uint64(tag) * 0x0101010101010101
	highBits := ^((word&lowBits + lowBits) | word | lowBits)
	return uint32(highBits * 0x0002040810204081 >> 56)
}

// matchSlots returns a bit for each slot that has tag.
func (b *bucket) matchSlots(tag uint8) uint32 {
	return matchBytes(b.lowTags.Load(), tag) | matchBytes(uint64(b.highTags.Load()), tag)&0xf<<8
}

func (b *bucket) getSlotTag(slot int) uint8 {
	if slot < 8 {
		return uint8(b.lowTags.Load() >> (8 * slot))
	}
	return uint8(b.highTags.Load() >> (8 * (slot - 8)))
}

// setSlot stores an entry, or frees the slot if tag and entry are 0.
func (b *bucket) setSlot(slot int, tag uint8, entry reference) {
	b.entries[slot].Store(uint32(entry))
	change := tag ^ b.getSlotTag(slot)
	if slot < 8 {
		b.lowTags.Store(b.lowTags.Load() ^ uint64(change)<<(8*slot))
	} else {
		b.highTags.Store(b.highTags.Load() ^ uint32(change)<<(8*(slot-8)))
	}
}

func (t *table) getBucket(number uint32) *bucket {
	segment := bits.Len32(number)
	offset := uint64(number) &^ (1 << (segment & 63) >> 1)
	return (*bucket)(unsafe.Add(t.segments[segment], uintptr(offset)*cacheLineBytes))
}

func (t *table) getHomeBucket(hash uint64) *bucket {
	bucketCount := t.bucketCount.Load()
	mask := uint32(1)<<(bits.Len32(bucketCount)&31) - 1
	number := uint32(hash) & mask
	// A bucket that does not exist yet is in the lower half. A branch for that would often be mispredicted.
	return t.getBucket(number & (mask >> ((bucketCount - 1 - number) >> 31)))
}

func (t *table) getOverflow(b *bucket) *bucket {
	next := reference(b.overflow.Load())
	if next == 0 {
		return nil
	}
	return (*bucket)(t.arena.GetAddress(next))
}

// findEntry returns the entry with this hash that isMatch accepts, or 0.
// isMatch is also called for entries with other hashes.
func (t *table) findEntry(hash uint64, isMatch func(reference) bool) reference {
	for {
		moveCount := t.moveCount.Load()
		for b := t.getHomeBucket(hash); b != nil; b = t.getOverflow(b) {
			for slots := b.matchSlots(getTag(hash)); slots != 0; slots &= slots - 1 {
				if entry := reference(b.entries[bits.TrailingZeros32(slots)].Load()); entry != 0 && isMatch(entry) {
					return entry
				}
			}
		}
		if t.moveCount.Load() == moveCount {
			return 0
		}
	}
}

func (t *table) prefetchBucket(queue *allocator.PrefetchQueue, hash uint64) {
	queue.AddLine(unsafe.Pointer(t.getHomeBucket(hash)))
}

// prefetchEntry reads the home bucket of hash and prefetches the block that it most likely leads
// to, or else its overflow bucket. It returns false only if the table has no entry with this hash.
func (t *table) prefetchEntry(queue *allocator.PrefetchQueue, hash uint64) (mayExist bool) {
	moveCount := t.moveCount.Load()
	home := t.getHomeBucket(hash)
	if slots := home.matchSlots(getTag(hash)); slots != 0 {
		t.arena.PrefetchBlock(queue, reference(home.entries[bits.TrailingZeros32(slots)].Load()), t.entryBytes)
		return true
	}
	if overflow := reference(home.overflow.Load()); overflow != 0 {
		t.arena.PrefetchBlock(queue, overflow, unsafe.Offsetof(home.entries))
		return true
	}
	return t.moveCount.Load() != moveCount
}

// insertEntry adds an entry that is not in the table.
func (t *table) insertEntry(hash uint64, entry reference) {
	t.storeEntry(t.getHomeBucket(hash), getTag(hash), entry)
	t.entryCount++
	if count := t.bucketCount.Load(); t.entryCount > int(count)*entriesPerBucket && count < 1<<bucketHashBits {
		t.splitBucket()
	}
}

// storeEntry fills the first free slot of b or its overflow buckets.
func (t *table) storeEntry(b *bucket, tag uint8, entry reference) {
	for ; ; b = t.getOverflow(b) {
		if free := b.matchSlots(0); free != 0 {
			allocator.MarkWritten(&t.arena.Allocator, b).setSlot(bits.TrailingZeros32(free), tag, entry)
			return
		}
		if b.overflow.Load() == 0 {
			allocator.MarkWritten(&t.arena.Allocator, b).overflow.Store(uint32(t.arena.AllocateBlock(cacheLineBytes)))
		}
	}
}

// replaceEntry substitutes an entry with the same hash, or removes old if replacement is 0.
func (t *table) replaceEntry(old, replacement reference) {
	home := t.getHomeBucket(t.getHash(old))
	for b := home; b != nil; b = t.getOverflow(b) {
		for slot := range slotsPerBucket {
			if reference(b.entries[slot].Load()) != old {
				continue
			}
			allocator.MarkWritten(&t.arena.Allocator, b)
			if replacement != 0 {
				b.entries[slot].Store(uint32(replacement))
				return
			}
			b.setSlot(slot, 0, 0)
			t.entryCount--
			t.compactOverflow(home)
			return
		}
	}
	panic("index: the entry to replace is not in its table")
}

// splitBucket appends a bucket and moves to it the entries that now hash there.
func (t *table) splitBucket() {
	number := t.bucketCount.Load()
	splitBit := uint32(1) << (bits.Len32(number) - 1)
	if number == splitBit {
		t.addSegment(number)
	}
	t.arena.Memory.PrepareRange(t.getSharedOffset(number), cacheLineBytes)
	source, target := t.getBucket(number-splitBit), t.getBucket(number)
	type position struct {
		bucket *bucket
		slot   int
	}
	moved := make([]position, 0, 2*slotsPerBucket)
	for b := source; b != nil; b = t.getOverflow(b) {
		for slot := range slotsPerBucket {
			if entry := reference(b.entries[slot].Load()); entry != 0 && uint32(t.getHash(entry))&splitBit != 0 {
				t.storeEntry(target, b.getSlotTag(slot), entry)
				moved = append(moved, position{b, slot})
			}
		}
	}
	t.bucketCount.Store(number + 1)
	t.moveCount.Add(1)
	for _, original := range moved {
		allocator.MarkWritten(&t.arena.Allocator, original.bucket).setSlot(original.slot, 0, 0)
	}
	t.compactOverflow(source)

	// Buckets split in order, and a split reads the hash of each entry in its source.
	allocator.PrefetchAddress(unsafe.Pointer(target), cacheLineBytes)
	allocator.PrefetchAddress(unsafe.Pointer(source), 2*cacheLineBytes)
	for b := t.getBucket((number + 1) & (splitBit - 1)); b != nil; b = t.getOverflow(b) {
		for slot := range slotsPerBucket {
			if entry := reference(b.entries[slot].Load()); entry != 0 {
				allocator.PrefetchAddress(t.arena.GetAddress(entry), 0)
			}
		}
	}
}

// compactOverflow releases each overflow bucket whose entries fit in its predecessor.
func (t *table) compactOverflow(b *bucket) {
	for next := t.getOverflow(b); next != nil; next = t.getOverflow(b) {
		if bits.OnesCount32(b.matchSlots(0))+bits.OnesCount32(next.matchSlots(0)) < slotsPerBucket {
			b = next
			continue
		}
		for slot := range slotsPerBucket {
			if entry := reference(next.entries[slot].Load()); entry != 0 {
				t.storeEntry(b, next.getSlotTag(slot), entry)
			}
		}
		t.moveCount.Add(1)
		t.arena.RetireBlock(reference(allocator.MarkWritten(&t.arena.Allocator, b).overflow.Swap(next.overflow.Load())), cacheLineBytes)
	}
}
