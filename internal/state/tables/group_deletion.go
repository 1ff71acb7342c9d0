package tables

import (
	"cmp"
	"math"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// GroupDeletionFinder finds the deletion of the group that a membership belongs to. The record of a name
// describes only its latest group, so the finder reads the stored revocations of group keys for the earlier ones.
// It scans the store, so apply must not use it.
type GroupDeletionFinder struct {
	view *View
	// group is the record that was read last.
	group *pb.Group
	// deletionsByGroup has the ID that each stored deletion took. It is nil until the first scan.
	deletionsByGroup map[string][]model.ID
}

// NewGroupDeletionFinder returns a finder that is valid as long as view.
func NewGroupDeletionFinder(view *View) *GroupDeletionFinder { return &GroupDeletionFinder{view: view} }

// FindDeletion returns an ID with the log index that deleted the group of membership, or the zero ID if that group exists.
// The ID has the position of the deletion if the same log entry revoked membership.
func (f *GroupDeletionFinder) FindDeletion(membership entity.Grant) model.ID {
	if f.group.GetName() != membership.MemberOf {
		f.group = f.view.Groups.GetGroup(membership.MemberOf)
	}
	group, revokedIndex := f.group, f.view.Grants.GetRevokedIndex(membership.ID)
	logIndex := group.DeletedIndex
	if membership.ID.GetIndex() < group.CreatedIndex {
		logIndex = group.CreatedIndex // Before Format6, a deletion is reclaimed before its memberships. The reuse is its upper bound.
	}
	// A name is reused only after its memberships have ended, so the present group owns any that outlasted its creation.
	mayPrecedeReuse := membership.ID.GetIndex() < group.CreatedIndex || revokedIndex == group.CreatedIndex
	var stored model.ID
	if mayPrecedeReuse || logIndex != 0 && logIndex == revokedIndex {
		stored = f.findStoredDeletion(membership)
	}
	return cmp.Or(stored, model.IDFromParts(logIndex<<model.PositionBits, 0))
}

// findStoredDeletion returns the first deletion of the name of membership's group that follows membership, or the zero ID.
func (f *GroupDeletionFinder) findStoredDeletion(membership entity.Grant) (first model.ID) {
	if f.deletionsByGroup == nil {
		f.deletionsByGroup = map[string][]model.ID{}
		f.view.scanPrefix([]byte{keyspace.PrefixSubjectRevocation}, func(key, value []byte) bool {
			var revocation wire.StoredSubjectRevocation
			isDecoded := f.view.decodeValue(key, value, &revocation)
			if group, isGroup := model.ParseGroupKey(revocation.Subject); isGroup {
				f.deletionsByGroup[group] = append(f.deletionsByGroup[group], parseTrailingID(key))
			}
			return isDecoded
		})
	}
	firstSequence := uint64(math.MaxUint64)
	for _, id := range f.deletionsByGroup[membership.MemberOf] {
		if sequence := id.GetSequence(); membership.ID.GetSequence() <= sequence && sequence < firstSequence {
			first, firstSequence = id, sequence
		}
	}
	return first
}
