package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// Exports can be replayed in any order, and can be of different histories. So that none restores an earlier name, a run lists
// in its receipts the position of each renamed entry's last version. That key is the entry's hash, followed by the position.

const entryHashLength = 8

func hashEntry(entry *pb.DirectoryEntry) uint64 {
	hash := sha256.Sum256(fmt.Append(nil, entry.Kind, " ", entry.EntryId))
	return binary.BigEndian.Uint64(hash[:])
}

// lastVersion is the last lost version of a SCIM entry.
type lastVersion struct {
	*pb.DirectoryEntry
	// position is the floor of its record in nanoseconds, raised as far as necessary to order the versions of one export.
	position uint64
	// isRenamed is true if the cluster or an earlier version has the same target under another name.
	isRenamed bool
}

func (h *lostHistory) addVersion(entry *pb.DirectoryEntry) {
	h.position++
	previous := h.lastVersions[hashEntry(entry)]
	isRenamed := previous.isRenamed || previous.GetTarget() == entry.Target && previous.GetName() != entry.Name
	h.lastVersions[hashEntry(entry)] = lastVersion{entry, h.position, isRenamed}
}

// beginRename returns false if an earlier run has repeated a later version of entry than the export has.
func (r *replay) beginRename(entry *pb.DirectoryEntry) bool {
	last := r.lost.lastVersions[hashEntry(entry)]
	last.isRenamed = true
	r.lost.lastVersions[hashEntry(entry)] = last
	return last.position >= r.own.renamePositions[hashEntry(entry)]
}

func (h *lostHistory) listRenameKeys() (keys []writeKey) {
	for _, hash := range slices.Sorted(maps.Keys(h.lastVersions)) {
		if last := h.lastVersions[hash]; last.isRenamed {
			keys = append(keys, writeKey(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, hash), last.position)))
		}
	}
	return keys
}

// addRenameKey takes any key of a receipt. That of a write matches no entry.
func (h *ownHistory) addRenameKey(key writeKey) {
	hash := binary.BigEndian.Uint64(key[:])
	h.renamePositions[hash] = max(h.renamePositions[hash], binary.BigEndian.Uint64(key[entryHashLength:]))
}
