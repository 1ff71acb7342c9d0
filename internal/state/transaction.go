package state

import (
	"bytes"
	"cmp"
	"slices"

	"polaris.example/grantd/internal/kv"
)

// transaction is the changes of one Apply. Its summary is private until the commit.
type transaction struct {
	view
	// batch receives range deletes directly, so they precede every element of changes.
	batch     kv.Batch
	changes   []change
	recentIDs *recentIDFilter
	// imports is nil until getImports.
	imports *importCache
	// Each is true once that part of summary is a copy that may be modified.
	ownsAccess, ownsEntitlements bool
}

// change sets or deletes one key.
type change struct {
	key, value []byte
	// sequence orders the changes of one key.
	sequence int32
	isDelete bool
}

// put stores a value that later writes of the same transaction can get.
func (t *transaction) put(key []byte, value message) {
	encoded, err := value.MarshalVT()
	t.setError(err)
	t.uncommitted[string(key)] = encoded
	t.addChange(change{key: key, value: encoded})
}

// putKey stores a key without a value. Such keys are only read by scans.
func (t *transaction) putKey(key []byte) { t.addChange(change{key: key}) }

// deleteKey is not visible to get before the commit.
func (t *transaction) deleteKey(key []byte) { t.addChange(change{key: key, isDelete: true}) }

func (t *transaction) addChange(c change) {
	c.sequence = int32(len(t.changes))
	t.changes = append(t.changes, c)
}

// fillBatch adds the changes in key order. Pebble's memtable searches for a key
// from the position of the previous one, so a run of adjacent keys skips the search.
func (t *transaction) fillBatch() {
	slices.SortFunc(t.changes, func(a, b change) int {
		return cmp.Or(bytes.Compare(a.key, b.key), int(a.sequence-b.sequence))
	})
	for _, c := range t.changes {
		if c.isDelete {
			t.batch.Delete(c.key)
		} else {
			t.batch.Set(c.key, c.value)
		}
	}
}
