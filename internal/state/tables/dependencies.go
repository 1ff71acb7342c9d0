package tables

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// The path of a grant is fixed at its creation. A dependency is a later one on a group or a membership, whose removal
// revokes the grant explicitly. Dependencies are stored in 256 shards, and each change of a shard drops its expired ones.

// maxShardLength bounds the revocations that derive from one removal.
const maxShardLength = 8192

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

// AddDependencies makes the active request q depend, in shards, on each membership and group of path. It fails if a shard is full.
func (v *View) AddDependencies(shards DependencyShards, q entity.Request, path model.Path) (isAdded bool) {
	for _, id := range path.Memberships {
		membership, _ := v.Grants.FindMembership(id)
		for _, target := range []DependencyTarget{{membership.MemberOf, ""}, {membership.MemberOf, membership.Subject}} {
			hash := target.computeHash()
			if shards[byte(hash)] == nil {
				shards[byte(hash)], _ = v.getDependencies(byte(hash))
			}
			stored := shards[byte(hash)]
			if len(stored.Dependencies) >= maxShardLength {
				return false
			}
			stored.Dependencies = append(stored.Dependencies, &wire.StoredDependencies_Dependency{
				TargetHash: hash, GrantKey: q.ParseGrantID().AppendKey(nil), ExpiresAtUnixNanos: int64(model.TimeFromProto(q.ExpiresAt)),
			})
		}
	}
	return true
}

// PutDependencies stores shards.
func (t *Transaction) PutDependencies(shards DependencyShards) {
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		if len(shards[shard].Dependencies) == 0 {
			t.deleteValue(newDependenciesKey(shard))
		} else {
			t.putValue(newDependenciesKey(shard), shards[shard])
		}
	}
}

// RemoveDependencies deletes those on target, and returns the IDs of their grants.
func (t *Transaction) RemoveDependencies(target DependencyTarget) (grantIDs []model.ID) {
	hash := target.computeHash()
	stored, isPruned := t.getDependencies(byte(hash))
	stored.Dependencies = slices.DeleteFunc(stored.Dependencies, func(d *wire.StoredDependencies_Dependency) bool {
		if d.TargetHash == hash {
			grantIDs = append(grantIDs, model.IDFromKey(d.GrantKey))
		}
		return d.TargetHash == hash
	})
	if isPruned || len(grantIDs) > 0 {
		t.PutDependencies(DependencyShards{byte(hash): stored})
	}
	return grantIDs
}
