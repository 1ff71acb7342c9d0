package tables

import (
	"bytes"
	"encoding/binary"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
)

func compareListings(a, b keyspace.Listing) int { return bytes.Compare(a[:], b[:]) }

// JoinListings sets idsByListing for each of listings, which it reorders. It is a merge join with the stored entries,
// in which each side skips to the other's next value. A bucket thus costs no more seeks than the shorter side has values.
func (s *Snapshot) JoinListings(idsByListing map[keyspace.Listing][]model.ID, listings []keyspace.Listing, afterSeek func()) {
	if len(listings) == 0 {
		return
	}
	for _, l := range listings {
		idsByListing[l] = nil
	}
	slices.SortFunc(listings, compareListings)
	target := newListingPrefix(0, listings[0])
	s.SetError(s.Snapshot.SeekKeys(target, func(key []byte) []byte {
		afterSeek()
		if key[0] != keyspace.PrefixListing {
			return nil
		}
		b, stored := parseBucket(key), keyspace.Listing(key[1+bucketLength:])
		position, isRequested := slices.BinarySearchFunc(listings, stored, compareListings)
		if isRequested {
			idsByListing[stored] = append(idsByListing[stored], parseTrailingID(key))
			target = append(append(target[:0], key...), 0)
			return target
		}
		if position == len(listings) {
			b, position = b+1, 0
		}
		target = append(binary.BigEndian.AppendUint64(target[:1], uint64(b)), listings[position][:]...)
		return target
	}))
}
