package tables

import (
	"bytes"

	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
)

const (
	// A generation ends at cacheBytesPerGeneration, of which each key takes cacheEntryBytes beside its length and that of its value.
	cacheBytesPerGeneration = 2 << 20
	cacheEntryBytes         = 64
)

// readCache keeps the grants and quotas that recent transactions have read, because a delegator repeats the same
// parents and its own quota. It changes no result. journal/decisions/write-path.md has the measurements.
type readCache struct {
	kv.Reader
	// generations, the newer first, have the committed value of each of their keys. No key is in both.
	generations [2]map[string][]byte
	newerBytes  int
}

func newReadCache(store kv.Reader) *readCache {
	return &readCache{Reader: store, generations: [2]map[string][]byte{{}, {}}}
}

// isCacheable excludes every prefix that is deleted by range.
func isCacheable(key []byte) bool {
	return key[0] == keyspace.PrefixGrant || key[0] == keyspace.PrefixQuota
}

// Get returns a value that the caller must not modify.
func (c *readCache) Get(key []byte) (value []byte, found bool, err error) {
	if !isCacheable(key) {
		return c.Reader.Get(key)
	}
	if value, found = c.generations[0][string(key)]; found {
		return value, true, nil
	}
	if value, found = c.generations[1][string(key)]; found {
		delete(c.generations[1], string(key))
	} else if value, found, err = c.Reader.Get(key); !found {
		return nil, false, err
	}
	c.addValue(key, value)
	return value, true, nil
}

func (c *readCache) addValue(key, value []byte) {
	if c.newerBytes >= cacheBytesPerGeneration {
		clear(c.generations[1])
		c.generations[0], c.generations[1], c.newerBytes = c.generations[1], c.generations[0], 0
	}
	c.generations[0][string(key)] = value
	c.newerBytes += len(key) + len(value) + cacheEntryBytes
}

// observeChange precedes the commit of committed. A failed commit ends all transactions.
// A changed grant is seldom read again, but a quota is.
func (c *readCache) observeChange(committed *change) {
	if !isCacheable(committed.key) {
		return
	}
	for _, generation := range c.generations {
		delete(generation, string(committed.key))
	}
	if committed.key[0] == keyspace.PrefixQuota && !committed.isDelete {
		c.addValue(committed.key, bytes.Clone(committed.value))
	}
}
