package tables

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// The path of a grant is fixed at its creation. A dependency ties it to a group or a membership in a way that can change.
// The removal of that target revokes the grant explicitly, unless its request has a replaceable path and another one remains.
// Dependencies are stored in 256 shards, and each change of a shard drops its expired ones.

// MaxShardLength bounds the revocations that derive from one removal.
const MaxShardLength = 8192

// MaxReplaceableShardLength bounds the requests for which one removal searches another path. Further ones get a fixed path.
const MaxReplaceableShardLength = 1024

// DependencyTarget is a group or, unless Member is empty, the direct memberships of a subject or a group's key in it.
type DependencyTarget struct{ Group, Member string }

func (d DependencyTarget) computeHash() uint64 {
	hash := sha256.Sum256([]byte(d.Group + "\x00" + d.Member))
	return binary.BigEndian.Uint64(hash[:])
}

func newDependenciesKey(shard byte) []byte { return []byte{keyspace.PrefixDependencies, shard} }

// getDependencies omits the expired ones, and reports whether there were any.
func (v *View) getDependencies(shard byte) (_ *wire.StoredDependencies, isPruned bool) {
	stored := &wire.StoredDependencies{}
	v.getValue(newDependenciesKey(shard), stored)
	storedCount := len(stored.Dependencies)
	stored.Dependencies = slices.DeleteFunc(stored.Dependencies, func(d *wire.StoredDependencies_Dependency) bool {
		return model.Time(d.ExpiresAtUnixNanos) <= v.Summary.Floor
	})
	return stored, len(stored.Dependencies) < storedCount
}

// DependencyShards has changed shards that are not stored yet.
type DependencyShards map[byte]*wire.StoredDependencies

// loadShard adds the stored shard of hash to shards, unless it is there.
func (v *View) loadShard(shards DependencyShards, hash uint64) {
	if shards[byte(hash)] == nil {
		shards[byte(hash)], _ = v.getDependencies(byte(hash))
	}
}

// loadTargets returns the hashes of each membership and group of path, and adds their stored shards to shards.
func (v *View) loadTargets(shards DependencyShards, path model.Path) (hashes []uint64) {
	for _, id := range path.Memberships {
		membership, _ := v.Grants.FindMembership(id)
		for _, target := range []DependencyTarget{{membership.MemberOf, ""}, {membership.MemberOf, membership.Subject}} {
			hash := target.computeHash()
			v.loadShard(shards, hash)
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// CanAddDependencies reports whether every shard stays within maxLength after AddDependencies with path.
func (v *View) CanAddDependencies(shards DependencyShards, path model.Path, maxLength int) bool {
	hashes := v.loadTargets(shards, path)
	return !slices.ContainsFunc(hashes, func(hash uint64) bool { return len(shards[byte(hash)].Dependencies)+len(hashes) > maxLength })
}

// AddDependencies makes the grant of q, or q itself if it is pending, depend in
// shards on each membership and group of path. It fails if a shard is full.
func (v *View) AddDependencies(shards DependencyShards, q entity.Request, path model.Path) (isAdded bool) {
	return shards.addDependencies(q, v.loadTargets(shards, path)...)
}

// addDependencies takes the hashes of targets whose shards are loaded.
func (shards DependencyShards) addDependencies(q entity.Request, hashes ...uint64) (isAdded bool) {
	id, expiresAt := q.ID, q.ApprovalDeadline
	if q.GrantId != "" {
		id, expiresAt = q.ParseGrantID(), q.ExpiresAt
	}
	for _, hash := range hashes {
		stored := shards[byte(hash)]
		if len(stored.Dependencies) >= MaxShardLength {
			return false
		}
		stored.Dependencies = append(stored.Dependencies, &wire.StoredDependencies_Dependency{
			TargetHash: hash, GrantKey: id.AppendKey(nil), ExpiresAtUnixNanos: int64(model.TimeFromProto(expiresAt)),
		})
	}
	return true
}

// DropPendingDependencies undoes, in shards, AddDependencies for the pending request q and its stored path.
func (t RequestTable) DropPendingDependencies(shards DependencyShards, q entity.Request) {
	t.dropDependencies(shards, q, t.getStoredPath(q, 0))
}

func (t RequestTable) dropDependencies(shards DependencyShards, q entity.Request, path model.Path) {
	for _, hash := range t.view.loadTargets(shards, path) {
		stored := shards[byte(hash)]
		stored.Dependencies = slices.DeleteFunc(stored.Dependencies, func(d *wire.StoredDependencies_Dependency) bool {
			return model.IDFromKey(d.GrantKey) == q.ID
		})
	}
}

// PutDependencies stores shards.
func (w GrantWriter) PutDependencies(shards DependencyShards) {
	t := w.transaction
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		if t.HasRule(migration.AccessEndsWithLastPath) {
			dropDuplicates(shards[shard])
		}
		if len(shards[shard].Dependencies) == 0 {
			t.deleteValue(newDependenciesKey(shard))
		} else {
			t.putValue(newDependenciesKey(shard), shards[shard])
		}
	}
}

// dropDuplicates keeps, of the dependencies of one grant on one target, the one that expires last.
func dropDuplicates(stored *wire.StoredDependencies) {
	compareKeys := func(a, b *wire.StoredDependencies_Dependency) int {
		return cmp.Or(cmp.Compare(a.TargetHash, b.TargetHash), bytes.Compare(a.GrantKey, b.GrantKey))
	}
	slices.SortFunc(stored.Dependencies, func(a, b *wire.StoredDependencies_Dependency) int {
		return cmp.Or(compareKeys(a, b), cmp.Compare(b.ExpiresAtUnixNanos, a.ExpiresAtUnixNanos))
	})
	stored.Dependencies = slices.CompactFunc(stored.Dependencies, func(a, b *wire.StoredDependencies_Dependency) bool {
		return compareKeys(a, b) == 0
	})
}

// RemoveDependencies deletes those on target, and returns the IDs of their grants and pending requests.
func (w GrantWriter) RemoveDependencies(target DependencyTarget) (grantIDs []model.ID) {
	hash := target.computeHash()
	stored, isPruned := w.transaction.getDependencies(byte(hash))
	stored.Dependencies = slices.DeleteFunc(stored.Dependencies, func(d *wire.StoredDependencies_Dependency) bool {
		if d.TargetHash == hash {
			grantIDs = append(grantIDs, model.IDFromKey(d.GrantKey))
		}
		return d.TargetHash == hash
	})
	if isPruned || len(grantIDs) > 0 {
		w.PutDependencies(DependencyShards{byte(hash): stored})
	}
	return grantIDs
}
