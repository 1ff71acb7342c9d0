package digestkv

import (
	"bytes"
	"cmp"

	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/tables"
)

// store maintains the digest in memory under every format, so the entry that raises the format needs no scan.
type store struct {
	kv.Store
	contents
	isDigestStored bool
}

func (s *store) NewBatch() kv.Batch {
	return &batch{Batch: s.Store.NewBatch(), store: s, hashesByKey: map[string]uint64{}, storesDigest: s.isDigestStored}
}

type batch struct {
	kv.Batch
	store *store
	// hashesByKey has the present hash of each covered key that was changed or observed, which is 0 for an absent one.
	hashesByKey map[string]uint64
	// digestChange is what the commit adds to the digest.
	digestChange uint64
	storesDigest bool
	// err is the first failure to read a replaced value.
	err error
}

func (b *batch) Set(key, value []byte) {
	if isCovered(key) {
		b.replaceHash(key, hashItem(key, value))
	}
	b.storesDigest = b.storesDigest || bytes.Equal(key, tables.ProgressKey) && requiresDigest(value)
	b.Batch.Set(key, value)
}

func (b *batch) Delete(key []byte) {
	if isCovered(key) {
		b.replaceHash(key, 0)
	}
	b.Batch.Delete(key)
}

func (b *batch) DeleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	for _, r := range listCoveredRanges(keyRange{lower, upper}, nil) {
		for key := range b.hashesByKey {
			if string(r.lower) <= key && key < string(r.upper) {
				b.replaceHash([]byte(key), 0)
			}
		}
		err := b.store.Scan(r.lower, r.upper, func(key, _ []byte) bool {
			if isCovered(key) {
				b.replaceHash(key, 0)
			}
			return true
		})
		b.err = cmp.Or(b.err, err)
	}
	b.Batch.DeleteRange(lower, upper)
}

// ObserveStoredValue implements kv.ReadingBatch.
func (b *batch) ObserveStoredValue(key, value []byte, found bool) {
	if _, isKnown := b.hashesByKey[string(key)]; isKnown || !isCovered(key) {
		return
	}
	var hash uint64
	if found {
		hash = hashItem(key, value)
	}
	b.hashesByKey[string(key)] = hash
}

func (b *batch) replaceHash(key []byte, hash uint64) {
	previousHash, isKnown := b.hashesByKey[string(key)]
	if !isKnown && bytes.Compare(key, b.store.maxKeys[key[0]]) <= 0 {
		value, found, err := b.store.Get(key)
		if b.err = cmp.Or(b.err, err); found {
			previousHash = hashItem(key, value)
		}
	}
	b.store.raiseMaxKey(key)
	b.hashesByKey[string(key)] = hash
	b.digestChange += hash - previousHash
}

func (b *batch) Commit(sync bool) error {
	if b.err != nil {
		return b.err
	}
	digest := b.store.digest + b.digestChange
	if b.storesDigest {
		b.Batch.Set(digestKey, encodeDigest(digest))
	}
	if err := b.Batch.Commit(sync); err != nil {
		return err
	}
	b.store.digest, b.store.isDigestStored = digest, b.storesDigest
	return nil
}
