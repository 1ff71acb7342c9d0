package access

import (
	"hash/maphash"
	"maps"
	"slices"
)

var shardSeed = maphash.MakeSeed()

// nameSet is a set whose copies share their shards, so a change copies only one. Every offboarding adds a suspended subject
// permanently, and Apply would otherwise copy all of them for the next.
type nameSet [256]map[string]struct{}

func (s *nameSet) getShard(name string) *map[string]struct{} {
	return &s[maphash.String(shardSeed, name)%uint64(len(s))]
}

func (s *nameSet) containsName(name string) bool {
	_, exists := (*s.getShard(name))[name]
	return exists
}

// cloneShard must precede a change of name in a set that has been copied.
func (s *nameSet) cloneShard(name string) {
	shard := s.getShard(name)
	*shard = maps.Clone(*shard)
}

func (s *nameSet) addName(name string) {
	shard := s.getShard(name)
	if *shard == nil {
		*shard = map[string]struct{}{}
	}
	(*shard)[name] = struct{}{}
}

func (s *nameSet) removeName(name string) { delete(*s.getShard(name), name) }

// listNames returns the names in lexical order.
func (s *nameSet) listNames() (names []string) {
	for _, shard := range s {
		names = slices.AppendSeq(names, maps.Keys(shard))
	}
	slices.Sort(names)
	return names
}
