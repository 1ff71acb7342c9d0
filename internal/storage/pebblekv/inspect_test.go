package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
)

func flushValue(t *testing.T, store kv.Store, value string) {
	t.Helper()
	batch := store.NewBatch()
	batch.Set([]byte("key"), []byte(value))
	testutil.RequireNoError(t, errors.Join(batch.Commit(false), store.Flush()))
}

// readNewestFile returns the file of store "a" with the highest name that matches pattern.
func readNewestFile(t *testing.T, directory, pattern string) (path string, contents []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "a", pattern))
	testutil.RequireNoError(t, err)
	contents, err = os.ReadFile(slices.Max(paths))
	testutil.RequireNoError(t, err)
	return slices.Max(paths), contents
}

// openRestartedStore returns a store with two tables of one size, of which its MANIFEST's first record has the earlier.
func openRestartedStore(t *testing.T, directory string) (volume *Volume, store kv.Store, earlierTable []byte) {
	volume, store = openTestStore(t, directory, Options{}, kv.ProfileState)
	flushValue(t, store, "allowed")
	_, earlierTable = readNewestFile(t, directory, "*.sst")
	testutil.RequireNoError(t, store.Close())
	store, err := volume.Open("a", kv.ProfileState)
	testutil.RequireNoError(t, err)
	flushValue(t, store, "revoked")
	return volume, store, earlierTable
}

// findSecondRecord returns the offset of that record's payload. A header is a checksum (4 bytes), a size (2) and a type (1).
func findSecondRecord(manifest []byte) int {
	const headerSize = 7
	return 2*headerSize + int(binary.LittleEndian.Uint16(manifest[4:]))
}

func damageSecondRecord(contents []byte) []byte {
	contents[findSecondRecord(contents)] ^= 1
	return contents
}

func TestDamageWithValidTableChecksumsIsCorruption(t *testing.T) {
	for name, damage := range map[string]struct {
		pattern         string
		replaceContents func(contents, earlierTable []byte) []byte
	}{
		"bit in the MANIFEST": {"MANIFEST-*", func(contents, _ []byte) []byte { return damageSecondRecord(contents) }},
		"truncated MANIFEST":  {"MANIFEST-*", func(contents, _ []byte) []byte { return contents[:findSecondRecord(contents)] }},
		"empty MANIFEST":      {"MANIFEST-*", func(_, _ []byte) []byte { return nil }},
		"earlier table": {"*.sst", func(contents, earlierTable []byte) []byte {
			testutil.RequireEqual(t, "size of the earlier table", len(earlierTable), len(contents))
			return earlierTable
		}},
	} {
		for _, isRunning := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/running=%t", name, isRunning), func(t *testing.T) {
				directory := t.TempDir()
				volume, store, earlierTable := openRestartedStore(t, directory)
				if !isRunning {
					testutil.RequireNoError(t, store.Close())
				}
				path, contents := readNewestFile(t, directory, damage.pattern)
				testutil.RequireNoError(t, os.WriteFile(path, damage.replaceContents(contents, earlierTable), 0o600))
				if isRunning {
					requireExportFindsCorruption(t, volume, store)
				}
				requireCorrupt(t, volume, kv.ProfileState)
				tables, _ := filepath.Glob(filepath.Join(directory, "a", "*.sst"))
				testutil.RequireEqual(t, "retained table count", len(tables), 2)
			})
		}
	}
}

func requireExportFindsCorruption(t *testing.T, volume *Volume, store kv.Store) {
	t.Helper()
	var image bytes.Buffer
	exportErr, commitErr := store.Export(&image, nil), commitValue(store, 0, false)
	if !errors.Is(exportErr, kv.ErrCorrupt) || !errors.Is(commitErr, kv.ErrCorrupt) {
		t.Fatalf("export returned %v and commit %v, expected kv.ErrCorrupt", exportErr, commitErr)
	}
	if volume.Import("b", &image) == nil {
		t.Fatal("the image of a failed export is complete")
	}
	testutil.RequireNoError(t, store.Close())
}

// An earlier release opens a damaged MANIFEST, and replaces it with a valid one that has too low a sequence number.
func TestOpenDetectsResetSequenceNumber(t *testing.T) {
	directory := t.TempDir()
	volume, opened := openTestStore(t, directory, Options{}, kv.ProfileState)
	for key := range 8 {
		testutil.RequireNoError(t, commitValue(opened, key, false))
	}
	testutil.RequireNoError(t, errors.Join(opened.Flush(), opened.Close()))
	flushWithoutInspection := func() {
		db, err := pebble.Open(filepath.Join(directory, "a"), opened.(*store).newPebbleOptions())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(db.Set([]byte("key"), nil, pebble.NoSync), db.Flush(), db.Close()))
	}
	flushWithoutInspection()
	path, contents := readNewestFile(t, directory, "MANIFEST-*")
	testutil.RequireNoError(t, os.WriteFile(path, damageSecondRecord(contents), 0o600))
	flushWithoutInspection()
	requireCorrupt(t, volume, kv.ProfileState)
}

func TestInspectionAcceptsEveryIntactStore(t *testing.T) {
	for seed := range uint64(20) {
		random, fs, profile := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), kv.Profile(seed%2)
		for range 6 {
			_, opened := openTestStore(t, "/data", Options{FS: fs}, profile)
			// A snapshot makes flushes and compactions keep several versions of a key.
			changeRandomKeys(t, random, opened.(*store))
			snapshot, err := opened.NewSnapshot()
			testutil.RequireNoError(t, err)
			changeRandomKeys(t, random, opened.(*store))
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			testutil.RequireNoError(t, errors.Join(opened.Export(io.Discard, nil), snapshot.Close(), opened.Close()))
		}
	}
}

func changeRandomKeys(t *testing.T, random *rand.Rand, s *store) {
	drawKey := func() []byte { return []byte{'a' + byte(random.IntN(4)), byte(random.IntN(6))} }
	for range random.IntN(30) {
		batch := s.NewBatch()
		switch random.IntN(8) {
		case 0:
			testutil.RequireNoError(t, s.db.Compact(t.Context(), drawKey(), []byte("z"), false))
		case 1:
			testutil.RequireNoError(t, s.Flush())
		case 2, 3:
			batch.DeleteRange(drawKey(), drawKey())
		case 4:
			batch.Delete(drawKey())
		default:
			batch.Set(drawKey(), drawKey())
		}
		testutil.RequireNoError(t, batch.Commit(false))
	}
}
