package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"polaris.example/grantd/internal/state/kv"
)

// transaction is the changes of one Apply. Its summary is private until the commit.
type transaction struct {
	*storeReader
	*workspace
	cluster clusterWriter
	// batch receives range deletes directly, so they precede every element of changes.
	batch            kv.Batch
	imports          importTable
	costs            []WriteCost
	recentOperations *recentOperations
	// writerStepCount is the last result of index.GetWriterStepCount.
	writerStepCount int
	// Each is true once that part of summary is a copy that may be modified.
	ownsAccess, ownsEntitlements bool
}

// change sets or deletes one key.
type change struct {
	key, value []byte
	isDelete   bool
}

// changeRank orders most changes without a read of their keys, and is cheaper to move than a change.
type changeRank struct {
	// high and low are the first 16 bytes of the key, padded with zeros.
	high, low uint64
	// position is that in workspace.changes. It also orders the changes of one key.
	position int
}

// newTransaction returns a transaction on a copy of the summary. It invalidates the previous one.
func (m *Machine) newTransaction() *transaction {
	m.workspace.reset()
	t := &transaction{
		storeReader: newStoreReader(m.store, m.recordedIndex, new(*m.GetSummary())),
		workspace:   m.workspace,
		batch:       m.store.NewBatch(),
	}
	t.uncommitted, t.cluster = m.workspace.values, clusterWriter{t}
	t.imports.transaction = t
	t.recentOperations = m.recentOperations
	return t
}

// encodeValue returns bytes that are valid until the transaction ends.
func (t *transaction) encodeValue(value message) []byte {
	encoded := t.bytes.allocateElements(value.SizeVT())
	_, err := value.MarshalToSizedBufferVT(encoded)
	t.setError(err)
	return encoded
}

// putValue stores a value that later writes of the same transaction can get.
func (t *transaction) putValue(key []byte, value message) {
	added := t.addChange(key, t.encodeValue(value))
	t.uncommitted[unsafe.String(unsafe.SliceData(added.key), len(added.key))] = added.value
}

// putKey stores a key without a value. Such keys are only read by scans.
func (t *transaction) putKey(key []byte) {
	if key[0] == prefixListing {
		t.summary.buckets.addBucket(parseBucket(key))
	}
	t.addChange(key, nil)
}

// deleteKey is not visible to getValue before the commit.
func (t *transaction) deleteKey(key []byte) { t.addChange(key, nil).isDelete = true }

// deleteValue is a deleteKey that later writes of the same transaction see.
func (t *transaction) deleteValue(key []byte) {
	t.deleteKey(key)
	t.uncommitted[string(key)] = []byte(deletedValue)
}

// addChange copies key, so that the caller can build it on the stack, and retains value.
func (t *transaction) addChange(key, value []byte) *change {
	t.meter.countAccess(stepsPerChange, value)
	t.changes = append(t.changes, change{key: t.copyBytes(key), value: value})
	return &t.changes[len(t.changes)-1]
}

// fillBatch adds the changes in key order. Pebble's memtable searches for a key
// from the position of the previous one, so a run of adjacent keys skips the search.
func (t *transaction) fillBatch() {
	t.ranks = t.ranks[:0]
	for position := range t.changes {
		var prefix [16]byte
		copy(prefix[:], t.changes[position].key)
		t.ranks = append(t.ranks, changeRank{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), position})
	}
	slices.SortFunc(t.ranks, func(a, b changeRank) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		}
		if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Or(bytes.Compare(t.changes[a.position].key, t.changes[b.position].key), a.position-b.position)
	})
	for _, rank := range t.ranks {
		if c := &t.changes[rank.position]; c.isDelete {
			t.batch.Delete(c.key)
		} else {
			t.batch.Set(c.key, c.value)
		}
	}
}
