package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
)

// putTombstone precedes the removal of g. The next run of g's owner would otherwise take the revoked item for a new one.
// Only an admin can create an owner's lock, so a label that no run uses leaves no tombstone, which nothing would delete.
func (p purger) putTombstone(g entity.Grant) {
	// Replicas reclaim an expired record at different times.
	if g.Owner == "" || !p.HasRule(migration.PurgeLeavesTombstones) || g.GetValidity().ExpiresAt <= p.Summary.Floor ||
		g.GetRevocationCause(p.Grants.GetRevokedIndex(g.ID)) != pb.RevocationCause_REVOCATION_CAUSE_UNSPECIFIED {
		return
	}
	change, id := g.FillChange(&pb.Change{}, pb.Change_GRANT_REVOKED), g.ID.String()
	if g.MemberOf != "" {
		change, id = g.ToMembershipChange(pb.Change_MEMBER_REMOVED), entity.MembershipIDKind.FormatID(g.ID)
	}
	hasLostGroup := slices.ContainsFunc([]string{change.Group, change.MemberGroup}, func(name string) bool {
		if name == "" {
			return false
		}
		group := p.Groups.GetGroup(name)
		return group.DeletedIndex != 0 || group.CreatedIndex > g.ID.GetIndex()
	})
	if !hasLostGroup && GetOwner(p.View, entity.NewLockKey(g.Owner)) != "" &&
		GetOwner(p.View, entity.NewMarkerKey(g.Owner, entity.EndedMarker, id)) == "" {
		tombstone := entity.NewTombstone(g.Owner, change, g.ID.GetIndex())
		tombstone.NotBefore, tombstone.DelegationDepth = g.GetValidity().NotBefore, int(g.DelegationDepth)
		PutOwner(p.Transaction, tombstone.GetKey(), entity.TombstoneMarker)
	}
}
