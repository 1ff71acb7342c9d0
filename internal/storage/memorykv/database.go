package memorykv

import (
	"bytes"
	"iter"
	"slices"

	"github.com/google/btree"
)

// treeDegree is small because the first write after a clone copies each node on its path.
const treeDegree = 8

// item is a key and its value. Both are immutable.
type item struct{ key, value []byte }

type itemTree = btree.BTreeG[*item]

func newTree() *itemTree {
	return btree.NewG(treeDegree, func(a, b *item) bool { return bytes.Compare(a.key, b.key) < 0 })
}

// undoRecord restores an item, or deletes it if its key did not exist.
type undoRecord struct {
	item    *item
	existed bool
}

// database is the contents of one store.
type database struct {
	tree    *itemTree
	frozen  *itemTree      // an immutable clone of tree; nil if tree has changed since
	undoLog [][]undoRecord // one immutable element per batch that is not durable, oldest first
	open    bool
	corrupt bool
}

func (db *database) applyBatch(changes []change) {
	db.frozen = nil
	undo := make([]undoRecord, 0, len(changes))
	deleteItem := func(target *item) {
		if previous, existed := db.tree.Delete(target); existed {
			undo = append(undo, undoRecord{previous, true})
		}
	}
	for _, change := range changes {
		switch change.kind {
		case changeSet:
			previous, existed := db.tree.ReplaceOrInsert(change.item)
			if !existed {
				previous = change.item
			}
			undo = append(undo, undoRecord{previous, existed})
		case changeDelete:
			deleteItem(change.item)
		case changeDeleteRange:
			var targets []*item
			db.tree.AscendRange(change.item, &item{key: change.item.value}, func(target *item) bool {
				targets = append(targets, target)
				return true
			})
			for _, target := range targets {
				deleteItem(target)
			}
		}
	}
	db.undoLog = append(db.undoLog, undo)
}

// revertBatches undoes the latest batchCount batches and makes the others durable.
func (db *database) revertBatches(batchCount int) {
	for _, undo := range slices.Backward(db.undoLog[len(db.undoLog)-batchCount:]) {
		for _, record := range slices.Backward(undo) {
			if record.existed {
				db.tree.ReplaceOrInsert(record.item)
			} else {
				db.tree.Delete(record.item)
			}
		}
	}
	db.frozen, db.undoLog = nil, nil
}

// snapshot reads a tree that no longer changes.
type snapshot struct{ tree *itemTree }

func (s snapshot) Get(key []byte) ([]byte, bool, error) {
	if stored, found := s.tree.Get(&item{key: key}); found {
		return bytes.Clone(stored.value), true, nil
	}
	return nil, false, nil
}

func (s snapshot) GetEach(keys iter.Seq[[]byte], visit func(key, value []byte) bool) error {
	for key := range keys {
		if stored, found := s.tree.Get(&item{key: key}); found && !visit(key, stored.value) {
			break
		}
	}
	return nil
}

func (s snapshot) SeekKeys(target []byte, visit func(key []byte) []byte) (err error) {
	for target != nil && err == nil {
		lower := target
		target = nil
		err = s.Scan(lower, nil, func(key, _ []byte) bool {
			target = visit(key)
			return false
		})
	}
	return err
}

func (s snapshot) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	s.tree.AscendGreaterOrEqual(&item{key: lower}, func(stored *item) bool {
		return (upper == nil || bytes.Compare(stored.key, upper) < 0) && visit(stored.key, stored.value)
	})
	return nil
}

func (s snapshot) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	visitItem := func(stored *item) bool {
		if upper != nil && bytes.Equal(stored.key, upper) {
			return true
		}
		return bytes.Compare(stored.key, lower) >= 0 && visit(stored.key, stored.value)
	}
	if upper == nil {
		s.tree.Descend(visitItem)
	} else {
		s.tree.DescendLessOrEqual(&item{key: upper}, visitItem)
	}
	return nil
}

func (snapshot) Close() error { return nil }
