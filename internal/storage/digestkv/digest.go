// Package digestkv keeps a digest of a state store's contents in that store. It detects damage that
// leaves every checksum valid, such as a table with earlier contents, or a store that mixes two versions.
//
// The digest is the sum of a hash of each covered key and its value, so a commit updates it from its own changes.
// It differs between replicas with the pace of reclamation. journal/bugs/stale-table.md has the design.
package digestkv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// digestKey exists from migration.Format4 on. An earlier release would change the state without it.
var digestKey = []byte{keyspace.PrefixMetadata, 'd'}

// excludedPrefixes are deleted by range. Covering them would make each such delete read all that it removes.
var excludedPrefixes = []byte{
	keyspace.PrefixListing, keyspace.PrefixImport, keyspace.PrefixRevokedSubject, keyspace.PrefixSecurityAudit,
	keyspace.PrefixAudit, keyspace.PrefixObservation, keyspace.PrefixOutcome, keyspace.PrefixExpiry,
}

func isCovered(key []byte) bool {
	return len(key) > 0 && bytes.IndexByte(excludedPrefixes, key[0]) < 0 && !bytes.Equal(key, digestKey)
}

func hashItem(key, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.Hash(key)) }

// keyRange is [lower, upper). A nil bound is unlimited.
type keyRange struct{ lower, upper []byte }

// listCoveredRanges returns the parts of r outside of excludedPrefixes in ascending order, also divided at splitKeys.
func listCoveredRanges(r keyRange, splitKeys [][]byte) (ranges []keyRange) {
	bounds := slices.Clone(splitKeys)
	for _, prefix := range excludedPrefixes {
		bounds = append(bounds, []byte{prefix}, []byte{prefix + 1})
	}
	slices.SortFunc(bounds, bytes.Compare)
	for _, bound := range bounds {
		if bytes.Compare(r.lower, bound) < 0 && (r.upper == nil || bytes.Compare(bound, r.upper) < 0) {
			ranges, r.lower = append(ranges, keyRange{r.lower, bound}), bound
		}
	}
	return slices.DeleteFunc(append(ranges, r), func(part keyRange) bool { return len(part.lower) > 0 && !isCovered(part.lower[:1]) })
}

// contents describes the covered keys of a store, or of a range.
type contents struct {
	digest uint64
	// maxKeys has an upper bound of the existing keys for each first byte. Most writes append, and so need no read.
	maxKeys [256][]byte
}

func (c *contents) raiseMaxKey(key []byte) {
	if maxKey := &c.maxKeys[key[0]]; bytes.Compare(key, *maxKey) > 0 {
		*maxKey = append((*maxKey)[:0], key...)
	}
}

func (c *contents) addItem(key, value []byte) {
	c.digest += hashItem(key, value)
	c.raiseMaxKey(key)
}

func (c *contents) addContents(other *contents) {
	c.digest += other.digest
	for _, key := range &other.maxKeys {
		if key != nil {
			c.raiseMaxKey(key)
		}
	}
}

// scanContents reads the covered keys in ranges, on up to workerCount goroutines.
func scanContents(reader kv.Reader, ranges []keyRange, workerCount int) (total contents, err error) {
	parts := make([]contents, workerCount)
	var group errgroup.Group
	for worker := range parts {
		part := &parts[worker]
		addItem := func(key, value []byte) bool {
			if isCovered(key) {
				part.addItem(key, value)
			}
			return true
		}
		group.Go(func() (err error) {
			for position := worker; position < len(ranges) && err == nil; position += workerCount {
				err = reader.Scan(ranges[position].lower, ranges[position].upper, addItem)
			}
			return err
		})
	}
	err = group.Wait()
	for worker := range parts {
		total.addContents(&parts[worker])
	}
	return total, err
}

// requiresDigest takes the value of tables.ProgressKey. The state machine reports one that cannot be decoded.
func requiresDigest(encodedProgress []byte) bool {
	var progress wire.StoredProgress
	return progress.UnmarshalVT(encodedProgress) == nil && migration.DecodeFormat(progress.ClusterFormat) >= migration.Format4
}

// compareDigest reports whether reader has a stored digest, and returns kv.ErrCorrupt unless that equals computed.
func compareDigest(reader kv.Reader, computed uint64) (isStored bool, err error) {
	progress, _, err := reader.Get(tables.ProgressKey)
	if err != nil {
		return false, err
	}
	stored, isStored, err := reader.Get(digestKey)
	if err == nil && (isStored || requiresDigest(progress)) && !bytes.Equal(stored, encodeDigest(computed)) {
		err = fmt.Errorf("%w: the state's keys have digest %016x, but the stored digest is [%x]", kv.ErrCorrupt, computed, stored)
	}
	return isStored, err
}

func encodeDigest(digest uint64) []byte { return binary.BigEndian.AppendUint64(nil, digest) }

// VerifyDigest returns kv.ErrCorrupt unless an immutable state matches its digest. It makes one call of reader at a time.
func VerifyDigest(reader kv.Reader) error {
	scanned, err := scanContents(reader, listCoveredRanges(keyRange{}, nil), 1)
	if err == nil {
		_, err = compareDigest(reader, scanned.digest)
	}
	return err
}

// maxWorkerCount bounds the goroutines of OpenStore.
const maxWorkerCount = 8

// OpenStore verifies the state in base, and returns a store that maintains its digest and through
// which all later writes must go. Only one batch may be in use at a time. After an error, base remains open.
//
// grantScan may be nil. If it has read all grants, they are not read again, and the verification covers what it has passed on.
func OpenStore(base kv.Store, grantScan *GrantScan) (_ kv.Store, err error) {
	s := &store{Store: base}
	if grantScan.isComplete() {
		ranges := slices.Concat(
			listCoveredRanges(keyRange{upper: grantRange.lower}, nil),
			listCoveredRanges(keyRange{lower: grantRange.upper}, nil),
		)
		s.contents, err = scanContents(base, ranges, min(runtime.GOMAXPROCS(0), maxWorkerCount))
		s.addContents(&grantScan.contents)
	} else {
		s.contents, err = scanAllContents(base)
	}
	if err != nil {
		return nil, err
	}
	if s.isDigestStored, err = compareDigest(base, s.digest); err != nil {
		return nil, err
	}
	return s, nil
}

func scanAllContents(base kv.Store) (contents, error) {
	splitKeys, err := tables.ListGrantSplitKeys(base)
	if err != nil {
		return contents{}, err
	}
	return scanContents(base, listCoveredRanges(keyRange{}, splitKeys), min(runtime.GOMAXPROCS(0), maxWorkerCount, len(splitKeys)))
}

// LoadDigest returns the digest that is stored in reader, or 0 if there is none.
func LoadDigest(reader kv.Reader) (uint64, error) {
	stored, _, err := reader.Get(digestKey)
	if len(stored) != len(encodeDigest(0)) {
		return 0, err
	}
	return binary.BigEndian.Uint64(stored), err
}
