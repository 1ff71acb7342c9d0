package pebblekv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// firstManifestName is the only MANIFEST that Pebble makes current before it has synced a second record.
	firstManifestName = "MANIFEST-000001"
	// inspectionCacheSize is small, because an inspection reads each block once.
	inspectionCacheSize = 1 << 20
)

// inspectDatabase verifies what pebble.Open takes on trust, and then calls read with the database in directory.
// It opens that read-only: a writable one deletes the tables that a damaged MANIFEST omits, and compacts wrong tables into valid ones.
func (s *store) inspectDatabase(directory string, read func(*pebble.DB) error) error {
	if err := s.verifyManifest(directory); err != nil {
		return err
	}
	db, err := pebble.Open(directory, s.newInspectionOptions())
	if err != nil {
		return err
	}
	if err = s.verifyTables(db, directory); err == nil {
		err = read(db)
	}
	return errors.Join(err, db.Close())
}

func (s *store) newInspectionOptions() *pebble.Options {
	options := s.newPebbleOptions()
	options.ReadOnly, options.DisableTableStats, options.CacheSize = true, true, inspectionCacheSize
	return options
}

// databaseReader is a kv.SizedReader of a read-only database.
type databaseReader struct{ db *pebble.DB }

func (r databaseReader) Get(key []byte) ([]byte, bool, error) { return getValue(r.db, key) }

func (r databaseReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return scanRange(r.db, lower, upper, false, visit)
}

func (r databaseReader) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return scanRange(r.db, lower, upper, true, visit)
}

func (r databaseReader) EstimateSize(lower, upper []byte) (uint64, error) {
	return r.db.EstimateDiskUsage(lower, upper)
}

// verifyManifest requires the first two records. Pebble takes a damaged record for the end of the file,
// and the first one alone has the tables without their last sequence number. A longer prefix is a valid earlier version.
func (s *store) verifyManifest(directory string) error {
	fs := s.volume.options.FS
	description, err := pebble.Peek(directory, fs)
	if err != nil || !description.Exists || fs.PathBase(description.ManifestFilename) == firstManifestName {
		return err
	}
	file, err := fs.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	records := record.NewReader(file, 0)
	for number := range 2 {
		payload, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, payload)
		}
		if err != nil {
			return fmt.Errorf("read record %d of %s: %w", number+1, fs.PathBase(description.ManifestFilename), err)
		}
	}
	return nil
}

// verifyTables compares each table with its entry in the MANIFEST. Pebble compares only the size,
// and a block's checksum is also valid in another file.
func (s *store) verifyTables(db *pebble.DB, directory string) error {
	view := db.NewSnapshot()
	nextSequence := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	if err := errors.Join(err, view.Close()); err != nil {
		return err
	}
	for _, info := range slices.Concat(levels...) {
		name := info.BackingSSTNum.String() + tableSuffix
		if info.LargestSeqNum >= nextSequence {
			return fmt.Errorf("table %s has sequence number %d, expected one below %d", name, info.LargestSeqNum, nextSequence)
		}
		table, err := s.openTable(s.volume.options.FS.PathJoin(directory, name))
		if err == nil {
			err = errors.Join(verifyPointKeys(table, info), verifyRangeDeletes(table, info), table.Close())
		}
		if err != nil {
			return fmt.Errorf("table %s: %w", name, err)
		}
	}
	return nil
}

func verifyPointKeys(table *sstable.Reader, info pebble.SSTableInfo) error {
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	var first, last pebble.InternalKey
	if found := iterator.First(); found != nil {
		first = found.K.Clone()
		if found = iterator.Last(); found != nil {
			last = found.K.Clone()
		}
	}
	if err := errors.Join(iterator.Error(), iterator.Close()); err != nil {
		return err
	}
	return errors.Join(compareBound("first", first, info.Smallest), compareBound("last", last, info.Largest))
}

// compareBound includes the keys' sequence numbers and kinds. A bound that is a range delete says nothing about point keys.
func compareBound(name string, actual, expected pebble.InternalKey) error {
	isEqual := actual.Trailer == expected.Trailer && bytes.Equal(actual.UserKey, expected.UserKey)
	if isEqual || expected.Kind() == pebble.InternalKeyKindRangeDelete {
		return nil
	}
	return fmt.Errorf("its %s key is %s, but the MANIFEST has %s", name, actual, expected)
}

func verifyRangeDeletes(table *sstable.Reader, info pebble.SSTableInfo) error {
	iterator, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil {
		return err
	}
	if iterator == nil {
		if info.Smallest.Kind() == pebble.InternalKeyKindRangeDelete || info.Largest.Kind() == pebble.InternalKeyKindRangeDelete {
			return fmt.Errorf("it has no range delete, but the MANIFEST has the bounds %s and %s", info.Smallest, info.Largest)
		}
		return nil
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		if span.SmallestSeqNum() < info.SmallestSeqNum || span.LargestSeqNum() > info.LargestSeqNum {
			return fmt.Errorf("it has the range delete %s, but the MANIFEST has sequence numbers %d to %d",
				span, info.SmallestSeqNum, info.LargestSeqNum)
		}
	}
	return err
}
