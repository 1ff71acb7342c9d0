package access

import (
	"hash/maphash"
	"maps"
)

const shardCount = 256

var shardSeed = maphash.MakeSeed()

// shardedMap is a map whose copies share their shards, so a change copies only one. Suspensions and revoked
// certificates accumulate, and Apply would otherwise copy all of them for each change of the policy. The zero value is empty.
type shardedMap[Key comparable, Value any] struct {
	shards [shardCount]map[Key]Value
	// isOwned is true for the shards that no earlier copy has.
	isOwned [shardCount]bool
}

func getShardIndex[Key comparable](key Key) uint64 {
	return maphash.Comparable(shardSeed, key) % shardCount
}

// markShared must follow the copying of a map, whose original is not changed any more.
func (m *shardedMap[Key, Value]) markShared() { clear(m.isOwned[:]) }

// getValue returns the zero value for a missing key.
func (m *shardedMap[Key, Value]) getValue(key Key) Value { return m.shards[getShardIndex(key)][key] }

func (m *shardedMap[Key, Value]) getMutableShard(key Key) map[Key]Value {
	index := getShardIndex(key)
	if m.shards[index] == nil {
		m.shards[index] = map[Key]Value{}
	} else if !m.isOwned[index] {
		m.shards[index] = maps.Clone(m.shards[index])
	}
	m.isOwned[index] = true
	return m.shards[index]
}

func (m *shardedMap[Key, Value]) setValue(key Key, value Value) { m.getMutableShard(key)[key] = value }

func (m *shardedMap[Key, Value]) deleteKey(key Key) { delete(m.getMutableShard(key), key) }

// walkKeys is an iter.Seq of the keys, in no order.
func (m *shardedMap[Key, Value]) walkKeys(yield func(Key) bool) {
	for _, shard := range &m.shards {
		for key := range shard {
			if !yield(key) {
				return
			}
		}
	}
}
