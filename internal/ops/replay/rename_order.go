package replay

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// Exports can be replayed in any order, and can be of different histories. So that none restores an earlier name, a run lists
// in its receipts the position of each renamed entry's last version. That key is the entry's hash, followed by the position.
// A history with a data loss can have a group under another ID, so its released group names get such keys too.
// So does the last put of each deny rule, which an earlier version must not replace.

const entryHashLength = 8

func hashEntry(entry *pb.DirectoryEntry) uint64 {
	hash := sha256.Sum256(fmt.Append(nil, entry.Kind, " ", entry.EntryId))
	return binary.BigEndian.Uint64(hash[:])
}

func hashGroupName(name string) uint64 {
	hash := sha256.Sum256([]byte("group name " + model.LowercaseASCII(name)))
	return binary.BigEndian.Uint64(hash[:])
}

func hashRuleName(name string) uint64 {
	hash := sha256.Sum256([]byte("deny rule " + name))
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

// findReleasedGroupNames returns, by hashGroupName, the last position at which a group had a name that it no longer has.
func (h *lostHistory) findReleasedGroupNames() map[uint64]uint64 {
	positions := map[uint64]uint64{}
	for _, version := range h.groupVersions {
		hash := hashGroupName(version.Name)
		if h.deletedGroupIDs[version.EntryId] || hashGroupName(h.lastVersions[hashEntry(version.DirectoryEntry)].Name) != hash {
			positions[hash] = version.position
		}
	}
	return positions
}

// listRenameKeys includes the entries of entriesBeforeLoss, whose first lost version can be a rename to the cluster's name.
func (h *lostHistory) listRenameKeys(entriesBeforeLoss map[uint64]*pb.DirectoryEntry) (keys []writeKey) {
	positions := map[uint64]uint64{}
	if h.hasDataLoss {
		positions = h.findReleasedGroupNames()
	}
	for hash, last := range h.lastVersions {
		if last.isRenamed || entriesBeforeLoss[hash] != nil {
			positions[hash] = last.position
		}
	}
	for name, position := range h.rulePositions {
		positions[hashRuleName(name)] = position
	}
	for _, hash := range slices.Sorted(maps.Keys(positions)) {
		keys = append(keys, writeKey(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, hash), positions[hash])))
	}
	return keys
}

// addRenameKey takes any key of a receipt. That of a write matches no entry.
func (h *ownHistory) addRenameKey(key writeKey) {
	hash := binary.BigEndian.Uint64(key[:])
	h.renamePositions[hash] = max(h.renamePositions[hash], binary.BigEndian.Uint64(key[entryHashLength:]))
}
