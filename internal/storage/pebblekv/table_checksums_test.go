package pebblekv

import (
	"bytes"
	"errors"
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

func overwriteFile(t *testing.T, path string, contents []byte, offset int64) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt(contents, offset)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
}

func TestRunningStoreReadsNoStaleTable(t *testing.T) {
	directory := t.TempDir()
	// Pebble's background work can meet the damage first, and then blocks the store's Close.
	volume, err := OpenVolume(directory, Options{OnFatal: func(error) {}})
	testutil.RequireNoError(t, err)
	store, err := volume.Open("a", kv.ProfileState)
	testutil.RequireNoError(t, err)
	flushValue(t, store, "allowed")
	_, earlierTable := readNewestFile(t, directory, "*.sst")
	flushValue(t, store, "revoked")
	path, _ := readNewestFile(t, directory, "*.sst")
	overwriteFile(t, path, earlierTable, 0)
	if value, _, err := store.Get([]byte("key")); !errors.Is(err, kv.ErrCorrupt) {
		t.Fatalf("Get returned %q and error %v, expected kv.ErrCorrupt", value, err)
	}
}

func TestChecksumFSRefusesExactlyTheChangedPage(t *testing.T) {
	for _, origin := range []string{"written", "read", "linked"} {
		t.Run(origin, func(t *testing.T) {
			fs, random := &checksumFS{FS: vfs.Default, directory: t.TempDir()}, rand.New(rand.NewPCG(1, 0))
			path, contents := filepath.Join(fs.directory, "1.sst"), make([]byte, 3*pageSize+100)
			for index := range contents {
				contents[index] = byte(random.Uint32())
			}
			if origin == "read" {
				testutil.RequireNoError(t, os.WriteFile(path, contents, 0o600))
			} else {
				file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
				testutil.RequireNoError(t, err)
				for chunk := range slices.Chunk(contents, 5000) {
					_, err = file.Write(chunk)
					testutil.RequireNoError(t, err)
				}
				testutil.RequireNoError(t, file.Close())
			}
			if origin == "linked" {
				linkPath := filepath.Join(t.TempDir(), "1.sst")
				testutil.RequireNoError(t, fs.Link(path, linkPath))
				path = linkPath
			}
			file, err := fs.Open(path)
			testutil.RequireNoError(t, err)
			defer file.Close()
			actual, err := io.ReadAll(file)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "the contents are equal", bytes.Equal(actual, contents), true)

			overwriteFile(t, path, []byte{^contents[pageSize]}, pageSize)
			for range 200 {
				start := random.IntN(len(contents))
				end := min(start+1+random.IntN(pageSize), len(contents))
				_, err := file.ReadAt(actual[:end-start], int64(start))
				isChanged := start < 2*pageSize && end > pageSize
				if isChanged && !pebble.IsCorruptionError(err) || !isChanged && (err != nil || !bytes.HasPrefix(actual, contents[start:end])) {
					t.Fatalf("the read of [%d, %d) returned %v, expected corruption = %t", start, end, err, isChanged)
				}
			}
		})
	}
}
