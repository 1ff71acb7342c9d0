package tables

import (
	"math"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// A pending request also depends on the paths of its approvers. A removal thereby finds the approval while it can
// still tell whether there is a gap, which a second removal or the purge of the membership would hide.

// AddApproverDependencies lets a removal on path find the pending request q, unless shards are too full.
func (t RequestTable) AddApproverDependencies(shards DependencyShards, q entity.Request, path model.Path) {
	if t.view.HasRule(migration.ApprovalsFollowTheirApprovers) && t.view.CanAddDependencies(shards, path, MaxReplaceableShardLength) {
		t.view.AddDependencies(shards, q, path)
	}
}

// DropApproverDependencies undoes AddApproverDependencies for each approval of q. It can also drop those of the requester.
func (t RequestTable) DropApproverDependencies(shards DependencyShards, q entity.Request) {
	if t.view.HasRule(migration.ApprovalsFollowTheirApprovers) {
		for _, stored := range q.Stored.Approvals {
			t.dropDependencies(shards, q, t.getPath("", stored.PathKeys, 0))
		}
	}
}

// HasPathEndedEarlier reports whether a write before the removal of target, even one of the same log entry, has revoked a membership
// of pathKeys. That removal has revoked removedIDs, unless target is a group.
func (t RequestTable) HasPathEndedEarlier(pathKeys [][]byte, target DependencyTarget, removedIDs []model.ID) bool {
	return t.view.HasRule(migration.ApprovalsFollowTheirApprovers) && slices.ContainsFunc(pathKeys, func(key []byte) bool {
		membership, _ := t.view.Grants.FindMembership(entity.ParseOptionalID(key))
		endsWithGroup := target.Member == "" && membership.Subject == model.GetGroupKey(target.Group) && membership.RevokedIndex == 0
		return t.view.Grants.GetRevokedIndex(membership.ID) != 0 && !endsWithGroup && !slices.Contains(removedIDs, membership.ID)
	})
}

// MoveApprovals gives the present path of its approver, in memory, to each approval of q whose stored path has ended without a gap.
// It accompanies the removal of target, which has revoked removedIDs unless target is a group.
func (t RequestTable) MoveApprovals(
	shards DependencyShards, q entity.Request, target DependencyTarget, removedIDs []model.ID,
) (hasMoved bool) {
	if !t.view.HasRule(migration.ApprovalsFollowTheirApprovers) {
		return false
	}
	for _, approval := range q.Approvals {
		stored := findStoredApproval(q, approval)
		isValidBefore := func(logIndex uint64) bool {
			return t.getPath(approval.StoredGroup, stored.PathKeys, logIndex).ExpiresAt > t.view.Summary.Floor
		}
		if approval.StoredGroup == "" || stored == nil || isValidBefore(math.MaxUint64) ||
			(!isValidBefore(t.view.Summary.Index) || t.HasPathEndedEarlier(stored.PathKeys, target, removedIDs)) &&
				t.hasApproverLeftGroup(approval, stored) {
			continue
		}
		if present, isMember := t.view.Groups.FindPathAtFloor(approval.Subject, approval.StoredGroup); isMember {
			stored.PathKeys, hasMoved = entity.EncodeIDs(present.Memberships), true
			t.AddApproverDependencies(shards, q, present)
		}
	}
	return hasMoved
}

// IsPathUnaffected reports whether a removal that has found the pending request q concerns only its approvers.
func (t RequestTable) IsPathUnaffected(q entity.Request) bool {
	return t.view.HasRule(migration.ApprovalsFollowTheirApprovers) && t.getStoredPath(q, math.MaxUint64).ExpiresAt > t.view.Summary.Floor
}

// RestoreDependency undoes RemoveDependencies for the pending request q, if a valid path of its requester or of an approver
// still passes through target. The removal of one owner's membership leaves the others of that member.
func (t RequestTable) RestoreDependency(shards DependencyShards, q entity.Request, target DependencyTarget) {
	if !t.view.HasRule(migration.ApprovalsFollowTheirApprovers) || target.Member == "" {
		return
	}
	isTarget := func(id model.ID) bool {
		membership, _ := t.view.Grants.FindMembership(id)
		return membership.MemberOf == target.Group && membership.Subject == target.Member
	}
	needsTarget := func(path model.Path) bool {
		return path.ExpiresAt > t.view.Summary.Floor && slices.ContainsFunc(path.Memberships, isTarget)
	}
	isApproverOnTarget := func(stored *wire.StoredApproval) bool {
		return needsTarget(t.getPath("", stored.PathKeys, math.MaxUint64))
	}
	if needsTarget(t.getStoredPath(q, math.MaxUint64)) || slices.ContainsFunc(q.Stored.Approvals, isApproverOnTarget) {
		hash := target.computeHash()
		t.view.loadShard(shards, hash)
		shards.addDependencies(q, hash)
	}
}
