package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/keyspace"
)

func newOwnedItemKey(item string) []byte { return []byte(string(keyspace.PrefixOwnedItem) + item) }

// GetOwner returns "" for an item without an owner.
func GetOwner(view *View, item string) string {
	var stored pb.OwnedItem
	view.getValue(newOwnedItemKey(item), &stored)
	return stored.Owner
}

// ScanOwnedItems visits the items that follow after.
func ScanOwnedItems(view *Snapshot, after string, visit func(*pb.OwnedItem) bool) {
	view.scanRange(getKeyAfter(newOwnedItemKey(after)), []byte{keyspace.PrefixOwnedItem + 1}, func(key, value []byte) bool {
		stored := &pb.OwnedItem{}
		return view.decodeValue(key, value, stored) && visit(stored)
	})
}

// PutOwner releases item if owner is empty.
func PutOwner(t *Transaction, item, owner string) {
	if owner == "" {
		t.deleteValue(newOwnedItemKey(item))
	} else {
		t.putValue(newOwnedItemKey(item), &pb.OwnedItem{Item: item, Owner: owner})
	}
}
